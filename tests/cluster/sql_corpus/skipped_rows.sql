-- a correlated volatile subquery runs for each row
CREATE TABLE t (k int PRIMARY KEY, v int NOT NULL, token text)
INSERT INTO t SELECT n, 1 FROM generate_series(1, 30) n
UPDATE t SET token = (SELECT string_agg(random()::text, '') FROM generate_series(1, 3) WHERE t.k IS NOT NULL)
SELECT count(DISTINCT token) FROM t
SELECT count(DISTINCT (SELECT random() WHERE t.v IS DISTINCT FROM NULL::int)) FROM t
SELECT count(DISTINCT (SELECT max(r) FROM (SELECT random() r WHERE t.k IS NOT NULL) s)) FROM t
SELECT count(DISTINCT ARRAY(SELECT random() FROM generate_series(1, 2) WHERE t.k IS NOT NULL)) FROM t
SELECT count(DISTINCT (SELECT sum(r) FROM (VALUES (random()), (random())) s (r) WHERE t.k > 0)) FROM t
SELECT count(DISTINCT (SELECT random() FROM t u WHERE t.k IS NOT NULL ORDER BY 1 LIMIT 1)) FROM t
SELECT count(DISTINCT (SELECT (SELECT random() WHERE t.k IS NOT NULL))) FROM t
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT random() r WHERE t.k IS NOT NULL) s
SELECT count(*) BETWEEN 100 AND 800 FROM t, t u WHERE EXISTS (SELECT WHERE random() < 0.5 AND t.k IS NOT NULL AND u.k IS NOT NULL)
SELECT count(DISTINCT 0 IN (SELECT floor(random() * 2)::int WHERE n IS NOT NULL AND t.k IS NOT NULL)) FROM t, generate_series(1, 5) n

-- NULLIF evaluates a volatile argument once
SELECT count(*) FROM (SELECT nullif(date '2030-01-01' + (random() * 2)::int, timestamp '2030-01-02') d FROM generate_series(1, 500)) s WHERE d = '2030-01-02'
SELECT count(*) FROM (SELECT nullif(timestamp '2030-01-01' + (random() * 2)::int * interval '1 day', timestamptz '2030-01-02') d FROM generate_series(1, 500)) s WHERE d = '2030-01-02'
SELECT nullif(date '2030-01-01' + floor(random())::int, x) FROM unnest('{2030-01-01,2030-01-01 10:00,NULL,infinity}'::timestamptz[]) x

-- an expression over a sorted subquery sees only the rows that it returns
CREATE TABLE t (k int PRIMARY KEY, n int, code text)
INSERT INTO t VALUES (1, 0, 'closed'), (2, 10, '20'), (3, 50, '30')
SELECT 100 / n FROM (SELECT * FROM t ORDER BY n DESC LIMIT 2) s
SELECT 100 / n FROM (SELECT * FROM t ORDER BY n OFFSET 1) s
SELECT 100 / n FROM (SELECT * FROM t ORDER BY n LIMIT 2 OFFSET 1) s
SELECT 100 / n FROM (SELECT * FROM t ORDER BY n DESC) s LIMIT 2
SELECT 100 / n FROM (SELECT n FROM t GROUP BY n ORDER BY n DESC LIMIT 2) s
SELECT 100 / n FROM (SELECT n FROM t UNION SELECT 5 ORDER BY n DESC LIMIT 2) s
SELECT 100 / n FROM ((SELECT n FROM t ORDER BY n DESC LIMIT 2) UNION ALL SELECT 5) s
WITH s AS (SELECT * FROM t ORDER BY n DESC LIMIT 1) SELECT code::int FROM s
WITH s AS NOT MATERIALIZED (SELECT * FROM t ORDER BY n DESC LIMIT 1) SELECT code::int, (SELECT 100 / n FROM s) FROM s
SELECT (SELECT 100 / n FROM (SELECT n FROM t u WHERE u.k <= t.k + 1 ORDER BY n DESC LIMIT 1) s) FROM t
UPDATE t SET n = s.code::int FROM (SELECT * FROM t ORDER BY n DESC LIMIT 1) s WHERE s.k = t.k
INSERT INTO t SELECT 100 / n + 10, n FROM (SELECT * FROM t ORDER BY n DESC LIMIT 2) s

