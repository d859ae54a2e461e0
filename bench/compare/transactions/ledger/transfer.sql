\set source random_exponential(0, 99, 4)
\set target random(100, 199)
\set account random(0, 999)
BEGIN;
UPDATE balances SET amount = amount - 3 WHERE tenant_id = :source AND account_id = :account;
UPDATE balances SET amount = amount + 3 WHERE tenant_id = :target AND account_id = :account;
COMMIT;
