-- an object identifier is printed by its name
CREATE TABLE t (k int PRIMARY KEY, source regclass, sources regclass[], kind regtype, note text)
INSERT INTO t VALUES (1, 't', '{t,pg_class}', 'int'), (2, NULL, NULL, NULL)
SELECT format('TRUNCATE %s', source), concat(source, kind), concat_ws(',', k, source), source || '!', quote_literal(source), quote_nullable(source) FROM t
SELECT to_json(source), to_jsonb(sources), jsonb_build_object('a', source), json_build_array(kind), array_to_string(sources, '+'), array_to_json(sources) FROM t
SELECT json_agg(source ORDER BY k), jsonb_object_agg(k, source), jsonb_object_agg(source, k) FILTER (WHERE k = 1) FROM t
SELECT row_to_json(t) FROM t
SELECT concat('t'::regclass, 'public'::regnamespace, pg_typeof(k), k) FROM t
SELECT k FROM t WHERE concat(source) = 't'
INSERT INTO t (k, note) SELECT k + 2, format('%I', source) FROM t WHERE k = 1 RETURNING note

-- ANY and ALL follow the collation
CREATE TABLE t (k int, word text, label name)
INSERT INTO t VALUES (1, 'É', 'É'), (2, 'E', 'E')
SELECT k, word ILIKE ANY ('{é,e}'), word COLLATE "C" ILIKE ANY ('{é,e}'), label ILIKE ANY (ARRAY['é', 'e']), word ILIKE ANY (ARRAY['é' COLLATE "C"]) FROM t
SELECT k, label NOT ILIKE ALL ('{é}'), (word || left('x', floor(random())::int)) COLLATE "C" ILIKE ANY ('{é}') FROM t
SELECT label ~* ANY ('{é}') FROM t -- refused

-- a type without a length keeps its name
CREATE TABLE t (k int, a bpchar DEFAULT 'x', b bpchar[], c "bit" DEFAULT '101', d char(2))
SELECT attname, format_type(atttypid, atttypmod), format_type(atttypid, NULL), format_type(atttypid, -5) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass

-- a constant false operand is no column position
CREATE TABLE t (k int PRIMARY KEY, v int)
INSERT INTO t VALUES (1, 5), (2, 50), (3, 7)
SELECT flag AND v > 10, count(*) FROM (SELECT *, false AS flag FROM t) s GROUP BY 1
SELECT k FROM (SELECT *, false AS flag FROM t) s ORDER BY v > 10 AND flag, k LIMIT 2 -- ordered
SELECT DISTINCT flag AND v > 10 FROM (SELECT *, false AS flag FROM t) s
SELECT k, rank() OVER (PARTITION BY flag AND v > 10 ORDER BY flag AND v > 5) FROM (SELECT *, false AS flag FROM t) s
SELECT (flag AND v > 10)::int, k IS NULL, count(*) FROM (SELECT *, false AS flag FROM t) s GROUP BY 1, 2 ORDER BY 2, 1

-- a grouped expression is the left operand of a subquery
CREATE TABLE t (k int, v int)
CREATE TABLE u (k int, v int)
INSERT INTO t VALUES (1, 1), (2, 3), (3, 3), (4, NULL)
INSERT INTO u VALUES (1, 3), (2, 4)
SELECT count(*) FROM t GROUP BY v + 1 HAVING v + 1 >= ALL (SELECT v FROM u)
SELECT (v + 1) * 2 < ANY (SELECT v * 2 FROM u), (v + 1, count(*)) <> ANY (SELECT v, k FROM u) FROM t GROUP BY v + 1
SELECT v + 1, v + 1 > ANY (SELECT v FROM u) FROM t GROUP BY ROLLUP (v + 1)
SELECT (v + 1, k) = (SELECT v, k FROM u WHERE u.k = t.k ORDER BY v LIMIT 1) FROM t GROUP BY v + 1, k
SELECT v > ANY (SELECT v FROM u) FROM t GROUP BY v > ANY (SELECT v FROM u)
SELECT v + 2 > ALL (SELECT v FROM u) FROM t GROUP BY v + 1 -- fails
SELECT 1 > ALL (SELECT t.v + 1 FROM u) FROM t GROUP BY v + 1 -- fails

-- a name in a string needs no quotes
CREATE SEQUENCE "order"
CREATE SEQUENCE "ticket-number"
CREATE TABLE t (k int, n bigint DEFAULT nextval('ticket-number'))
SELECT nextval('order'), currval('ORDER'), nextval(' public . ticket-number ')
INSERT INTO t VALUES (1) RETURNING n
SELECT nextval('two words') -- fails
SELECT nextval('missing-name') -- fails
ALTER TABLE t DROP COLUMN n
DROP SEQUENCE "order", "ticket-number"

