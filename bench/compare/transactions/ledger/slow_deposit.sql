\set tenant 7
\set account random(0, 999)
\set deposit random(1, 9000000000000000000)
BEGIN;
INSERT INTO deposits VALUES (:tenant, :deposit, 5);
\sleep 2 ms
UPDATE balances SET amount = amount + 5 WHERE tenant_id = :tenant AND account_id = :account;
\sleep 2 ms
COMMIT;
