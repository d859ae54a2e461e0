CREATE SEQUENCE unused AS smallint START 5 CYCLE;
CREATE SEQUENCE used INCREMENT -2;
SELECT setval('used', -7);
TABLE pg_sequences;
CREATE SCHEMA hidden;
CREATE FUNCTION hidden.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION add_one(n int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
\df
SELECT usename, passwd FROM pg_shadow WHERE usename LIKE 'script%';
SET ROLE script_user;
TABLE pg_shadow; -- fails
SELECT sequencename, last_value FROM pg_sequences;
SET ROLE script_owner;
CREATE TABLE notes (id int, body text); -- distribute notes id
COMMENT ON COLUMN notes.body IS 'the text';
SELECT schemaname, relname, objsubid, description FROM pg_statio_all_tables JOIN pg_description ON objoid = relid WHERE relname = 'notes';
SELECT schemaname, relname FROM pg_statio_user_tables;
SELECT heap_blks_hit FROM pg_statio_user_tables; -- refused