-- a select list ends with the last row of a sorted LIMIT
CREATE TABLE t (k int, n int, items jsonb)
INSERT INTO t VALUES (1, 0, '7'), (1, 2, '[3, 1, 2]'), (1, 3, '[]'), (1, 4, '[5]'), (2, 5, '[9, 8]')
SELECT n, jsonb_array_elements(items) FROM t WHERE k = 1 ORDER BY n DESC LIMIT 3 -- ordered
SELECT -n, jsonb_array_elements(items), generate_series(1, 2) FROM t WHERE k = 1 ORDER BY 1 LIMIT 3 OFFSET 2 -- ordered
SELECT n, generate_series(1, 10000000000) FROM t ORDER BY n DESC LIMIT 2 -- ordered
SELECT t.n, jsonb_array_elements(t.items) FROM t JOIN t u USING (k, n) WHERE n > 0 ORDER BY n DESC LIMIT 5 -- ordered
SELECT n, generate_series(1, generate_series(1, n)) FROM t ORDER BY n LIMIT 6 -- ordered
SELECT n, generate_series(1, n) s FROM t ORDER BY s DESC, n LIMIT 3 -- ordered
SELECT n, generate_series(1, 2) FROM t ORDER BY n DESC FETCH FIRST 1 ROW WITH TIES
SELECT n, 60 / n + floor(random()) FROM t ORDER BY n DESC LIMIT 2 OFFSET 1 -- ordered
SELECT n, n > 0 AND 60 / n > random(), n = 0 OR nullif(n, 2) < 0 OR 60 / n < random() OR n = 3 FROM t

-- a select list ends with the last row of a sorted LIMIT over several shards
CREATE TABLE t (k int PRIMARY KEY, n int)
CREATE TABLE u (k int, n int)
CREATE TABLE copies (k int, n int)
INSERT INTO t SELECT k, greatest(k - 37, 0) FROM generate_series(1, 40) k
INSERT INTO u SELECT k, n FROM t UNION ALL SELECT k, n FROM t WHERE n = 0
SELECT generate_series(1, 3 / n) FROM t ORDER BY n DESC LIMIT 1
SELECT k, generate_series(1, 3 / n) FROM t ORDER BY n DESC LIMIT 3 OFFSET 1 -- ordered
SELECT k, generate_series(2, 3 / n) FROM t ORDER BY n DESC LIMIT 2 -- ordered
SELECT k, generate_series(2, 3 / n) FROM t ORDER BY n DESC LIMIT 3 -- fails
SELECT k, generate_series(1, generate_series(1, 6 / n)) + 1, generate_series(1, 2) FROM t ORDER BY -n LIMIT 5 -- ordered
SELECT k, generate_series(1, (SELECT n FROM u WHERE u.k = t.k)) FROM t ORDER BY n DESC LIMIT 4 -- ordered
SELECT t.k, generate_series(1, 3 / u.n) FROM t JOIN u USING (k) WHERE t.k > 5 ORDER BY t.n DESC LIMIT 2 -- ordered
SELECT sum(s) FROM (SELECT generate_series(1, 3 / n) s FROM t ORDER BY n DESC LIMIT 4) first_rows
SELECT (SELECT 1 / n) > random() + 1 FROM t ORDER BY n DESC LIMIT 1
SELECT k, (SELECT n FROM u WHERE u.k = t.k) + floor(random()) FROM t ORDER BY n DESC LIMIT 3 -- ordered
SELECT k, (SELECT n FROM u WHERE u.k = t.k) + floor(random()) FROM t ORDER BY n DESC LIMIT 4 -- fails
SELECT k, (SELECT 6 / u.n + floor(random()) FROM u WHERE u.k = t.k LIMIT 1) FROM t ORDER BY n DESC LIMIT 2 -- ordered
SELECT k, pg_sleep(0), 1 / n > random() + 1, (SELECT 1 / n) > random() + 1 FROM t ORDER BY n DESC LIMIT 2 -- ordered
SELECT k, generate_series(1, 3 / n) FROM (SELECT * FROM t ORDER BY n DESC) sorted LIMIT 3 -- ordered
SELECT k, generate_series(1, 2) FROM (SELECT * FROM t ORDER BY k % 7, k) sorted WHERE k < 9 -- ordered
SELECT k, generate_series(1, 3 / n) FROM t ORDER BY n DESC FETCH FIRST 1 ROW WITH TIES
SELECT k, generate_series(1, 6 / n) s FROM t ORDER BY n / 3 DESC, n DESC FETCH FIRST 3 ROWS WITH TIES
SELECT k, generate_series(2, 6 / n), generate_series(1, 0) FROM t ORDER BY n DESC OFFSET 1 FETCH FIRST 1 ROW WITH TIES
SELECT k, generate_series(1, (SELECT n FROM u WHERE u.k = t.k)) FROM t ORDER BY n DESC FETCH FIRST 2 ROWS WITH TIES
SELECT k, generate_series(1, 3 / n) FROM t ORDER BY n DESC FETCH FIRST 6 ROWS WITH TIES -- fails
PREPARE first_rows (int, int) AS SELECT generate_series(1, $1 / n) FROM t ORDER BY n DESC LIMIT $2
EXECUTE first_rows (6, 3)
INSERT INTO copies SELECT k, generate_series(1, 3 / n) FROM t ORDER BY n DESC LIMIT 2
BEGIN
WITH added AS (INSERT INTO copies VALUES (1, 1) RETURNING n) SELECT generate_series(1, 3 / n), (TABLE added) a FROM t ORDER BY n DESC LIMIT 2
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ
DECLARE first_rows CURSOR FOR SELECT generate_series(1, 3 / n) FROM t ORDER BY n DESC LIMIT 2
FETCH ALL first_rows
COMMIT
TABLE copies

