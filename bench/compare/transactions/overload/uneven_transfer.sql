-- 1% of the sources take 22% of the transfers, and account 1 takes 2.2%. Locks are taken in key order.
\set source 1 + int(pow(random(0, 999999) / 1000000.0, 3) * 100000 - 0.4999)
\set target random(100001, 200000)
BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :source;
UPDATE accounts SET balance = balance + 1 WHERE id = :target;
COMMIT;
