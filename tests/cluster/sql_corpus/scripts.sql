-- sequence calls follow rows and branches
CREATE TABLE invoices (id bigint, label text);
INSERT INTO invoices SELECT nextval('s'), 'INV-' || currval('s') FROM generate_series(1, 3) RETURNING *;
SELECT nextval('s'), lastval(), nextval('s'), currval('s') FROM t;
SELECT id, coalesce(v, nextval('s')) FROM t ORDER BY id;
SELECT currval('s');
SELECT id, CASE WHEN v > 10 THEN 0 WHEN v = 10 THEN nextval('s') END FROM t ORDER BY id;
SELECT id, v > 10 AND nextval('s') > 0 FROM t ORDER BY id;
SELECT id, v > 10 OR nextval('s') > 0 FROM t ORDER BY id;
SELECT v, CASE WHEN count(v) = 0 THEN nextval('s') END FROM t GROUP BY v;
SELECT CASE WHEN nextval('s') < 0 THEN nextval('s') ELSE nextval('s') END;
SELECT coalesce(1, nextval('s')), currval('s');
INSERT INTO invoices VALUES (coalesce(70, nextval('s'))), (coalesce(NULL, nextval('s'))), (nextval('s')) RETURNING id;
INSERT INTO invoices VALUES (coalesce((SELECT v FROM t WHERE id = 1), nextval('s'))) RETURNING id;
INSERT INTO invoices VALUES (coalesce((SELECT v FROM t WHERE id = 2), nextval('s'))) RETURNING id;
PREPARE add_row (bigint) AS INSERT INTO t (id) VALUES (coalesce($1, nextval('s'))) RETURNING id;
UPDATE t SET v = coalesce(v, nextval('s')) RETURNING id, v;
EXECUTE add_row(100);
EXECUTE add_row(NULL);
SELECT id, nextval('s') FROM t ORDER BY id LIMIT 1 OFFSET 2;
SELECT id, nextval('s') FROM t ORDER BY id OFFSET 3;
SELECT id, nextval('s') FROM t ORDER BY id LIMIT 0 OFFSET 2;
SELECT CASE WHEN v > 0 THEN nextval('s') ELSE -nextval('s') END FROM t; -- refused
SELECT currval('s'), nextval('s') FROM t; -- refused
SELECT n, currval('s') FROM (SELECT nextval('s') AS n FROM t) q; -- refused
SELECT setval('s', id), nextval('s') FROM t; -- refused
SELECT CASE WHEN random() < 0.5 THEN nextval('s') END; -- refused
SELECT coalesce(v, (SELECT nextval('s'))) FROM t; -- refused
SELECT currval('s');
CREATE TABLE pairs (id serial, a bigint DEFAULT nextval('s'), b bigint DEFAULT nextval('s'), c bigint);
INSERT INTO pairs (c) SELECT generate_series(1, 3) RETURNING *;
INSERT INTO invoices SELECT nextval('s'), currval(pg_get_serial_sequence('pairs', 'id')) FROM t RETURNING *;

-- sequence definitions
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY, number serial);
SELECT sequence_name FROM information_schema.sequences;
SELECT sequence_name, numeric_precision, numeric_scale FROM information_schema.sequences;
ALTER SEQUENCE s AS smallint MINVALUE -32768 START -32768;
ALTER SEQUENCE s AS int;
SELECT minimum_value, maximum_value FROM information_schema.sequences WHERE sequence_name = 's';
BEGIN; CREATE SEQUENCE uncommitted; SELECT setval('uncommitted', 5);
ROLLBACK;

-- sequence privileges
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY, number bigint);
CREATE ROLE sequence_clerk;
GRANT INSERT, UPDATE ON tickets TO sequence_clerk;
SET ROLE sequence_clerk;
INSERT INTO tickets (number) VALUES (1);
UPDATE tickets SET id = DEFAULT;
UPDATE tickets SET number = nextval('tickets_id_seq'); -- fails
INSERT INTO tickets (number) VALUES (nextval('tickets_id_seq')); -- fails
RESET ROLE;
TABLE tickets;
DROP TABLE tickets;
DROP ROLE sequence_clerk;

