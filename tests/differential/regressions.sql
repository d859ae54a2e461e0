-- backward_scan_after_unused_left_join
CREATE TABLE plans (id int PRIMARY KEY)
CREATE TABLE customers (k int PRIMARY KEY, plan_id int)
CREATE TABLE orders (k int, id int, PRIMARY KEY (k, id))
INSERT INTO customers VALUES (1, 1)
INSERT INTO orders VALUES (1, 1), (1, 2), (1, 3)
SELECT o.id FROM customers c LEFT JOIN plans p ON p.id = c.plan_id JOIN orders o ON o.k = c.k WHERE c.k = 1 ORDER BY o.id DESC LIMIT 1

-- row_in_index_with_other_column_order
CREATE TABLE t (k int, b text, PRIMARY KEY (b, k))
CREATE TABLE u (k int, y text)
INSERT INTO t VALUES (1, '007')
INSERT INTO u VALUES (1, '007'), (2, NULL), (1, NULL)
SELECT *, (k, y) IN (SELECT k, b FROM t) FROM u
DELETE FROM u WHERE (k, y) NOT IN (SELECT k, b FROM t) RETURNING *

-- not_in_descending_index_with_null
CREATE TABLE t (k int, v int)
CREATE INDEX ON t (v DESC)
INSERT INTO t VALUES (1, 3), (2, NULL)
SELECT k FROM t WHERE k NOT IN (SELECT v FROM t)

-- row_in_searches_an_index
CREATE TABLE t (k int, a int, b int, c int)
CREATE TABLE u (k int, a int, b int, c int)
CREATE INDEX ON t (b, a, a)
CREATE INDEX ON u (a, c, b)
INSERT INTO t VALUES (1, 1, 22, 1), (1, 2, 1, 2), (1, 3, 3, 3)
INSERT INTO u TABLE t
SELECT * FROM t WHERE (b, a) IN (SELECT b, a FROM u)
SELECT * FROM u WHERE a = c AND (a, b) IN (SELECT a, b FROM t)
SELECT * FROM t WHERE (c, b) IN (SELECT DISTINCT c, b FROM u ORDER BY 1 LIMIT 2 OFFSET 1)
DELETE FROM t WHERE (b, a) IN (SELECT b, a FROM u UNION ALL SELECT b, a FROM u) RETURNING *

-- joined_delete_beside_index_with_repeated_column
CREATE TABLE t (k int, id int, PRIMARY KEY (k, id))
CREATE TABLE u (k int)
CREATE INDEX ON t (k DESC, k, k DESC)
INSERT INTO t VALUES (1, 3), (3, 2)
INSERT INTO u VALUES (3)
DELETE FROM t USING u WHERE u.k = t.k

-- correlated_subquery_beside_indexed_or
CREATE TABLE a (k int, n int)
CREATE TABLE b (k int, v text, x numeric)
CREATE INDEX ON a (n, k)
CREATE INDEX ON a (k)
INSERT INTO a VALUES (7, 2)
INSERT INTO b VALUES (7, 'Y', 1)
SELECT k, v FROM (SELECT *, (SELECT v FROM b WHERE b.k = a.k) v FROM a) s WHERE (n = 1 OR k = 7) AND (v = 'Y' OR v = 'Z')
SELECT k, v FROM (SELECT *, (SELECT max(v) FROM b WHERE b.k = a.k) v FROM a) s WHERE (n = 1 OR k = 7) AND (v = 'Y' OR v = 'Z')
SELECT k FROM a WHERE (n = 1 OR k = 7) AND ((SELECT max(x) FROM b WHERE b.k = a.k) = 1 OR n < 0)
SELECT o.k, a.k FROM b o LEFT JOIN a ON (n = 1 OR a.k = 7) AND (SELECT x FROM b WHERE b.k = a.k) = o.x

-- one_column_under_two_collations
CREATE TABLE t (k int, v varchar(4), c char(4), n numeric)
CREATE INDEX ON t (v)
CREATE INDEX ON t (n)
INSERT INTO t VALUES (1, 'a ', 'a', 1.0), (1, 'a', 'b', 2.00)
SELECT v FROM t WHERE 'a'::char(4) = v OR 'b'::char(4) = v
SELECT x.v FROM t x, t y, t z WHERE x.v = y.c AND z.v = y.c AND z.v = 'a'
SELECT n FROM t WHERE 1 = n OR 2 = n

