\set tenant random_exponential(0, 199, 4)
\set account random(0, 999)
\set deposit random(1, 9000000000000000000)
BEGIN;
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 1, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 2, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 3, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 4, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 5, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 6, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 7, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 8, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 9, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 10, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 11, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 12, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 13, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 14, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 15, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 16, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 17, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 18, 5);
INSERT INTO deposits VALUES (:tenant, :deposit::bigint + 19, 5);
UPDATE balances SET amount = amount + 95 WHERE tenant_id = :tenant AND account_id = :account;
COMMIT;
