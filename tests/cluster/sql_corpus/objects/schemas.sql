CREATE SCHEMA app;
CREATE SCHEMA app; -- fails
CREATE SCHEMA IF NOT EXISTS app;
CREATE SCHEMA pg_app; -- fails
CREATE SCHEMA "Other App";
CREATE SCHEMA AUTHORIZATION script_user;
CREATE SCHEMA filled CREATE TABLE t (id int); -- refused
CREATE TABLE absent.t (id int); -- fails
CREATE TABLE t (id serial PRIMARY KEY, v text NOT NULL); -- distribute t id
CREATE TYPE app.state AS ENUM ('new', 'done');
CREATE TABLE app.t (id serial PRIMARY KEY, v text NOT NULL, s app.state DEFAULT 'new'); -- distribute app.t id
CREATE TABLE app.child (id int PRIMARY KEY REFERENCES app.t DEFERRABLE INITIALLY DEFERRED); -- distribute app.child id
CREATE TABLE child (id int PRIMARY KEY REFERENCES app.t); -- distribute child id
CREATE INDEX t_v ON t (v);
CREATE INDEX t_v ON app.t (v);
INSERT INTO t (v) VALUES ('public');
INSERT INTO app.t (v) VALUES ('app'), ('second');
INSERT INTO app.t VALUES (1, 'again'); -- fails
INSERT INTO app.t VALUES (9, NULL); -- fails
INSERT INTO app.child VALUES (9); -- fails
CREATE VIEW both_tables AS SELECT a.v, b.v AS w, b.s FROM t a JOIN app.t b ON b.id = a.id WHERE b.s = 'new';
PREPARE read AS SELECT v FROM t WHERE id = 1;
EXECUTE read;
SELECT v FROM t WHERE id = 1;
SELECT app.t.v FROM app.t;
SELECT app.t.v FROM t; -- fails differently
SELECT 'new'::state; -- fails
SELECT * FROM absent.t; -- fails
SELECT 'app.t'::regclass::text, 't'::regclass::text, 'app.state'::regtype::text, pg_get_serial_sequence('app.t', 'id'), to_regnamespace('app')::text, to_regnamespace('absent');
SET search_path = absent, app, public;
EXECUTE read;
SELECT v FROM t WHERE id = 1;
SELECT current_schema(), current_schemas(true), 'public.t'::regclass::text, 'app.t'::regclass::text, 'new'::state, nextval('t_id_seq'), nextval('public.t_id_seq');
SELECT pg_table_is_visible('public.t'::regclass), pg_table_is_visible('app.t'::regclass), pg_type_is_visible('state'::regtype);
TABLE both_tables;
BEGIN;
SET LOCAL search_path = public;
SELECT v FROM t WHERE id = 1;
COMMIT;
SELECT v FROM t WHERE id = 1;
CREATE SEQUENCE counter;
DROP INDEX t_v;
SET search_path = '';
SELECT v FROM t WHERE id = 1; -- fails
CREATE TABLE u (id int); -- fails
RESET search_path;
SELECT schemaname, tablename, indexname, indexdef FROM pg_indexes WHERE tablename IN ('t', 'child');
SELECT constraint_schema::text, table_name::text, constraint_name::text FROM information_schema.key_column_usage WHERE table_name IN ('t', 'child');
\d app.t
\d child
\dt app.*
\ds app.*
\dn+ (app|public)

BEGIN;
INSERT INTO app.child VALUES (50);
ALTER TABLE child ADD extra int;
ALTER TABLE app.child ADD extra int; -- fails
ROLLBACK;
BEGIN;
INSERT INTO app.child VALUES (50);
SET CONSTRAINTS app.child_id_fkey IMMEDIATE; -- fails
ROLLBACK;
BEGIN;
CREATE SCHEMA tenant;
SET LOCAL search_path = tenant;
CREATE TABLE t (id bigserial PRIMARY KEY, v text); -- distribute t id
INSERT INTO t (v) VALUES ('10');
ALTER TABLE t ALTER v TYPE int USING v::int;
UPDATE t SET v = v + 1 RETURNING *;
COMMIT;
TABLE tenant.t;
TABLE t;

SET ROLE script_user;
SELECT current_schema(), has_schema_privilege('app', 'USAGE'), has_schema_privilege('script_user', 'CREATE');
CREATE TABLE mine (id int);
CREATE TABLE public.mine (id int); -- fails
CREATE SCHEMA mine; -- fails differently
DROP SCHEMA app; -- fails
SET ROLE script_owner;
GRANT SELECT ON ALL TABLES IN SCHEMA app TO script_user;
GRANT SELECT ON both_tables TO script_user;
SET ROLE script_user;
SELECT v FROM app.t; -- fails
SELECT 'new'::app.state; -- fails
CREATE VIEW leak AS TABLE app.t; -- fails
TABLE both_tables;
SET search_path = app, public;
SELECT v FROM t WHERE id = 1; -- fails
SET ROLE script_owner;
GRANT USAGE ON SCHEMA app TO script_user;
SET ROLE script_user;
SELECT v FROM t WHERE id = 1;
CREATE TABLE u (id int); -- fails
SET ROLE script_owner;
RESET search_path;

ALTER TABLE tenant.t SET SCHEMA app; -- fails
ALTER TABLE tenant.t SET SCHEMA "Other App";
INSERT INTO "Other App".t (v) VALUES (5) RETURNING *;
INSERT INTO "Other App".t VALUES (1, 5); -- fails
\d "Other App".t
ALTER TYPE app.state SET SCHEMA tenant;
ALTER SCHEMA app RENAME TO application;
ALTER SCHEMA application OWNER TO script_user;
COMMENT ON SCHEMA application IS 'The application';
TABLE both_tables;
\d application.t
DROP SCHEMA tenant; -- fails
DROP SCHEMA IF EXISTS absent;
BEGIN;
DROP SCHEMA tenant CASCADE;
TABLE application.t;
TABLE both_tables; -- fails
ROLLBACK;
DROP SCHEMA script_user CASCADE;