-- a select list ends with the last row of a sorted LIMIT that follows side effects
CREATE TABLE t (k int PRIMARY KEY, n int)
CREATE TABLE copies (k int, n int)
CREATE SEQUENCE s
CREATE OR REPLACE FUNCTION echo(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x; END'
CREATE OR REPLACE FUNCTION count_and_fail(x int) RETURNS int LANGUAGE plpgsql
  AS $$ BEGIN PERFORM nextval('s'); RETURN 1 / (x - x); END $$
INSERT INTO t SELECT k, greatest(k - 37, 0) FROM generate_series(1, 40) k
SELECT k, generate_series(1, 3 / n) FROM t WHERE k > (SELECT echo(0)) ORDER BY n DESC LIMIT 2 -- ordered
SELECT k, generate_series(1, 3 / n) FROM t WHERE k > (SELECT echo(0)) ORDER BY n DESC LIMIT 6 -- fails
SELECT k, generate_series(1, 3 / n) FROM t WHERE k > (SELECT echo(0)) ORDER BY n DESC FETCH FIRST 1 ROW WITH TIES
SELECT echo(k), generate_series(1, 3 / n) FROM t ORDER BY n DESC LIMIT 2 -- ordered
SELECT k, 1 / n > random() + 1 FROM t ORDER BY echo(n) DESC LIMIT 2 -- ordered
SELECT k, generate_series(1, 3 / n) FROM t ORDER BY echo(n) DESC LIMIT 2 -- ordered
SELECT echo(k), 1 / n > random() + 1 FROM t WHERE echo(k) > 0 ORDER BY n DESC LIMIT 2 -- ordered
SELECT echo(k), 1 / n > random() + 1 FROM t WHERE k > (SELECT echo(0)) ORDER BY n DESC LIMIT 2 -- ordered
WITH added AS (INSERT INTO copies VALUES (1, 1) RETURNING k)
  SELECT k, generate_series(1, 3 / n) FROM t WHERE k > (TABLE added) ORDER BY n DESC LIMIT 2 -- ordered
INSERT INTO copies SELECT k, generate_series(1, 3 / n) FROM t ORDER BY n DESC FETCH FIRST 1 ROW WITH TIES
SELECT count_and_fail(k), generate_series(1, 2) FROM t ORDER BY n DESC LIMIT 2 -- fails
SELECT nextval('s')
SELECT k, nextval('s') FROM t ORDER BY echo(n) DESC LIMIT 2 OFFSET 1 -- ordered
SELECT k, nextval('s'), echo(n) FROM t ORDER BY 3 DESC, k -- ordered
SELECT k, echo(3 / n), echo(echo(k) + echo(n)) FROM t ORDER BY echo(n) DESC LIMIT 3 -- ordered
BEGIN
DECLARE echoes CURSOR FOR SELECT echo(k), echo(n) FROM t ORDER BY 1
FETCH 2 echoes -- ordered
COMMIT
SELECT k, generate_series(1, 2), count(*) OVER () FROM t WHERE k > 37 ORDER BY echo(n) DESC -- ordered
SELECT * FROM (SELECT k, nextval('s') FROM t ORDER BY echo(-k)) numbered WHERE k = 30
SELECT n, nextval('s') FROM t GROUP BY n ORDER BY echo(count(*)::int), n LIMIT 2 -- ordered
SELECT nextval('s')
TABLE copies
DROP SEQUENCE s

-- a volatile value of a locking query ends with the last row of a sorted LIMIT
CREATE TABLE unused (k int)
CREATE TABLE t (k int PRIMARY KEY, n int)
INSERT INTO t SELECT k, greatest(k - 37, 0) FROM generate_series(1, 40) k
SELECT k, 3 / n + floor(random()) FROM t ORDER BY n DESC LIMIT 2 FOR UPDATE -- ordered
BEGIN
UPDATE t SET n = 9 WHERE k = 1
SELECT k, (SELECT 9 / n) + floor(random()) FROM t ORDER BY n DESC LIMIT 2 FOR UPDATE -- ordered
COMMIT
SELECT sum(n) FROM t

-- a key is not evaluated if a one-time condition skips it
CREATE TABLE t (k int PRIMARY KEY, label text)
CREATE TABLE u (k int PRIMARY KEY, serial_number int)
CREATE UNIQUE INDEX ON u /* kintsugi: global */ USING btree (serial_number)
INSERT INTO t VALUES (1, 'small'), (2, 'large'), (3, 'huge')
INSERT INTO u VALUES (1, 2), (2, 1)
PREPARE filter (text) AS SELECT * FROM t WHERE $1 ~ '^[0-9]+$' AND k = $1::int
PREPARE branch (text) AS SELECT CASE WHEN $1 ~ '^[0-9]+$' THEN (SELECT label FROM t WHERE k = $1::int) ELSE $1 END
PREPARE fallback (text) AS SELECT coalesce(nullif($1, '2'), (SELECT label FROM t WHERE k = $1::int))
PREPARE alternative (text) AS SELECT * FROM t WHERE k = length($1) OR ($1 ~ '^[0-9]+$' AND k = $1::int)
PREPARE joined (text) AS SELECT * FROM t JOIN u USING (k) WHERE $1 ~ '^[0-9]+$' AND k = $1::int
PREPARE counted (text) AS SELECT count(*) FROM t WHERE $1 ~ '^[0-9]+$' AND k IN ($1::int, 3)
PREPARE indexed (text) AS SELECT * FROM u WHERE $1 ~ '^[0-9]+$' AND serial_number = $1::int
PREPARE changed (text) AS UPDATE t SET label = 'new' WHERE $1 ~ '^[0-9]+$' AND k = $1::int
PREPARE shared (text) AS SELECT * FROM t WHERE $1 = 'x' AND k = length($1) UNION ALL SELECT * FROM t WHERE k = length($1)
PREPARE unguarded (text) AS SELECT * FROM t WHERE $1 <> '' AND k = $1::int
EXECUTE filter ('2')
EXECUTE filter ('abc')
EXECUTE branch ('2')
EXECUTE branch ('abc')
EXECUTE fallback ('2')
EXECUTE fallback ('abc')
EXECUTE alternative ('2')
EXECUTE alternative ('abc')
EXECUTE joined ('2')
EXECUTE joined ('abc')
EXECUTE counted ('2')
EXECUTE counted ('abc')
EXECUTE indexed ('2')
EXECUTE indexed ('abc')
EXECUTE changed ('2')
EXECUTE changed ('abc')
EXECUTE shared ('x')
EXECUTE shared ('ab')
EXECUTE shared ('abc')
EXECUTE unguarded ('abc') -- fails

-- a subquery in a clause that no row reaches has no side effect
CREATE TABLE t (k int PRIMARY KEY, v bigint)
CREATE SEQUENCE s
INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = (SELECT setval('s', 50)) -- refused
INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = 1 WHERE (SELECT pg_try_advisory_lock(1)) -- refused
SELECT sum((SELECT nextval('s'))) FROM t
SELECT sum((SELECT nextval('s'))) OVER () FROM t
SELECT sum((SELECT nextval('s'))) FILTER (WHERE k > 0) FROM t -- refused
SELECT nextval('s')
INSERT INTO t VALUES (1, 0)
INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = (SELECT currval('s')) RETURNING v
SELECT sum((SELECT nextval('s'))) FROM t
DROP SEQUENCE s

-- LIMIT ends a volatile or materialized WITH query
CREATE TABLE t (k int PRIMARY KEY)
INSERT INTO t VALUES (1), (2)
WITH RECURSIVE d (n, c) AS (SELECT 1, 1 UNION ALL SELECT n + 1, 3 + (random() * 9)::int FROM d) SELECT n FROM d WHERE c NOT IN (SELECT k FROM t) LIMIT 1
WITH RECURSIVE d (n, c) AS (SELECT 1, 1 UNION ALL SELECT n + 1, 3 + (random() * 9)::int FROM d) SELECT n FROM d WHERE NOT EXISTS (SELECT FROM t WHERE k = c) LIMIT 1
WITH RECURSIVE d (n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM d) SELECT n FROM d LIMIT 2 OFFSET 3
WITH RECURSIVE d (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM d), e AS (SELECT n, random() r FROM d) SELECT n, r < 1 FROM e LIMIT 2
WITH RECURSIVE d (n, r) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM d) SELECT EXISTS (SELECT FROM d WHERE n > 5)
WITH RECURSIVE d (n, r) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM d) SELECT count(DISTINCT (SELECT r FROM (SELECT r FROM d LIMIT 1) s WHERE k > 0)) FROM t
WITH RECURSIVE d (n, r) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM d) INSERT INTO t SELECT n FROM d WHERE n > 2 LIMIT 2
WITH d AS MATERIALIZED (SELECT 6 / (3 - n) q FROM generate_series(1, 5) n) SELECT q FROM d LIMIT 2
WITH d AS (SELECT random() r FROM generate_series(1, 5)) SELECT count(DISTINCT r) FROM (SELECT r FROM d, t LIMIT 100) s