-- WITH TIES takes a NULL parameter for no limit
PREPARE first_rows (int, int) AS SELECT n FROM unnest('{1,1,2}'::int[]) n ORDER BY n OFFSET $2 FETCH FIRST $1 ROWS WITH TIES
EXECUTE first_rows (NULL, 0)
EXECUTE first_rows (NULL, 1)
EXECUTE first_rows (1, NULL)
EXECUTE first_rows (-1, 0) -- fails

-- a valid recursive term is not called invalid
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (SELECT n FROM r) SELECT n + 1 FROM p WHERE n < 3)) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (SELECT n FROM r) SELECT n + 1 FROM p WHERE n <= (SELECT min(n) FROM p) AND n < 3)) SELECT n FROM r -- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (SELECT n FROM r) SELECT max(n) + 1 FROM p HAVING max(n) < 3)) SELECT n FROM r -- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM (SELECT n FROM r) p HAVING max(n) < 3) SELECT n FROM r -- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM r) SELECT n FROM r -- fails
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT n FROM r)) SELECT n FROM r -- fails

-- every index whose predicate is implied is an arbiter
CREATE TABLE t (k int NOT NULL, a bool, b bool, n int, revision int)
CREATE UNIQUE INDEX t_a ON t (k) WHERE a
CREATE UNIQUE INDEX t_ab ON t (k) WHERE a AND b
CREATE UNIQUE INDEX t_0 ON t (k) WHERE n > 0
CREATE UNIQUE INDEX t_5 ON t (k) WHERE n > 5
INSERT INTO t VALUES (1, true, false, NULL, 1), (2, false, false, 1, 1)
INSERT INTO t VALUES (1, true, true, NULL, 2) ON CONFLICT (k) WHERE a AND b DO UPDATE SET revision = excluded.revision
INSERT INTO t VALUES (1, true, true, NULL, 3) ON CONFLICT (k) WHERE b = true AND a AND revision > 0 DO NOTHING
INSERT INTO t VALUES (2, false, false, 9, 4) ON CONFLICT (k) WHERE n > 5 DO UPDATE SET revision = excluded.revision
INSERT INTO t VALUES (2, false, false, 9, 5) ON CONFLICT (k) WHERE n IN (1, 2) DO NOTHING
INSERT INTO t VALUES (2, false, false, 9, 6) ON CONFLICT (k) WHERE a DO NOTHING -- fails
INSERT INTO t VALUES (2, false, false, 9, 7) ON CONFLICT (k) WHERE n >= 0 DO NOTHING -- refused
INSERT INTO t VALUES (2, true, false, 9, 8) ON CONFLICT (k) WHERE a AND n > 0 DO NOTHING -- refused
SELECT * FROM t

-- a plan is not reused for another literal in a conflict target
CREATE TABLE t (k int NOT NULL, status text, n int, day date, address inet)
CREATE UNIQUE INDEX ON t (k) WHERE status = 'a'
CREATE UNIQUE INDEX ON t (k) WHERE status = 'b'
CREATE UNIQUE INDEX ON t (k) WHERE day > '2030-01-01' AND address IN ('1.1.1.1', '2.2.2.2') AND n <> 5000000000
INSERT INTO t VALUES (1, 'a', 0), (1, 'b', 0)
INSERT INTO t VALUES (1, 'a', 1) ON CONFLICT (k) WHERE status = 'a' DO UPDATE SET n = excluded.n
INSERT INTO t VALUES (1, 'a', 2) ON CONFLICT (k) WHERE status = 'a' DO UPDATE SET n = excluded.n
INSERT INTO t VALUES (1, 'b', 3) ON CONFLICT (k) WHERE status = 'b' DO UPDATE SET n = excluded.n
INSERT INTO t VALUES (1, 'b', 4) ON CONFLICT (k) WHERE status = 'a' DO UPDATE SET n = excluded.n -- fails
CREATE UNIQUE INDEX ON t (k, day) WHERE n = 1
INSERT INTO t VALUES (3) ON CONFLICT (k, day) WHERE n = 1 DO NOTHING
INSERT INTO t VALUES (3) ON CONFLICT (k, day) WHERE n = 1 DO NOTHING
INSERT INTO t VALUES (3) ON CONFLICT (k, day) WHERE n = 2 DO NOTHING -- refused
INSERT INTO t VALUES (2) ON CONFLICT (k) WHERE '2031-01-01' <= day AND address = '1.1.1.1' AND n < 7 DO NOTHING
SELECT * FROM t