-- name and type resolution
SELECT string_agg(DISTINCT label, ',' ORDER BY label DESC) FROM t;
INSERT INTO t AS x VALUES (1) ON CONFLICT (id) WHERE x.v > 0 DO NOTHING;
INSERT INTO t AS x VALUES (1) ON CONFLICT (id) WHERE t.v > 0 DO NOTHING; -- fails
PREPARE read_range AS SELECT id FROM t WHERE id BETWEEN $1 AND $1 + 20;
EXECUTE read_range(2);
PREPARE read_others AS SELECT id FROM t WHERE $1 NOT BETWEEN SYMMETRIC id AND $1 + 1;
EXECUTE read_others(2);
UPDATE t SET (v, label) = ROW(q.*) FROM (VALUES (5, 'five')) q WHERE id = 1 RETURNING t.*;
SELECT ROW(t.*) IS NOT NULL FROM t;
SELECT 1 FROM t WHERE 1 / (id - 1) = 1 HAVING true;

-- result names
SELECT (SELECT * FROM (SELECT 7 AS total) s), (SELECT q.* FROM (VALUES (1)) q(n))::text, (VALUES (2));
SELECT row_to_json(q) FROM t q(x);
SELECT row_to_json(q) FROM (TABLE t) q(x);

-- type names
SELECT to_regtype('"pg_catalog"."int8"'), to_regtype('"INT8"'), to_regtype('"integer"'), to_regtype('pg_catalog.bigint');
SELECT to_regtype('float(24)'), to_regtype('float(25)'), to_regtype(' DOUBLE   precision [3][] '), to_regtype('int array');
SELECT to_regtype('"char"'), to_regtype('char(3)'), to_regtype('timestamp (3) with time zone'), to_regtype('public.int4');
SELECT to_regtype('interval day to second(2)'), to_regtype('national character varying(5)'), to_regtype('numeric(5, 2)');

-- collations
SELECT upper('é' COLLATE "C"), lower('ÉA' COLLATE "POSIX"), initcap('éa bC' COLLATE ucs_basic), upper('é' COLLATE "default");
SELECT upper(label COLLATE "C" || 'x'), upper(label) COLLATE "C", label ILIKE 'É' COLLATE "C" FROM t;
SELECT upper(label::name), upper(label::name::text), upper(label::name COLLATE "default") FROM t;
WITH w AS (SELECT label COLLATE "C" AS x FROM t UNION SELECT 'ü') SELECT upper(x), upper(x COLLATE "default") FROM w;
SELECT upper(max(label COLLATE "C")), upper((SELECT 'é' COLLATE "C")), upper(string_agg(label, '' ORDER BY label COLLATE "C")) FROM t;
SELECT upper(x), upper(y) FROM (VALUES ('é' COLLATE "C")) q(x), unnest(ARRAY['é' COLLATE "C"]) y;
SELECT 'é' ~ '^.$' COLLATE "C", 'a' ~* '\w' COLLATE "C", 'a '::char(2) = 'a  ' COLLATE "C";
SELECT 'é' ~ '\w' COLLATE "C"; -- refused
CREATE TABLE codes (code text CHECK (code = upper(code COLLATE "C")));
ALTER TABLE codes RENAME code TO name;
INSERT INTO codes VALUES ('é');

-- character classes
SELECT class, count(*), sum(i) FROM unnest('{alnum,alpha,upper,lower,punct,word}'::text[]) class, generate_series(1, 13000) i WHERE chr(i) ~ ('[[:' || class || ':]]') GROUP BY class;
SELECT 'हिंदी' ~ '^\w+$', initcap('ⅷa'), 'ſ' ~* '[a-z]', 'I' ~* 'ı', 'É' ~* '[à-ü]', 'B' ~* '[^b]', 'ς' ~* 'Σ', 'AB' ~ '(?i)a+\x62';