-- the calls of a written row follow the order of the columns
CREATE TABLE t (k int, id serial, a bigint, b bigint)
INSERT INTO t (k, a) VALUES (1, 1)
INSERT INTO t (k, a) VALUES (2, (SELECT currval('t_id_seq'))) RETURNING *
INSERT INTO t (k, a) VALUES (3, (SELECT lastval())) RETURNING *
INSERT INTO t (k) VALUES ((SELECT currval('t_id_seq'))) RETURNING *
INSERT INTO t (b, a, k) VALUES (nextval('t_id_seq'), (SELECT nextval('t_id_seq')), nextval('t_id_seq')) RETURNING *
INSERT INTO t (b, a, k) VALUES (nextval('t_id_seq'), nextval('t_id_seq'), 5), (nextval('t_id_seq'), 0, 6) RETURNING *
INSERT INTO t (k, a) SELECT n, nextval('t_id_seq') FROM generate_series(1, 3) n RETURNING *
INSERT INTO t (k, a) SELECT 7, nextval('t_id_seq') RETURNING *
SELECT * FROM t

-- the calls of UPDATE and MERGE follow the order of the columns
CREATE TABLE unused (k int)
CREATE TABLE t (k int, id serial, a bigint, b bigint)
INSERT INTO t (k) VALUES (1)
UPDATE t SET b = nextval('t_id_seq'), a = nextval('t_id_seq') RETURNING *
UPDATE t SET b = (SELECT currval('t_id_seq')), a = (SELECT nextval('t_id_seq')) RETURNING *
UPDATE t SET a = (SELECT nextval('t_id_seq')), b = nextval('t_id_seq') -- refused
MERGE INTO t USING (VALUES (2)) s (n) ON k = n WHEN NOT MATCHED THEN INSERT (b, k, a) VALUES (nextval('t_id_seq'), n, nextval('t_id_seq'))
MERGE INTO t USING (VALUES (2)) s (n) ON k = n WHEN NOT MATCHED AND (SELECT nextval('t_id_seq')) > 0 THEN INSERT (k) VALUES (n) -- refused
SELECT * FROM t

