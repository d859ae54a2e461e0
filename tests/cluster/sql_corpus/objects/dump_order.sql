CREATE TYPE y_state AS ENUM ('on');
CREATE FUNCTION z_echo(n int, s y_state DEFAULT 'on') RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n';
CREATE DOMAIN checked AS int CHECK (z_echo(VALUE, 'on') > 0);
CREATE DOMAIN defaulted AS int DEFAULT z_echo(1, 'on');
CREATE FUNCTION add_default(n int DEFAULT z_echo(1, 'on')) RETURNS int LANGUAGE sql AS 'SELECT n';
CREATE TABLE t (id int PRIMARY KEY, a checked, b defaulted); -- distribute t id
CREATE FUNCTION zz_echo(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n';
CREATE TABLE u (n int DEFAULT zz_echo(1) CHECK (zz_echo(n) > 0));
CREATE FUNCTION list_u() RETURNS SETOF u LANGUAGE sql AS 'SELECT 1';
INSERT INTO t VALUES (1, 1);
CREATE MATERIALIZED VIEW z_base AS SELECT t.id FROM t;
CREATE VIEW middle AS SELECT z_base.id FROM z_base;
CREATE MATERIALIZED VIEW a_direct AS SELECT z_base.id FROM z_base;
CREATE MATERIALIZED VIEW a_indirect AS SELECT middle.id FROM middle;
CREATE MATERIALIZED VIEW b_emptied AS SELECT t.id FROM t;
CREATE MATERIALIZED VIEW c_stale AS SELECT b_emptied.id FROM b_emptied;
REFRESH MATERIALIZED VIEW b_emptied WITH NO DATA;
