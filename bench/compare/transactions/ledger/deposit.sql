\set tenant random_exponential(0, 199, 4)
\set account random(0, 999)
\set deposit random(1, 9000000000000000000)
BEGIN;
INSERT INTO deposits VALUES (:tenant, :deposit, 5);
UPDATE balances SET amount = amount + 5 WHERE tenant_id = :tenant AND account_id = :account;
COMMIT;