-- the calls of a select list follow the order of the text
CREATE TABLE t (k int PRIMARY KEY)
INSERT INTO t VALUES (1), (2)
CREATE SEQUENCE s
SELECT nextval('s'), (SELECT currval('s'))
SELECT (SELECT currval('s')), nextval('s')
SELECT nextval('s'), (SELECT nextval('s')), (SELECT currval('s'))
SELECT (SELECT nextval('s')), currval('s')
SELECT nextval('s') + (SELECT currval('s'))
SELECT setval('s', (SELECT nextval('s')) + 10)
SELECT (SELECT currval('s')) + nextval('s') -- refused
SELECT nextval('s'), (SELECT currval('s')), nextval('s') -- refused
SELECT nextval('s'), (SELECT nextval('s')) FROM t -- refused
SELECT (SELECT nextval('s')), nextval('s') FROM t
SELECT nextval('s') FROM t ORDER BY nextval('s') -- ordered
SELECT DISTINCT nextval('s') + 1 FROM t ORDER BY nextval('s') + 1 DESC -- ordered
SELECT DISTINCT ON (nextval('s')) nextval('s') FROM t
SELECT pg_try_advisory_lock(7) ORDER BY pg_try_advisory_lock(7)
SELECT pg_advisory_unlock(7), pg_advisory_unlock(7)
SELECT nextval('s')
DROP SEQUENCE s