-- equality_keeps_the_sign_of_zero
CREATE TABLE t (k int, f float8)
INSERT INTO t VALUES (1, '-0')
SELECT k FROM (SELECT k, f * 1 x FROM t OFFSET 0) s WHERE x = 0 AND x::text = '-0'

-- conflict_target_beside_index_with_repeated_column
CREATE TABLE t (k int, c int, v int, UNIQUE (k, c))
CREATE UNIQUE INDEX ON t (k, k)
INSERT INTO t VALUES (1, 1, 0)
INSERT INTO t VALUES (1, 2, 5) ON CONFLICT (k, c) DO UPDATE SET v = excluded.v -- 23505
INSERT INTO t VALUES (1, NULL, 5) ON CONFLICT (k, c) DO NOTHING -- 23505
INSERT INTO t VALUES (1, 1, 6) ON CONFLICT (k, c) DO NOTHING
INSERT INTO t VALUES (1, 1, 7) ON CONFLICT (k, c) DO UPDATE SET v = excluded.v RETURNING *

-- whole_index_is_an_arbiter_beside_a_partial_one
CREATE TABLE t (k int, v int)
CREATE UNIQUE INDEX ON t (k) WHERE v > 0
CREATE UNIQUE INDEX ON t (k)
CREATE UNIQUE INDEX ON t (k) WHERE v > 0
INSERT INTO t VALUES (1, 0)
INSERT INTO t VALUES (1, 1) ON CONFLICT (k) WHERE v > 0 DO UPDATE SET v = 9 RETURNING *

-- condition_stays_above_except
CREATE TABLE a (k int, x numeric, f float8)
CREATE TABLE b (k int, x numeric, f float8)
INSERT INTO a VALUES (0, 1, 0), (1, 2, 1)
INSERT INTO b VALUES (0, 1.0, '-0')
SELECT * FROM (SELECT x FROM a EXCEPT SELECT x FROM b) s WHERE scale(x) = 0
SELECT * FROM (SELECT x FROM a EXCEPT ALL SELECT x FROM b) s WHERE x::text IN ('1', '2')
SELECT * FROM (SELECT f FROM a EXCEPT SELECT f FROM b) s WHERE f::text = '0'
SELECT * FROM (SELECT k FROM a EXCEPT SELECT k FROM b UNION ALL SELECT 5) s WHERE 10 / k > 1

-- distinct_on_precedes_set_returning_calls
CREATE TABLE t (k int, revision int, tags text[])
INSERT INTO t VALUES (1, 1, '{a,b}'), (1, 2, '{d,c}'), (2, 1, '{e}'), (2, 2, '{}')
SELECT DISTINCT ON (k) k, unnest(tags) FROM t ORDER BY k, revision DESC
SELECT DISTINCT ON (k + 1) k + 1, unnest(tags) FROM t ORDER BY k + 1, revision LIMIT 2 OFFSET 1
SELECT DISTINCT ON (k) k, unnest(tags) FROM t ORDER BY k, 2 DESC
SELECT count(*) FROM (SELECT DISTINCT ON (k) k, generate_series(1, 2) FROM t) s

-- set_returning_call_follows_its_input_row
SELECT a, generate_series(1, 2) FROM (VALUES (1), (2), (3)) r(a) LIMIT 2 OFFSET 2

-- returning_reads_tables_before_the_cascade
CREATE TABLE trips (k int, id int, PRIMARY KEY (k, id))
CREATE TABLE stops (k int, id int, kg int, FOREIGN KEY (k, id) REFERENCES trips ON DELETE CASCADE)
INSERT INTO trips VALUES (1, 1), (2, 2)
INSERT INTO stops VALUES (1, 1, 3), (1, 1, 4), (2, 2, 5)
DELETE FROM trips WHERE k = 1 RETURNING (SELECT sum(kg) FROM stops WHERE stops.k = trips.k)
WITH d AS (DELETE FROM trips RETURNING k) SELECT kg FROM d JOIN stops USING (k)
TABLE stops

