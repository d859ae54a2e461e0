\set id random(1, 1000000000000000000)
BEGIN;
INSERT INTO increments VALUES (:id);
UPDATE counters SET value = value + 1 WHERE id = 1;
COMMIT;
