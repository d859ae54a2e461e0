-- SQL functions
CREATE FUNCTION add(a int, b int DEFAULT 5) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT a + $2';
CREATE FUNCTION add(a text, b text) RETURNS varchar STRICT LANGUAGE sql AS 'SELECT concat(a, add.b)';
SELECT add(1), add(1, 2), add(b => 1, a => 7), add('a', 'b'), add('a', NULL), public.add(2::int2);
SELECT id, add(v) FROM t WHERE add(v, 1) > 11 OR v IS NULL;
SELECT add(v, 0), count(*) FROM t GROUP BY 1;
SELECT add(1.5); -- fails
SELECT add(c => 1); -- fails
CREATE FUNCTION add(x int, y int) RETURNS int LANGUAGE sql AS 'SELECT 1'; -- fails
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 5) RETURNS text LANGUAGE sql AS 'SELECT 1'; -- fails
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 6) RETURNS int LANGUAGE sql AS 'SELECT a * b';
SELECT add(2);
CREATE FUNCTION is_same(x float8) RETURNS bool LANGUAGE sql AS 'SELECT x = x';
SELECT is_same(random()) FROM t;
CREATE FUNCTION get_label(v bigint) RETURNS text STABLE LANGUAGE sql AS 'SELECT label || v FROM t WHERE id >= $1 ORDER BY id';
SELECT get_label(1), get_label(3), get_label(9);
SELECT id, get_label(id) FROM t;
CREATE FUNCTION list_rows(minimum int) RETURNS SETOF t STABLE STRICT LANGUAGE sql AS 'SELECT * FROM t WHERE id >= coalesce(minimum, 0)';
SELECT * FROM list_rows(2);
SELECT * FROM list_rows(NULL);
SELECT n, r.id FROM generate_series(2, 3) n, list_rows(n) r;
CREATE FUNCTION insert_row(bigint, OUT id bigint, OUT total bigint) LANGUAGE sql AS $$
  INSERT INTO t VALUES ($1, 0); SELECT $1, count(*) FROM t; $$;
SELECT * FROM insert_row(4);
SELECT * FROM insert_row(4); -- fails
CREATE FUNCTION remove_row(bigint) RETURNS void LANGUAGE sql AS 'DELETE FROM t WHERE id = $1';
SELECT remove_row(4);
SELECT remove_row(1), 1 / (count(*) - 3) FROM t; -- fails
CREATE FUNCTION clear_value(bigint) RETURNS int LANGUAGE sql AS 'UPDATE t SET v = 0 WHERE id = $1 RETURNING id';
SELECT clear_value(1), clear_value(99);
TABLE t;
SELECT list_rows(1); -- refused
CREATE FUNCTION first_of(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1]'; -- refused

