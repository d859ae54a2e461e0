CREATE TYPE state AS ENUM ('new', 'done');
CREATE FUNCTION is_flagged(flags bit(2), s state) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT CASE s WHEN 'new' THEN get_bit(flags, 1) ELSE get_bit(flags, 0) END = 1 $$;
CREATE FUNCTION parse_time(s varchar) RETURNS timestamp LANGUAGE plpgsql IMMUTABLE STRICT AS $$ BEGIN RETURN s::timestamptz AT TIME ZONE 'UTC'; END $$;
CREATE FUNCTION halve(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n / 2; END';
CREATE FUNCTION is_small(n int) RETURNS boolean LANGUAGE sql AS 'SELECT public.halve(n) < 50';
CREATE SEQUENCE numbers;
CREATE FUNCTION make_code() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int := nextval('numbers'); BEGIN RETURN 'c' || n; END $$;
CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql STABLE AS 'SELECT 7';
CREATE TABLE jobs (k int, n int CHECK (is_small(n)), flags bit(2), s state, code text DEFAULT make_code(), created text, parsed timestamp GENERATED ALWAYS AS (parse_time(created)) STORED); -- distribute jobs k
CREATE UNIQUE INDEX jobs_key ON jobs (k, halve(n)) WHERE flags IS NOT NULL AND is_flagged(flags, s);
CREATE INDEX ON jobs ((code || make_code())); -- fails
CREATE INDEX ON jobs (parse_time(created)); -- refused
ALTER TABLE jobs ADD CHECK (code <> make_code()); -- refused
INSERT INTO jobs (k, n, flags, s, created) VALUES (1, 2, '01', 'new', '2027-01-01 12:00+02'), (1, 3, '01', 'done', NULL) RETURNING *;
INSERT INTO jobs (k, n) SELECT i, i FROM generate_series(2, 4) i RETURNING *;
INSERT INTO jobs (k, n, code) VALUES (5, 5, DEFAULT), (6, 6, 'own'), (7, 7, DEFAULT) RETURNING *;
INSERT INTO jobs (k, n, code) VALUES (1, 100, ''); -- fails differently
UPDATE jobs SET s = 'new' WHERE k = 1; -- fails differently
INSERT INTO jobs (k, n, flags, s) VALUES (1, 3, '11', 'done') ON CONFLICT (k, halve(n)) WHERE flags IS NOT NULL AND is_flagged(flags, s) DO UPDATE SET created = '2020-02-02 00:00Z' RETURNING *;
ALTER TABLE jobs ADD bound int DEFAULT get_limit(), ADD half int GENERATED ALWAYS AS (halve(n)) STORED;
CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE sql STABLE AS 'SELECT 8';
CREATE OR REPLACE FUNCTION halve(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n'; -- refused
ALTER FUNCTION is_flagged RENAME TO has_flag;
ALTER TABLE jobs RENAME flags TO mask;
INSERT INTO jobs (k, n) VALUES (9, 9);
TABLE jobs;
DROP FUNCTION has_flag; -- fails differently
DROP FUNCTION make_code; -- fails differently
\d jobs
BEGIN;
DROP FUNCTION is_small, parse_time, make_code CASCADE;
INSERT INTO jobs (k, n) VALUES (10, 100) RETURNING *;
ROLLBACK;