-- foreign_keys_are_checked_after_the_last_write
CREATE TABLE loads (k int, id int, PRIMARY KEY (k, id))
CREATE TABLE pallets (k int, id int, kg int, FOREIGN KEY (k, id) REFERENCES loads)
WITH p AS (INSERT INTO pallets VALUES (1, 1, 1), (2, 2, 1), (2, 2, 2) RETURNING *) INSERT INTO loads SELECT DISTINCT k, id FROM p
WITH p AS (INSERT INTO pallets VALUES (3, 3, 1) RETURNING *) INSERT INTO loads SELECT k, 4 FROM p -- 23503
WITH l AS (DELETE FROM loads WHERE k = 1 RETURNING k) DELETE FROM pallets WHERE k IN (SELECT k FROM l)
WITH l AS (DELETE FROM loads WHERE k = 2) DELETE FROM pallets WHERE kg = 1 -- 23503
WITH l AS (UPDATE loads SET id = 7 RETURNING *) UPDATE pallets p SET id = l.id FROM l WHERE p.k = l.k AND kg = 1 -- 23503
WITH l AS (UPDATE loads SET id = 7 RETURNING *) UPDATE pallets p SET id = l.id FROM l WHERE p.k = l.k
SELECT * FROM loads FULL JOIN pallets USING (k, id)

-- upsert_fails_only_for_a_row_that_it_wrote
CREATE TABLE bays (k int, bay int, v int, PRIMARY KEY (k, bay))
CREATE TABLE docks (k int, bay int, UNIQUE (k, bay))
INSERT INTO bays VALUES (1, 1)
INSERT INTO docks VALUES (1, 1)
INSERT INTO bays VALUES (1, 1), (1, 2) ON CONFLICT (k, bay) DO UPDATE SET bay = bays.bay + 1 -- 21000
INSERT INTO docks VALUES (1, 1), (1, 2) ON CONFLICT (k, bay) DO UPDATE SET bay = docks.bay + 1 -- 21000
INSERT INTO bays VALUES (1, 1), (1, 1) ON CONFLICT (k, bay) DO UPDATE SET bay = bays.bay + 20
INSERT INTO docks VALUES (1, 1), (1, 1) ON CONFLICT (k, bay) DO UPDATE SET bay = docks.bay + 20 RETURNING *
INSERT INTO bays VALUES (1, 1, 1), (1, 1, 2) ON CONFLICT (k, bay) DO UPDATE SET v = 5 WHERE excluded.v = 2
INSERT INTO bays VALUES (1, 1, 1), (1, 1, 2) ON CONFLICT (k, bay) DO UPDATE SET v = 5 WHERE excluded.v = 2
INSERT INTO bays VALUES (1, 1, 1), (1, 1, 2) ON CONFLICT (k, bay) DO UPDATE SET v = 6 WHERE excluded.v = 1 -- 21000
TABLE bays

-- subquery_fails_only_if_a_row_needs_it
CREATE TABLE t (k int, v int)
CREATE TABLE u (k int)
INSERT INTO t VALUES (1, 0), (2, 5)
SELECT CASE WHEN (SELECT min(v) FROM t) > 0 THEN (SELECT sum(10 / v) FROM t) END
SELECT CASE WHEN (SELECT min(v) FROM t) = 0 THEN (SELECT sum(10 / v) FROM t) END -- 22012
SELECT COALESCE(v, (SELECT 1 / v FROM t WHERE v = 0)) FROM t
SELECT (SELECT max(10 / v) FROM t) FROM u
SELECT k FROM t WHERE k IN (SELECT 10 / v FROM t) -- 22012
SELECT k FROM t WHERE k = (SELECT max(10 / v) FROM t) -- 22012
SELECT CASE WHEN v < 0 THEN current_setting('no.such') END FROM t
SELECT CASE WHEN v = 0 THEN current_setting('no.such') END FROM t -- 42704
SELECT CASE WHEN k < 0 THEN (SELECT v FROM t WHERE k = 1 / (SELECT min(v) FROM t)) END FROM t
SELECT CASE WHEN k > 0 THEN (SELECT v FROM t WHERE k = 1 / (SELECT min(v) FROM t)) END FROM t -- 22012
SELECT CASE WHEN k < 0 THEN (SELECT v FROM t LIMIT 1 / (SELECT min(v) FROM t)) END FROM t
SELECT EXISTS (SELECT 1 / 0 FROM t), EXISTS (SELECT DISTINCT 10 / v FROM t ORDER BY 1)
SELECT * FROM (SELECT sum(10 / v) FROM t) s WHERE false
SELECT sum(10 / v) FROM t LIMIT 0
SELECT sum(10 / v) FROM t LIMIT 1 -- 22012
BEGIN
INSERT INTO t VALUES (1, 0)
UPDATE t SET v = CASE WHEN k > 0 THEN v + 1 ELSE (SELECT sum(10 / v) FROM t) END RETURNING *
COMMIT
TABLE t

