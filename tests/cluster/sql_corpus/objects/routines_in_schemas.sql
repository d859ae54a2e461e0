CREATE SCHEMA app;
CREATE TYPE app.state AS ENUM ('new', 'done');
CREATE TABLE app.jobs (id int PRIMARY KEY, state app.state, note text); -- distribute app.jobs id
CREATE FUNCTION app.is_odd(n int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT n % 2 = 1';
CREATE FUNCTION public.is_odd(n int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT false';
CREATE FUNCTION app.describe(s app.state DEFAULT 'new') RETURNS text LANGUAGE sql AS 'SELECT s::text';
CREATE FUNCTION app.list_jobs() RETURNS SETOF app.jobs LANGUAGE sql STABLE AS 'SELECT * FROM app.jobs';
CREATE FUNCTION app.annotate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := TG_TABLE_SCHEMA; RETURN NEW; END';
CREATE FUNCTION app.reject() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''rejected''; END';
SET search_path = app;
CREATE TRIGGER annotate BEFORE INSERT ON jobs FOR EACH ROW WHEN (is_odd(NEW.id) AND NEW.state = 'done') EXECUTE FUNCTION annotate();
CREATE TRIGGER reject AFTER UPDATE ON jobs FOR EACH ROW WHEN (is_odd(NEW.id) AND NEW.state = 'new'::state) EXECUTE FUNCTION reject();
SET search_path = public;
INSERT INTO app.jobs VALUES (1, 'done'), (2, 'done'), (3, 'new');
ALTER TYPE app.state RENAME VALUE 'done' TO 'finished';
ALTER FUNCTION app.is_odd RENAME TO is_not_even;
INSERT INTO app.jobs VALUES (5, 'finished');
UPDATE app.jobs SET state = 'new' WHERE id = 1; -- fails
UPDATE app.jobs SET state = 'new' WHERE id = 2;
SELECT * FROM app.list_jobs() ORDER BY id;
SELECT app.describe(), app.describe('finished');
SELECT describe(); -- fails
DROP FUNCTION app.is_not_even; -- fails differently
SELECT proname, pronamespace::regnamespace::text FROM pg_proc WHERE pronamespace IN ('app'::regnamespace, 'public'::regnamespace) ORDER BY 1;