-- a conflict target has parameters
CREATE TABLE t (k int NOT NULL, status varchar(9), is_deleted bool, data jsonb, revision int)
CREATE UNIQUE INDEX ON t (k) WHERE status IN ('active', 'new') AND NOT is_deleted
CREATE UNIQUE INDEX ON t (k, (data ->> 'code'))
PREPARE by_status AS INSERT INTO t VALUES ($1, 'active', false, NULL, 1) ON CONFLICT (k) WHERE status = $2 AND is_deleted = $3 DO UPDATE SET revision = t.revision + 1
PREPARE by_list (text, text) AS INSERT INTO t VALUES (1, 'new', false), (2, 'new', false) ON CONFLICT (k) WHERE status IN ($1, $2) AND NOT is_deleted DO NOTHING RETURNING k
PREPARE by_code (text) AS INSERT INTO t VALUES (1, NULL, NULL, '{"code": 1}', 1) ON CONFLICT (k, (data ->> $1)) DO UPDATE SET revision = t.revision + 1
EXECUTE by_status (1, 'active', false)
EXECUTE by_status (1, 'new', false)
EXECUTE by_status (1, 'old', false) -- fails
EXECUTE by_status (5, 'new', true) -- fails
EXECUTE by_list ('new', 'active')
EXECUTE by_list ('new', 'old') -- fails
EXECUTE by_code ('code')
EXECUTE by_code ('code')
EXECUTE by_code ('name') -- fails
SELECT * FROM t

-- MERGE deletes a referenced key and inserts it again
CREATE TABLE IF NOT EXISTS owners (id int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS pets (id int REFERENCES owners)
INSERT INTO owners VALUES (1)
INSERT INTO pets VALUES (1)
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2) -- fails
SELECT * FROM owners
DROP TABLE pets, owners

-- MERGE deletes the referenced key of a DEFERRABLE foreign key and inserts it again
CREATE TABLE IF NOT EXISTS owners (id int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS pets (id int REFERENCES owners DEFERRABLE)
INSERT INTO owners VALUES (1)
INSERT INTO pets VALUES (1)
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2) -- fails
BEGIN
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)
SAVEPOINT merged
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2) -- fails
ROLLBACK TO merged
SET CONSTRAINTS ALL DEFERRED
MERGE INTO owners USING (VALUES (1), (2)) s (id) ON owners.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2)
COMMIT -- fails
SELECT * FROM owners
DROP TABLE pets, owners

-- MERGE replaces a referenced key under a NOT VALID or DEFERRABLE foreign key of its table
CREATE TABLE unused (k int)
CREATE TABLE t (k int, id int, parent_id int, PRIMARY KEY (k, id))
INSERT INTO t VALUES (1, 1, NULL), (1, 2, 1), (1, 3, 77)
ALTER TABLE t ADD CONSTRAINT parent FOREIGN KEY (k, parent_id) REFERENCES t NOT VALID
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 10 WHEN NOT MATCHED THEN INSERT VALUES (1, 1)
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 20 WHEN NOT MATCHED THEN INSERT VALUES (1, 4) -- fails
BEGIN
SET CONSTRAINTS ALL DEFERRED
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 30 WHEN NOT MATCHED THEN INSERT VALUES (1, 1)
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 40 WHEN NOT MATCHED THEN INSERT VALUES (1, 4) -- fails
ROLLBACK
DELETE FROM t WHERE id = 3
ALTER TABLE t DROP CONSTRAINT parent, ADD FOREIGN KEY (k, parent_id) REFERENCES t DEFERRABLE
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 50 WHEN NOT MATCHED THEN INSERT VALUES (1, 1)
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = id + 60 WHEN NOT MATCHED THEN INSERT VALUES (1, 4) -- fails
SELECT * FROM t

-- MERGE checks a foreign key of its table to itself after all writes
CREATE TABLE unused (k int)
CREATE TABLE t (k int, id int, parent_id int, PRIMARY KEY (k, id), FOREIGN KEY (k, parent_id) REFERENCES t)
INSERT INTO t VALUES (1, 1, NULL), (1, 2, 1), (1, 3, NULL)
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1, 1)
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1, 4) -- fails
MERGE INTO t USING (VALUES (1), (3)) s (n) ON id = n WHEN MATCHED AND n = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = 2 -- fails
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = 5, parent_id = 3 WHEN NOT MATCHED THEN INSERT VALUES (1, 4) -- fails
MERGE INTO t USING (VALUES (1), (9)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET id = 5 WHEN NOT MATCHED THEN INSERT VALUES (1, 1)
SELECT * FROM t

-- an index keeps its pattern operator class
CREATE TABLE t (k int, a varchar(9), b text)
CREATE INDEX t_like ON t (a varchar_pattern_ops DESC, k, lower(b) text_pattern_ops)
CREATE INDEX ON t (k text_pattern_ops) -- fails
ALTER TABLE t ALTER a TYPE text
ALTER TABLE t ALTER a TYPE int USING 1 -- fails
SELECT pg_get_indexdef('t_like'::regclass)
SELECT n, opcname, opcdefault FROM pg_index, generate_series(0, 2) n, pg_opclass c WHERE indexrelid = 't_like'::regclass AND c.oid = indclass[n]