-- filter_precedes_the_arguments
CREATE TABLE t (k int, v int)
INSERT INTO t VALUES (1, 0), (2, 5)
SELECT array_agg(DISTINCT 10 / v ORDER BY 10 / v) FILTER (WHERE v <> 0) FROM t
SELECT sum(10 / v) FILTER (WHERE v <> 0) OVER (ORDER BY k) FROM t

-- materialized_query_filters_first
CREATE TABLE t (k int, kind text, v text)
CREATE TABLE kinds (k int, kind text)
INSERT INTO t VALUES (1, 'number', '7'), (1, 'text', 'n/a')
INSERT INTO kinds VALUES (1, 'number')
WITH n AS MATERIALIZED (SELECT v FROM t JOIN kinds USING (k, kind)) SELECT v FROM n WHERE v::int > 0
WITH n AS MATERIALIZED (SELECT v FROM t WHERE EXISTS (SELECT FROM kinds s WHERE s.k = t.k AND s.kind = t.kind)) SELECT v FROM n WHERE v::int > 0
WITH n AS (SELECT k, v FROM t JOIN kinds USING (k, kind)) SELECT a.v FROM n a JOIN n b USING (k) WHERE a.v::int > 0

-- constant_after_32_variable_arguments
CREATE TABLE t (k int, a int)
INSERT INTO t VALUES (1, 1), (1, 2)
SELECT concat(a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,'x'), concat(a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,'y') FROM t ORDER BY a
SELECT greatest(a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,7), least(a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,a,0) FROM t ORDER BY a

-- empty_and_blank_bpchar_in_one_set
CREATE TABLE t (k int, id int, c bpchar)
INSERT INTO t VALUES (1, 1, ' '), (1, 2, ''), (1, 3, ' '), (1, 4, 'a ')
SELECT count(*) FROM (SELECT c FROM t UNION SELECT c FROM t) s
SELECT count(*) FROM (SELECT c FROM t EXCEPT SELECT 'a') s
SELECT count(*) FROM (SELECT c FROM t INTERSECT SELECT c FROM t) s
SELECT id FROM t WHERE c IN (SELECT c FROM t)
SELECT id FROM t WHERE c IN (' ', '', ' ')
SELECT id FROM t WHERE c = ANY ('{" ",""," "}'::bpchar[])
WITH RECURSIVE r(c) AS (SELECT c FROM t UNION SELECT c FROM r) SELECT count(*) FROM r

-- join_within_one_key_on_an_unindexed_column
CREATE TABLE a (k int, id int, x numeric, PRIMARY KEY (k, id))
CREATE TABLE b (k int, id int, x numeric, PRIMARY KEY (k, id))
INSERT INTO a SELECT i % 2, i, nullif(i % 5, 0) FROM generate_series(1, 20) i
INSERT INTO b SELECT i % 3, i, nullif(i % 4, 0) * 1.0 FROM generate_series(1, 20) i
SELECT * FROM a JOIN b USING (k, x) WHERE k = 1
SELECT * FROM a LEFT JOIN b USING (k, x) WHERE a.k = 1
SELECT * FROM b c LEFT JOIN a ON a.k = 1 AND a.id = c.id LEFT JOIN b ON b.k = a.k AND b.x = c.x
SELECT * FROM (SELECT * FROM a WHERE k = 1) s FULL JOIN b USING (k, x)
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k AND b.x = a.x) FROM a WHERE k = 0
SELECT * FROM a JOIN b USING (id, x)
DELETE FROM a USING b WHERE b.k = 1 AND a.k = b.k AND a.x = b.x RETURNING a.id

