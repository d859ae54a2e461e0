CREATE TABLE pairs (id int PRIMARY KEY, n int, label varchar(9)); -- distribute pairs id
INSERT INTO pairs VALUES (1, 0, 'a'), (2, 5, NULL), (3, NULL, 'c'), (4, 200, 'd');
CREATE FUNCTION divide(a bigint, b int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF b = 0 THEN RETURN NULL; ELSIF b > 100 THEN IF a > 3 THEN RETURN -1; END IF; ELSE BEGIN RETURN 100 / b; END; END IF; RETURN a; END';
SELECT id, divide(id, n), divide(n, id), divide(id, 0), divide(id, 7) FROM pairs;
SELECT a.id, b.id FROM pairs a JOIN pairs b ON divide(a.id, b.n) = 20;
SELECT divide(1 / (id - 1), 0) FROM pairs; -- fails
SELECT divide(id / n, n) FROM pairs; -- fails
CREATE FUNCTION invert(a int, b int) RETURNS text STABLE STRICT LANGUAGE plpgsql AS 'BEGIN IF a > 1000 THEN RETURN 1 / b; END IF; RETURN a; END';
SELECT invert(n, 1) FROM pairs;
SELECT invert(n, 0) FROM pairs;
SELECT invert(n, zero) FROM pairs, (SELECT 0 AS zero) z;
PREPARE invert_all (int) AS SELECT invert(n, $1) FROM pairs;
EXECUTE invert_all (0);
CREATE FUNCTION fall_through(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF a > 1 THEN RETURN a; END IF; END';
SELECT fall_through(id) FROM pairs WHERE id > 1;
SELECT fall_through(id) FROM pairs; -- fails
CREATE FUNCTION parse(a text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN IF a = 'd' THEN RETURN a; END IF; RETURN length(a); END$$;
SELECT parse(label) FROM pairs WHERE id < 4;
SELECT parse(label) FROM pairs; -- fails
CREATE FUNCTION factorial_of(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF a < 2 THEN RETURN 1; END IF; RETURN a * factorial_of(a - 1); END';
SELECT factorial_of(id) FROM pairs;
CREATE OR REPLACE FUNCTION invert(a int, b int) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN b; END';
EXECUTE invert_all (0);
SET ROLE script_user;
SELECT invert(g, 1) FROM generate_series(1, 2) g;
SET ROLE script_owner;
REVOKE EXECUTE ON FUNCTION invert FROM PUBLIC;
SET ROLE script_user;
SELECT invert(g, 1) FROM generate_series(1, 2) g; -- fails
SET ROLE script_owner;