-- calls in each clause
CREATE FUNCTION twice(n bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'DECLARE result bigint := n * 2; BEGIN RETURN result; END';
CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s') + 100; END $$;
CREATE FUNCTION invert(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 100 / n; END';
SELECT twice(twice(id)) FROM t;
SELECT id FROM t WHERE id = twice(1);
SELECT id FROM t WHERE twice(v) = 60;
SELECT sum(twice(v)), twice(count(*)) FROM t WHERE id > 0;
SELECT id FROM t ORDER BY twice(-id) LIMIT 1;
SELECT CASE WHEN v <> 10 THEN invert(v - 10) END, coalesce(1, invert(0)), v = 10 OR invert(v - 10) > 0 FROM t;
SELECT id FROM t WHERE v <> 10 AND invert(v - 10) = 5;
INSERT INTO t VALUES (draw(), twice(2)) RETURNING *;
INSERT INTO t VALUES (draw(), 1), (draw(), 2) RETURNING *;
INSERT INTO t SELECT draw(), n FROM generate_series(1, 2) n RETURNING *;
SELECT draw() FROM t WHERE false;
SELECT draw() FROM generate_series(1, 5) LIMIT 1;
SELECT currval('s');
UPDATE t SET v = twice(v) WHERE id < twice(2); -- refused for r
DELETE FROM t WHERE twice(id) = 999; -- refused for r
SELECT * FROM twice(4) AS result;
CREATE VIEW doubled AS SELECT twice(id) FROM t WHERE id < 4;
TABLE doubled;
DROP FUNCTION twice; -- fails
DROP FUNCTION twice(int8) CASCADE;
TABLE doubled; -- fails

-- variables and control flow
DO $$ <<main>> DECLARE
  n int := 1; price numeric(5,1) = 1.26; name t.label%TYPE DEFAULT 'x'; copy n%TYPE; r t%ROWTYPE; other t; flag bool; list int[];
  BEGIN
  DECLARE n text := 'inner'; BEGIN main.n := 2; RAISE NOTICE '% % % % 100%%', n, main.n, price, name; END;
  copy := '7'; flag := 1; name := true; RAISE NOTICE '% % % % %', copy, flag, name, r, r IS NULL;
  SELECT * INTO r FROM t WHERE id = 2; other := r; other.label := 'a "b"'; RAISE NOTICE '% % % %', r, other, found, to_jsonb(other);
  SELECT id, v INTO name, price FROM t WHERE id = 3; RAISE NOTICE '% %', name, price;
  SELECT v FROM t WHERE id = 9 INTO n; RAISE WARNING '% %', n, found;
  FOR i IN 1..3 LOOP list[i] := i * i; END LOOP; list[5] = 0;
  FOR i IN REVERSE 10..1 BY 4 LOOP CONTINUE WHEN i = 6; RAISE INFO '%', i; END LOOP;
  FOREACH n IN ARRAY list LOOP
    CASE n WHEN 1, 4 THEN RAISE NOTICE 'small'; WHEN 9 THEN NULL; ELSE RAISE NOTICE 'other %', n; END CASE;
  END LOOP;
  <<outer_loop>> WHILE true LOOP LOOP n := n + 1; EXIT outer_loop WHEN n > 3; CONTINUE outer_loop; END LOOP; END LOOP outer_loop;
  IF n = 1 THEN RAISE NOTICE 'one'; ELSIF (CASE WHEN n = 4 THEN true END) THEN RAISE NOTICE 'four'; ELSE RAISE NOTICE 'else'; END IF;
  UPDATE t SET v = n WHERE label = 'b'; GET DIAGNOSTICS n = ROW_COUNT; RAISE DEBUG 'hidden'; RAISE NOTICE '%', n;
  PERFORM 1 FROM t WHERE v = 77; ASSERT NOT found;
  EXIT main; RAISE NOTICE 'unreached';
  END $$;
DO $$ DECLARE r record; a int; b text; BEGIN
  FOR r IN SELECT id, v FROM t ORDER BY id LOOP RAISE NOTICE '% %', r.id, r; END LOOP;
  FOR r IN EXECUTE 'SELECT label AS id FROM t WHERE id = $1' USING 1 LOOP RAISE NOTICE '%', r.id || '!'; END LOOP;
  FOR a, b IN UPDATE t SET v = 5 WHERE id = 1 RETURNING v, id LOOP RAISE NOTICE '% %', a, b; END LOOP;
  EXECUTE format('SELECT count(*) + $1 FROM %I', 't') INTO STRICT a USING 10; RAISE NOTICE '%', a;
  INSERT INTO t VALUES (7) RETURNING id INTO a; a := a + v FROM t WHERE id = 1; RAISE NOTICE '%', a;
  END $$;
DO $$ DECLARE v int; BEGIN PERFORM v FROM t; END $$; -- fails
DO $$ #variable_conflict use_variable
  DECLARE v int := 1; BEGIN RAISE NOTICE '%', (SELECT sum(v) + sum(t.v) FROM t); END $$;
DO $$ #variable_conflict use_column
  DECLARE v int := 1; BEGIN RAISE NOTICE '%', (SELECT sum(v) FROM t); END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t; END $$; -- fails
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t WHERE false; END $$; -- fails
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$; -- fails
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$; -- fails
DO $$ DECLARE n varchar(2); BEGIN n := 'abc'; END $$; -- fails
DO $$ BEGIN SELECT 1; END $$; -- fails
DO $$ BEGIN missing := 1; END $$; -- fails
DO $$ BEGIN PERFORM $1; END $$; -- fails
DO $$ BEGIN IF true THEN END $$; -- fails
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$; -- fails
DO $$ BEGIN ASSERT false, 'message'; END $$; -- fails
DO $$ BEGIN COMMIT; END $$; -- refused

-- results
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$
  BEGIN IF n <= 1 THEN RETURN 1; END IF; RETURN n * factorial_of(n - 1); END $$;
SELECT factorial_of(25);
CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
SELECT recurse(); -- fails
CREATE FUNCTION divide(a int, INOUT b int, OUT remainder int) LANGUAGE plpgsql AS $$
  DECLARE dividend ALIAS FOR $1; BEGIN remainder := dividend % $2; b := a / b; END $$;
SELECT * FROM divide(17, 5);
CREATE FUNCTION list_pairs(n int) RETURNS TABLE (number bigint, name text) LANGUAGE plpgsql AS $$
  BEGIN number := n; RETURN NEXT; RETURN QUERY SELECT id, label::text FROM t;
  RETURN QUERY EXECUTE 'SELECT $1, $2' USING 8::int8, 'x'::text; RETURN; RETURN NEXT; END $$;
SELECT * FROM list_pairs(0) WHERE number <> 2;
CREATE FUNCTION find_row(key int) RETURNS t LANGUAGE plpgsql AS $$
  DECLARE r t; BEGIN SELECT * INTO r FROM t WHERE id = key; IF found THEN RETURN r; END IF; RETURN NULL; END $$;
SELECT * FROM find_row(1) UNION ALL SELECT * FROM find_row(9);
CREATE FUNCTION list_mismatched() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM t; END';
SELECT * FROM list_mismatched(); -- fails
CREATE FUNCTION omit_return() RETURNS int LANGUAGE plpgsql AS 'BEGIN END';
SELECT omit_return(); -- fails
CREATE FUNCTION do_nothing() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
SELECT do_nothing();
CREATE FUNCTION get_value(key int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN v FROM t WHERE id = key; END';
SELECT get_value(1);
SELECT get_value(1) + get_value(3); -- refused
DROP TABLE t; -- fails

-- exceptions
DO $$ DECLARE n int := 0; name text; BEGIN
  INSERT INTO t VALUES (4);
  BEGIN n := 1; INSERT INTO t VALUES (5); INSERT INTO t VALUES (1);
  EXCEPTION WHEN division_by_zero THEN RAISE NOTICE 'wrong';
    WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RAISE NOTICE '% % %', n, SQLSTATE, name;
  END;
  BEGIN
    BEGIN DELETE FROM t; RAISE 'number %', 5 USING ERRCODE = '22012', HINT = 'hint'; EXCEPTION WHEN OTHERS THEN RAISE; END;
  EXCEPTION WHEN SQLSTATE '22012' THEN RAISE NOTICE '%', SQLERRM; INSERT INTO t VALUES (6); END;
  END $$;
TABLE t;
DO $$ BEGIN DELETE FROM t; RAISE unique_violation; EXCEPTION WHEN check_violation THEN NULL; END $$; -- fails
CREATE FUNCTION parse_integer(input text) RETURNS int LANGUAGE plpgsql AS $$
  BEGIN RETURN input::int; EXCEPTION WHEN invalid_text_representation THEN RETURN -1; END $$;
SELECT id, parse_integer(label), parse_integer(v::text) FROM t;
BEGIN;
SAVEPOINT before_block;
DO $$ BEGIN DELETE FROM t; RAISE EXCEPTION 'stop'; END $$; -- fails
ROLLBACK TO before_block;
SELECT parse_integer('x'), count(*) FROM t;
COMMIT;
SET statement_timeout = 200;
DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $$; -- fails

-- schema changes in a block
DO $$ BEGIN
  IF NOT EXISTS (SELECT 1 FROM information_schema.columns WHERE table_name = 't' AND column_name = 'added') THEN
    ALTER TABLE t ADD added int DEFAULT 3; UPDATE t SET added = added + id; END IF;
  BEGIN ALTER TABLE t ADD added int; EXCEPTION WHEN duplicate_column THEN RAISE NOTICE 'exists'; END;
  EXECUTE 'CREATE TABLE other (id int); INSERT INTO other VALUES (1)';
  END $$;
SELECT * FROM t, other;
DO $$ BEGIN DROP TABLE other; CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'; PERFORM get_one() / 0; END $$; -- fails
SELECT get_one(); -- fails
TABLE other;

-- privileges and settings
CREATE ROLE routine_user;
CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM public.t';
CREATE FUNCTION get_zone() RETURNS text SET timezone = 'Asia/Tokyo' LANGUAGE sql AS $$ SELECT current_setting('timezone') $$;
SET timezone = 'Europe/Paris';
SELECT get_zone();
SHOW timezone;
SET ROLE routine_user;
SELECT count_rows(); -- fails
DO 'BEGIN DELETE FROM t; END'; -- fails
DROP FUNCTION count_rows; -- fails
CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'; -- fails
RESET ROLE;
ALTER FUNCTION count_rows SECURITY DEFINER SET search_path = '';
SET ROLE routine_user;
SELECT count_rows(), current_user;
TABLE t; -- fails
RESET ROLE;
REVOKE EXECUTE ON FUNCTION count_rows FROM PUBLIC;
SET ROLE routine_user;
SELECT count_rows(); -- fails
RESET ROLE;
ALTER FUNCTION count_rows OWNER TO routine_user;
SELECT count_rows(); -- fails
DROP ROLE routine_user; -- fails
ALTER FUNCTION count_rows RENAME TO count_all;
DROP FUNCTION count_all;
DROP ROLE routine_user;

-- an inlined trigger overwrites the statement's value
CREATE FUNCTION overwrite() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := 5; NEW.label := 'a'; RETURN NEW; END $$;
CREATE TRIGGER overwrite BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION overwrite();
UPDATE t SET v = 1 / (id - 1); -- fails
UPDATE t SET label = repeat('x', id::int + 30); -- fails
INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET v = 1 / (t.id - 2); -- fails
INSERT INTO t VALUES (4, nextval('s')) RETURNING *;
INSERT INTO t SELECT g, nextval('s') FROM generate_series(5, 6) g;
SELECT currval('s');
UPDATE t SET v = NULL, label = 'b' RETURNING *;

-- expressions of short types
CREATE FUNCTION combine(a bool, b bool, n int) RETURNS int[] LANGUAGE plpgsql AS $$
  DECLARE small smallint := n; day date := '2024-02-28'; ratio float8 := n;
  conjunction int := (a AND b)::int; disjunction int := (a OR b)::int; negation int := (NOT a)::int;
  presence int := (b IS NOT NULL)::int; guarded int := (n <> 0 AND 10 / n > 1)::int; BEGIN
  day := day + n; ratio := ratio / 4; small := small * small;
  RETURN ARRAY[conjunction, disjunction, negation, presence, guarded, small, day - '2024-01-01', ratio::int]; END $$;
SELECT combine(a, b, n) FROM unnest('{t,f,NULL}'::bool[]) a, unnest('{t,f,NULL}'::bool[]) b, unnest('{0,2,-6,NULL}'::int[]) n;
SELECT combine(true, true, 200); -- fails
SELECT combine(true, true, 40000); -- fails
BEGIN;
SET LOCAL statement_timeout = 300;
DO $$ DECLARE n bigint := 0; BEGIN WHILE n >= 0 LOOP n := n + 1; END LOOP; END $$; -- fails
ROLLBACK;

-- inlined BEFORE triggers
CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF TG_OP = 'INSERT' THEN NEW.label := TG_ARGV[0]; ELSIF NEW.v <> 0 THEN NEW.label = OLD.v || '>' || 100 / NEW.v; NEW.v := 0;
  ELSE NEW.label := 'zero'; END IF; NEW.v := NEW.v + 1; RETURN NEW; END $$;
CREATE TRIGGER label_row BEFORE INSERT OR UPDATE OF v ON t FOR EACH ROW WHEN (NEW.id <> 3) EXECUTE FUNCTION set_label('new');
INSERT INTO t VALUES (4, 4), (5, NULL) RETURNING *;
UPDATE t SET v = id - 1 RETURNING *;
UPDATE t SET label = 'direct' WHERE id = 1 RETURNING *;
INSERT INTO t VALUES (1, 9), (6, 9) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *;
ALTER TABLE t RENAME id TO key;
INSERT INTO t VALUES (7, 7) RETURNING *;
ALTER TABLE t DISABLE TRIGGER label_row;
INSERT INTO t VALUES (8, 8) RETURNING *;
ALTER TABLE t DROP v; -- fails
DROP FUNCTION set_label; -- fails
SELECT set_label(); -- fails
CREATE TRIGGER label_row BEFORE DELETE ON t EXECUTE FUNCTION set_label(); -- fails
DROP TRIGGER label_row ON t;
DROP TRIGGER label_row ON t; -- fails

-- interpreted BEFORE triggers
CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, to_jsonb(OLD), row_to_json(NEW)));
  IF NEW.v < 0 THEN RAISE EXCEPTION 'negative' USING ERRCODE = 'check_violation'; END IF;
  IF coalesce(NEW.v, OLD.v) = 30 THEN RETURN NULL; END IF;
  IF TG_OP = 'INSERT' THEN NEW.id := NEW.id + 100; END IF;
  IF TG_OP = 'UPDATE' AND NEW IS DISTINCT FROM OLD THEN NEW.label := 'changed'; END IF;
  RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER check_row BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE PROCEDURE check_row();
INSERT INTO t VALUES (4, 4), (5, 30), (6, 6) RETURNING *;
INSERT INTO t VALUES (7, 7), (8, -1); -- fails
INSERT INTO t VALUES (4, 5) ON CONFLICT DO NOTHING;
INSERT INTO t VALUES (4, 5) ON CONFLICT (id) DO UPDATE SET v = 1; -- refused
SELECT entry FROM log;
UPDATE t SET v = greatest(v, 10) RETURNING *; -- ends for r
UPDATE t SET v = x FROM (VALUES (1, 11), (1, 11)) AS source (key, x) WHERE id = key RETURNING id, label, x;
UPDATE t SET v = -1 WHERE id = 1; -- fails
DELETE FROM t WHERE id > 1 RETURNING *;
TABLE t;
SELECT entry FROM log;

-- a BEFORE trigger that reads its table
CREATE FUNCTION number_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT max(v) + 1 INTO NEW.v FROM t; RETURN NEW; END $$;
CREATE TRIGGER number_row BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION number_row();
INSERT INTO t VALUES (4) RETURNING *;
INSERT INTO t VALUES (5), (6); -- refused
TABLE t;

-- AFTER triggers
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (entry) VALUES (concat_ws(' ', TG_NAME, TG_OP, to_jsonb(OLD), to_jsonb(NEW), (SELECT count(*) FROM t))); RETURN NULL; END $$;
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% % %', TG_WHEN, TG_OP, NEW; RETURN NULL; END $$;
ALTER TABLE t ADD added numeric DEFAULT 1.50, ADD ratio float8 DEFAULT 2;
CREATE TRIGGER all_rows AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION log_change();
CREATE TRIGGER changed AFTER UPDATE OF v ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION log_change();
CREATE TRIGGER first BEFORE INSERT OR UPDATE ON t EXECUTE FUNCTION announce();
CREATE TRIGGER last AFTER INSERT OR UPDATE ON t EXECUTE FUNCTION announce();
DELETE FROM t WHERE id = 2;
UPDATE t SET v = 10;
UPDATE t SET label = 'c' WHERE id = 1 RETURNING *;
UPDATE t SET v = 0 WHERE false;
INSERT INTO t VALUES (1, 5), (4, 4) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
WITH removed AS (DELETE FROM t WHERE id = 3 RETURNING id) SELECT * FROM removed;
INSERT INTO t SELECT generate_series(10, 40);
INSERT INTO t VALUES (50), (1); -- fails
BEGIN;
DELETE FROM t;
ROLLBACK;
SELECT entry FROM log;

-- recursive triggers and cascades
CREATE FUNCTION count_down() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN RAISE NOTICE '%', NEW; UPDATE t SET v = v - 4 WHERE id = NEW.id AND v > 0; RETURN NEW; END $$;
CREATE TRIGGER count_down AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION count_down();
UPDATE t SET v = 9 WHERE id = 1 RETURNING v;
TABLE t;
INSERT INTO log VALUES (1, 'a'), (3, 'b');
ALTER TABLE log ADD FOREIGN KEY (id) REFERENCES t ON DELETE CASCADE;
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% %', TG_OP, OLD; RETURN OLD; END $$;
CREATE TRIGGER announce AFTER DELETE ON log FOR EACH ROW EXECUTE FUNCTION announce();
DELETE FROM t WHERE id = 1;
CREATE OR REPLACE TRIGGER announce BEFORE DELETE ON log FOR EACH ROW EXECUTE FUNCTION announce();
DELETE FROM t WHERE id = 2;
DELETE FROM t WHERE id = 3; -- refused
TABLE log;

-- calls only for the rows that PostgreSQL reaches
CREATE FUNCTION log_value(x bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) VALUES (x); RETURN x; END $$;
DO $$ DECLARE x int; n int; BEGIN SELECT log_value(g) INTO x FROM generate_series(1, 5) g;
  GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '% %', x, n;
  SELECT log_value(g) INTO x FROM generate_series(11, 15) g LIMIT n + 2; END $$;
CREATE FUNCTION log_first() RETURNS bigint LANGUAGE sql AS 'SELECT log_value(g) FROM generate_series(21, 25) g LIMIT 3';
SELECT log_first();
SELECT id FROM t WHERE id = 1 OR log_value(id + 30) > 32;
SELECT sum(log_value(id)) FILTER (WHERE id = 1) FROM t; -- refused
SELECT entry FROM log;

-- changes that a statement must not see
CREATE FUNCTION add_row() RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (nextval('s') + 10, 1); RETURN 1; END $$;
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
SELECT add_row(), count_rows();
SELECT add_row(), count_rows() FROM generate_series(1, 3); -- refused
SELECT add_row(), count_stable(); -- refused
INSERT INTO t VALUES (7, 7) RETURNING count_stable(); -- refused
UPDATE t SET v = -1 WHERE v = (SELECT add_row()); -- refused
INSERT INTO log (entry) SELECT id FROM add_row() a JOIN t ON v = a; -- refused
DO $$ BEGIN PERFORM add_row(), count_stable(); EXCEPTION WHEN OTHERS THEN NULL; END $$; -- refused
DO $$ BEGIN RAISE feature_not_supported; EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'caught'; END $$;
CREATE FUNCTION add_first() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM add_row(); RETURN NULL; END';
CREATE TRIGGER a BEFORE DELETE ON t EXECUTE FUNCTION add_first();
DELETE FROM t; -- refused
CREATE TRIGGER b AFTER UPDATE ON t FOR EACH ROW WHEN (count_rows() = 0) EXECUTE FUNCTION add_first(); -- refused

-- errors of simple BEFORE triggers
CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.v = 99 THEN NEW.label := repeat('x', 31); NEW.v := 1 / 0; END IF; RETURN NEW; END $$;
CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_label();
INSERT INTO t VALUES (4, 1);
INSERT INTO t VALUES (5, 99); -- fails
CREATE OR REPLACE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.v := 1 / NEW.v; NEW.v := 3; RETURN NEW; END $$;
INSERT INTO t VALUES (5, 0); -- fails

-- a joined row fires its trigger once
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log (entry) VALUES (OLD.id); RETURN OLD; END';
CREATE TRIGGER a BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION log_row();
DELETE FROM t USING generate_series(1, 3) g WHERE g >= id; -- ends for r
SELECT entry FROM log;