-- hash_aggregation
CREATE TABLE t (k int PRIMARY KEY, g int, s text, n numeric, f float8, u bytea)
CREATE INDEX ON t (g)
SELECT g, count(*), sum(k) FROM t GROUP BY g, s
INSERT INTO t SELECT i, nullif(i % 7, 6), nullif(repeat('x', i % 4), 'xx'), nullif(i % 5, 0) / 4.0, CASE WHEN i = 9 THEN 'NaN'::float8 ELSE i % 3 END, (i % 2)::text::bytea FROM generate_series(1, 200) i
SELECT g, s, count(*), count(n), sum(k), sum(k::bigint), sum(n), avg(k), min(n), max(f), min(f), sum(f), bool_or(n > 0.8), bit_or(k) FROM t GROUP BY g, s
SELECT u, count(*) FILTER (WHERE g > 9), sum(60 / g) FILTER (WHERE g <> 0), max(k) FILTER (WHERE false), count(s) FILTER (WHERE g = 1) FROM t GROUP BY u
SELECT g, sum(60 / g + length(s)) FROM t GROUP BY g HAVING g <> 0
SELECT s, count(*) FROM t GROUP BY s HAVING min(k) > 1 ORDER BY s NULLS FIRST LIMIT 2
SELECT DISTINCT s, u FROM t
SELECT * FROM (SELECT s, count(*) FROM t GROUP BY s) a FULL JOIN (SELECT s, sum(g) FROM t GROUP BY s) b USING (s)
WITH c AS NOT MATERIALIZED (SELECT s, sum(n) FROM t GROUP BY s) SELECT * FROM c a, c b WHERE a.sum <= b.sum
SELECT c, count(*) FROM (SELECT s, g, count(*) c FROM t GROUP BY s, g) x GROUP BY c
SELECT a.s, count(b.k) FROM t a LEFT JOIN t b ON a.k = b.k AND b.g = 1 GROUP BY a.s
SELECT k, (SELECT count(*) FROM t b WHERE b.k <= a.k GROUP BY s ORDER BY 1 DESC LIMIT 1) FROM t a WHERE k < 9
SELECT count(*), min(c), max(c), sum(m), sum(length(x)) FROM (SELECT repeat(i::text, 2000) x, count(*) c, max(k) m FROM t, generate_series(1, 600) i WHERE k + 0 < 4 GROUP BY 1) x

-- aggregate_sorts_extreme_values
CREATE TABLE t (k int, i bigint, f float8)
INSERT INTO t VALUES (1, 9223372036854775807, 'NaN'), (2, NULL, NULL), (3, -9223372036854775808, '-Infinity'), (4, 0, '-0'), (5, -1, 0), (6, 0, '-0'), (7, 1, -1.5), (8, NULL, 'Infinity'), (9, 9223372036854775807, -2)
SELECT array_agg(k ORDER BY i, k DESC), array_agg(k ORDER BY i DESC, k), array_agg(k ORDER BY i NULLS FIRST, k DESC), array_agg(k ORDER BY i DESC NULLS LAST, k), array_agg(DISTINCT i) FROM t
SELECT array_agg(k ORDER BY f, k DESC), array_agg(k ORDER BY f DESC, k), array_agg(k ORDER BY f DESC NULLS LAST, k), cardinality(array_agg(DISTINCT f)) FROM t

-- row_membership_is_false_or_null
CREATE TABLE t (k int, a int, b numeric)
INSERT INTO t VALUES (1, 1, 1), (2, 2, NULL), (3, NULL, 3), (4, 1, 1.0), (5, 2, 5), (6, 6, 6), (7, NULL, NULL)
SELECT k, (a, b) IN (SELECT a, b FROM t WHERE k < 3), (b, a) NOT IN (SELECT b, a FROM t WHERE k = 4) FROM t
SELECT k FROM t WHERE (a, b) NOT IN (SELECT a, b FROM t WHERE k < 4)
SELECT k FROM t WHERE (a, b) NOT IN (SELECT a, b FROM t WHERE k < 0)
SELECT k FROM t WHERE (a, b) IN (SELECT a, b FROM t WHERE k < 4)
SELECT k, b <> ALL ('{1,5}'), b <> ALL ('{1,NULL}'), a <> ALL ('{}'), a <> ALL (NULL::int[]), a = ANY ('{2,NULL}'), a = ANY (NULL::int[]) FROM t

-- rows_leave_a_moving_frame
CREATE TABLE t (k int, n numeric)
INSERT INTO t SELECT k, n FROM unnest('{1.500,2,3.25,NULL,NULL,NULL,NaN,1,2.0,3.0,Infinity,-Infinity,4.125,5,6,7}'::numeric[]) WITH ORDINALITY u(n, k)
SELECT k, sum(n) OVER w, avg(n) OVER w, variance(n) OVER w, bool_and(n > 2) OVER w, bool_or(n < 2) OVER w FROM t WINDOW w AS (ORDER BY k ROWS 2 PRECEDING)
SELECT k, sum(k::bigint) FILTER (WHERE n > 2) OVER w, avg(k) OVER w, stddev(k) OVER w, sum(n) OVER w FROM t WINDOW w AS (ORDER BY k ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)