-- RETURNING keeps the order of the input through WITH
CREATE TABLE unused (k int)
CREATE TABLE t (k int PRIMARY KEY, id serial)
CREATE TABLE unused_too (k int)
CREATE TABLE u (k int, id serial)
WITH w AS (INSERT INTO t VALUES (9), (3), (7), (1), (5), (2) RETURNING k) SELECT * FROM w -- ordered
WITH w AS (INSERT INTO t SELECT generate_series(20, 10, -1) RETURNING k + 1 AS n) SELECT array_agg(n), ARRAY(SELECT n FROM w) FROM w
WITH w AS (INSERT INTO t SELECT generate_series(15, 25) ON CONFLICT DO NOTHING RETURNING *) SELECT k, row_number() OVER () FROM w LIMIT 3 -- ordered
WITH w AS (INSERT INTO t SELECT generate_series(40, 30, -1) RETURNING *) INSERT INTO u SELECT k FROM w RETURNING * -- ordered
WITH w AS (INSERT INTO t SELECT generate_series(50, 60) RETURNING *) SELECT count(*) FROM w JOIN u ON u.k + 20 = w.k
WITH w AS (INSERT INTO t SELECT generate_series(61, 70) RETURNING *) SELECT w.k, (SELECT count(*) FROM t) FROM w JOIN u ON u.k + 30 = w.k
WITH w AS (INSERT INTO t VALUES (80), (81) RETURNING *) SELECT 1 FROM w
SELECT count(*) FROM t

-- a LIMIT above computed values bounds the sort below them
CREATE TABLE t (k int PRIMARY KEY, v int NOT NULL)
INSERT INTO t SELECT n, 30 - n FROM generate_series(1, 30) n
CREATE VIEW sorted AS SELECT * FROM t ORDER BY v DESC
SELECT 100 / v FROM sorted LIMIT 3 -- ordered
SELECT 100 / v FROM sorted LIMIT 3 OFFSET 20 -- ordered
SELECT v + 1 FROM sorted LIMIT NULL OFFSET 27 -- ordered
SELECT v + 1 FROM sorted LIMIT 20000 OFFSET 27 -- ordered
SELECT v + 1 FROM sorted LIMIT 9223372036854775807 OFFSET 9223372036854775807 -- ordered
SELECT v + 1 FROM sorted LIMIT -1 -- fails
SELECT v + 1 FROM sorted LIMIT 1 OFFSET -1 -- fails
SELECT v + 1 FROM sorted LIMIT (SELECT 2) -- ordered
SELECT v + 1 FROM sorted WHERE k % 2 = 0 LIMIT 3 OFFSET 1 -- ordered
SELECT v + count(*) OVER () FROM sorted LIMIT 2
SELECT v + generate_series(1, k - 2) FROM sorted LIMIT 4
SELECT a * 2 FROM (SELECT v + generate_series(1, k - 2) a FROM t ORDER BY k) s LIMIT 1 OFFSET 1
SELECT sum(a) FROM (SELECT a * 2 a FROM (SELECT v + 1 a FROM sorted) s LIMIT 5 OFFSET 2) u
SELECT k, (SELECT u.v + t.k FROM (SELECT * FROM t u WHERE u.k > t.k ORDER BY v) u LIMIT 1 OFFSET 1) FROM t ORDER BY k
SELECT c * 2 FROM (SELECT k % 4, sum(v) c FROM t GROUP BY 1 ORDER BY 2) s LIMIT 2 OFFSET 1
DROP VIEW sorted
