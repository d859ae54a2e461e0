CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE DOMAIN code varchar(3) NOT NULL DEFAULT 'abc' CONSTRAINT lower_case CHECK (VALUE ~ '^[a-z]*$');
CREATE TYPE state AS ENUM ('new', 'open', 'done');
CREATE DOMAIN active AS state DEFAULT 'new' CHECK (VALUE::text <> 'done');
CREATE DOMAIN positive AS int; -- fails
CREATE DOMAIN broken AS int CHECK (other > 0); -- fails
CREATE DOMAIN broken AS int DEFAULT 'x'; -- fails
CREATE DOMAIN broken AS int UNIQUE; -- fails differently
CREATE DOMAIN nested AS positive; -- refused
CREATE TABLE lists (numbers positive[]); -- refused
CREATE TABLE t (id positive PRIMARY KEY, n positive, c code, d code DEFAULT 'own', a active); -- distribute t id
INSERT INTO t (id, n) VALUES (1, 5), (2, NULL) RETURNING *;
INSERT INTO t (id, n) VALUES (3, 0); -- fails differently
INSERT INTO t (id, c) VALUES (3, NULL); -- fails differently
INSERT INTO t (id, c) VALUES (3, 'ABC'); -- fails differently
INSERT INTO t (id, c) VALUES (3, 'abcd'); -- fails
INSERT INTO t (id, a) VALUES (3, 'done'); -- fails differently
UPDATE t SET n = n - 5; -- fails differently
SELECT 1::positive, NULL::positive, 'abcd'::code, n::positive + 1, pg_typeof(n)::text, pg_typeof(n + 1)::text, pg_typeof(n::int)::text FROM t;
SELECT 0::positive; -- fails
SELECT NULL::code; -- fails
SELECT (n - 5)::positive FROM t; -- fails
SELECT CASE WHEN n > 5 THEN (n - 5)::positive END FROM t;
PREPARE echo (positive) AS SELECT $1 + 0; -- refused
CREATE VIEW v AS SELECT id, (n + 1)::positive AS m FROM t;
DO $$ DECLARE n positive := 1; BEGIN n := -1; END $$; -- refused
DO $$ DECLARE r t%ROWTYPE; BEGIN r.n := -1; END $$; -- refused
TABLE v;
ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 5); -- fails
ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 50);
ALTER DOMAIN positive ADD CHECK (VALUE < 5) NOT VALID; -- refused
INSERT INTO t (id) VALUES (50); -- fails differently
ALTER DOMAIN positive SET NOT NULL; -- fails
ALTER DOMAIN positive DROP CONSTRAINT positive_check;
ALTER DOMAIN positive DROP CONSTRAINT absent; -- fails
ALTER DOMAIN code SET DEFAULT 'xyz';
ALTER DOMAIN code DROP NOT NULL;
ALTER TABLE t ALTER d DROP DEFAULT;
INSERT INTO t (id, n) VALUES (3, -1) RETURNING *;
ALTER TABLE t RENAME n TO number;
ALTER TABLE t ADD e code, ADD f int DEFAULT 70;
ALTER TABLE t ALTER f TYPE positive; -- fails differently
ALTER TABLE t ALTER e TYPE text;
UPDATE t SET e = 'ANY TEXT', c = NULL RETURNING *;
ALTER DOMAIN positive RENAME TO bounded;
COMMENT ON DOMAIN bounded IS 'Below 50';
UPDATE t SET number = 60; -- fails differently
SELECT conname, contypid::regtype::text FROM pg_constraint WHERE connamespace = 'public'::regnamespace;
SELECT column_name::text, data_type::text, domain_name::text, column_default::text FROM information_schema.columns WHERE table_name = 't';
\d t
\dD bounded
ALTER TABLE t RENAME number TO n;
DROP DOMAIN state; -- fails differently
DROP DOMAIN active; -- fails differently
BEGIN;
DROP TYPE state CASCADE;
TABLE t;
ROLLBACK;
