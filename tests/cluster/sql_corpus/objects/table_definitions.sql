CREATE TABLE t (id int PRIMARY KEY, a int, b text DEFAULT 'x', doubled int GENERATED ALWAYS AS (a * 2) STORED CHECK (doubled < 100), label varchar(5) GENERATED ALWAYS AS (b || a::text) STORED, UNIQUE NULLS NOT DISTINCT (id, b)); -- distribute t id
CREATE TABLE broken (a int, b int GENERATED ALWAYS AS (random()) STORED); -- fails
CREATE TABLE broken (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED); -- fails
CREATE TABLE broken (a int DEFAULT 1 GENERATED ALWAYS AS (1) STORED); -- fails
INSERT INTO t (id, a) VALUES (1, 1), (2, NULL) RETURNING *;
INSERT INTO t VALUES (3, 3, 'y', DEFAULT, DEFAULT) RETURNING *;
INSERT INTO t (id, a) SELECT n, n FROM generate_series(4, 6) n;
INSERT INTO t (id, doubled) VALUES (7, 1); -- fails
INSERT INTO t (id, a) VALUES (7, 50); -- fails differently
INSERT INTO t (id, a, b) VALUES (7, 1, 'too long'); -- fails
UPDATE t SET doubled = 1; -- fails
UPDATE t SET a = a + 1, doubled = DEFAULT WHERE id < 4 RETURNING *;
UPDATE t SET b = 'z' WHERE id = 4 RETURNING *;
INSERT INTO t (id, a) VALUES (1, 10), (8, 8) ON CONFLICT (id) DO UPDATE SET a = excluded.doubled + t.a RETURNING *;
ALTER TABLE t ADD total int GENERATED ALWAYS AS (id + a) STORED;
ALTER TABLE t RENAME a TO amount;
ALTER TABLE t ALTER amount TYPE bigint; -- fails
ALTER TABLE t ALTER total SET DEFAULT 1; -- fails
ALTER TABLE t DROP b; -- fails differently
ALTER TABLE t ALTER label DROP EXPRESSION;
UPDATE t SET amount = 9, label = 'own' WHERE id = 5;
TABLE t;
SELECT column_name::text, is_generated::text, column_default::text FROM information_schema.columns WHERE table_name = 't';
\d t
CREATE TABLE pairs (k int, a int, b text); -- distribute pairs k
INSERT INTO pairs VALUES (1, NULL, NULL), (1, NULL, NULL), (1, 0, NULL), (1, NULL, '');
CREATE UNIQUE INDEX pairs_key ON pairs (k, a, b) NULLS NOT DISTINCT; -- fails differently
DELETE FROM pairs WHERE a IS NULL AND b IS NULL;
CREATE UNIQUE INDEX pairs_key ON pairs (k, a, b) NULLS NOT DISTINCT;
ALTER INDEX pairs_key RENAME TO pairs_unique;
INSERT INTO pairs VALUES (1, NULL, NULL);
INSERT INTO pairs VALUES (1, 0, NULL); -- fails differently
INSERT INTO pairs VALUES (1, NULL, NULL), (2, NULL, NULL) ON CONFLICT (k, a, b) DO UPDATE SET a = 5 RETURNING *;
INSERT INTO pairs VALUES (2, NULL, NULL) ON CONFLICT DO NOTHING;
\d pairs
CREATE TABLE copied (extra int, LIKE t INCLUDING ALL); -- distribute copied id
CREATE TABLE bare (LIKE pairs INCLUDING INDEXES);
CREATE TABLE broken (id int, LIKE t); -- fails
INSERT INTO copied (id, amount) VALUES (1, 2) RETURNING *;
\d copied
\d bare
ALTER TABLE pairs RENAME b TO c;
INSERT INTO pairs VALUES (2, NULL, NULL); -- fails differently
DROP INDEX pairs_unique;
INSERT INTO pairs VALUES (2, NULL, NULL);
CREATE TABLE totals (number) AS SELECT id, label, doubled + 0.5 AS half, 'a' AS letter FROM t WHERE id > 2;
CREATE TABLE IF NOT EXISTS totals AS SELECT 1;
CREATE TABLE totals AS SELECT 1; -- fails
CREATE TABLE shapes AS TABLE t WITH NO DATA;
CREATE TABLE broken AS SELECT 1 / (id - 5) AS ratio FROM t; -- fails
BEGIN;
CREATE TABLE broken AS WITH removed AS (DELETE FROM totals RETURNING *) SELECT * FROM removed;
TABLE broken;
ROLLBACK;
TABLE totals;
\d totals