-- float digits
CREATE INDEX ON t (((id / 3::float8)::text), (ARRAY[id / 7::float8]::text[]));
SET extra_float_digits = -3;
VALUES ((1 / 3::float8)::text);
DELETE FROM t WHERE (id / 3::float8)::text = '0.666666666667';
INSERT INTO t VALUES (4);
SELECT (1 / 3::float8)::text, (1 / 3::float8)::real::varchar, 'x' || 1 / 3::float8, ARRAY[1 / 3::float8]::text[];
SELECT (id / 3::float8)::text, concat(id / 7::float8), to_json(id / 7::float8) FROM t;
UPDATE t SET label = id / 3::float8 RETURNING label;
RESET extra_float_digits;
DELETE FROM t WHERE id > 1;
SELECT (1 / 3::float8)::text, (1 / 3::float8)::real::varchar, 'x' || 1 / 3::float8, ARRAY[1 / 3::float8]::text[];

-- clock
SELECT count(DISTINCT clock_timestamp()) > 1 FROM t, generate_series(1, 300);
SELECT b - a >= '20 ms' FROM (SELECT clock_timestamp() AS a, pg_sleep(0.02), clock_timestamp() AS b) q;
CREATE TABLE events (id int PRIMARY KEY, at timestamptz DEFAULT clock_timestamp() CHECK (at <= clock_timestamp()));
INSERT INTO events SELECT generate_series(1, 500);
SELECT count(DISTINCT at) > 1 FROM events;
UPDATE events SET at = clock_timestamp() RETURNING at <= clock_timestamp();
SELECT count(DISTINCT at) > 1 FROM events;
INSERT INTO events VALUES (1) ON CONFLICT (id) DO UPDATE SET at = clock_timestamp() RETURNING at > statement_timestamp();
INSERT INTO events VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET at = clock_timestamp(); -- refused
DELETE FROM events WHERE at < clock_timestamp();

-- read only savepoint
BEGIN; SAVEPOINT inner_work; SET TRANSACTION READ ONLY; RELEASE inner_work;
SHOW transaction_read_only;
DELETE FROM t;
COMMIT;
SET app."not a name" = 1; -- fails

-- cursor errors
BEGIN; INSERT INTO t VALUES (4); DECLARE unread CURSOR FOR SELECT 1 / (id - 2) FROM t;
INSERT INTO t VALUES (5); COMMIT;
BEGIN; DECLARE failing CURSOR FOR SELECT 1 / (id - 2) FROM t; SAVEPOINT before_fetch;
FETCH ALL failing; -- fails
ROLLBACK TO before_fetch; TABLE t;
COMMIT;

-- range frames
CREATE TABLE times (at timestamp);
INSERT INTO times VALUES ('infinity'), ('infinity'), ('-infinity'), ('2027-01-01'), ('2027-01-02'), (NULL);
SELECT at, count(*) OVER (ORDER BY at RANGE BETWEEN '1 day' FOLLOWING AND '2 days' FOLLOWING) FROM times;
SELECT at, count(*) OVER (ORDER BY at::date DESC RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING) FROM times;
SELECT at, count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) FROM times;
SELECT id, count(*) OVER (ORDER BY id RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t;
SELECT count(*) OVER (ORDER BY -9223372036854775805 - id RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t; -- refused

-- prepared literals
PREPARE read_time AS SELECT timestamptz '2027-01-01 12:00', '2027-01-01 12:00'::timestamp::timestamptz;
SET TIME ZONE 'Asia/Tokyo';
EXECUTE read_time;
CREATE TABLE unrelated (id int);
EXECUTE read_time;
PREPARE divide AS SELECT 1 / 0;
EXECUTE divide; -- fails

-- extreme values
SELECT date '3000000-01-01' > timestamp '2027-01-01', date '3000000-01-01' < timestamptz 'infinity';
SELECT interval '-9223372036854775808 us';
SELECT time '12:00 Europe/Paris'; -- fails
SELECT time '2027-01-01 12:00 Europe/Paris', time '12:00 UTC';
SELECT variance(8e131071 + id) FROM t;
SELECT var_pop(x) * 1e1000 FROM (SELECT (id - 2) * (15e-501 - 1e-16000) AS x FROM t) q;

-- null row count with ties
CREATE VIEW tied AS SELECT v FROM t ORDER BY v FETCH FIRST NULL ROWS WITH TIES -- fails
