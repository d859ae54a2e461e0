CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', 'it''s', '', 'NULL', 'a b');
CREATE TYPE mood AS ENUM ('x'); -- fails
CREATE TABLE mood (id int); -- fails
CREATE TYPE repeated AS ENUM ('x', 'x'); -- fails differently
CREATE TYPE too_long AS ENUM ('0123456789012345678901234567890123456789012345678901234567890123'); -- fails
CREATE TYPE "Size" AS ENUM ('small', 'large');
CREATE TYPE nothing AS ENUM ();
CREATE TYPE pair AS (a int, b int); -- refused
CREATE TABLE t (id int PRIMARY KEY, m mood NOT NULL DEFAULT 'ok', ms mood[] DEFAULT '{sad,"a b"}', s "Size", note text, CONSTRAINT short_label CHECK (m::text <> 'forbidden'), UNIQUE (id, m)); -- distribute t id
CREATE TABLE by_mood (m mood PRIMARY KEY, n int); -- distribute by_mood m
CREATE INDEX t_happy ON t (m, id) WHERE m > 'ok';
INSERT INTO t (id, m, s, note) VALUES (1, 'happy', 'small', 'sad'), (2, 'sad', NULL, 'ok'), (3, 'it''s', 'large', NULL), (4, '', 'large', 'happy'), (5, DEFAULT, 'small', 'ok') RETURNING *;
INSERT INTO t (id, m) VALUES (6, 'angry'); -- fails
INSERT INTO t (id, m) VALUES (6, 'ok'::text); -- fails
INSERT INTO t (id, m, s) VALUES (6, NULL, 'large'); -- fails
INSERT INTO by_mood SELECT m, id FROM t;
INSERT INTO by_mood VALUES ('happy', 0); -- fails
INSERT INTO by_mood VALUES ('happy', 7) ON CONFLICT (m) DO UPDATE SET n = excluded.n RETURNING *;
SELECT n FROM by_mood WHERE m = 'happy';
SELECT n FROM by_mood WHERE m = 'sad';
SELECT n FROM by_mood WHERE m = 'angry'; -- fails
SELECT * FROM by_mood WHERE m IN ('sad', 'ok') OR m = ANY ('{happy}');
SELECT id, m FROM t ORDER BY m DESC;
SELECT min(m), max(m), count(DISTINCT s), array_agg(m ORDER BY m), min(ms) FROM t;
SELECT s, count(*), max(m) FROM t GROUP BY s ORDER BY s;
SELECT id, n FROM t JOIN by_mood USING (m);
SELECT id, rank() OVER (ORDER BY m), lag(m) OVER (ORDER BY id), max(m) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t;
SELECT id FROM t WHERE m BETWEEN 'ok' AND 'happy';
SELECT greatest(m, 'ok'), coalesce(s, 'small'), nullif(m, 'sad'), CASE m WHEN 'ok' THEN s ELSE 'large' END FROM t;
SELECT m FROM t UNION SELECT 'a b' ORDER BY 1;
SELECT m::text, m::varchar(2), note::mood, ms::text, ms::text[], ARRAY[note]::mood[] FROM t;
SELECT (note || 'x')::mood FROM t WHERE id = 1; -- fails
SELECT m || '!', concat(m, s, ms), format('%s %L', m, s), array_to_string(ms, '/'), quote_literal(m), quote_nullable(s) FROM t;
SELECT to_json(m), to_jsonb(ms), json_build_object(m, ms), row_to_json(t) FROM t;
SELECT json_agg(m ORDER BY m), jsonb_agg(DISTINCT m), json_agg(DISTINCT m ORDER BY m DESC), jsonb_object_agg(m, s), string_agg(m::text, ',' ORDER BY m) FROM t;
SELECT mode() WITHIN GROUP (ORDER BY s), percentile_disc(0.5) WITHIN GROUP (ORDER BY m) FROM t;
SELECT ms[1], ms || m, array_append(ms, 'NULL'), array_position(ms, 'sad'), ms @> '{sad}', ms < ARRAY[m], m = ANY (ms), unnest(ms) FROM t;
SELECT m = s FROM t; -- fails
SELECT m = note FROM t; -- fails
SELECT m::int FROM t; -- fails
SELECT m::"Size" FROM t; -- fails
SELECT length(m) FROM t; -- fails
SELECT m LIKE 'a' FROM t; -- fails
SELECT coalesce(m, s) FROM t; -- fails
SELECT enum_first(NULL::mood), enum_last('ok'::mood), enum_range(NULL::mood), enum_range('ok', 'happy'::mood), enum_range(NULL::nothing);
SELECT enum_range(m, NULL) FROM t;
SELECT enum_first(NULL::nothing); -- fails differently
SELECT pg_typeof(m)::text, pg_typeof(ms)::text, pg_typeof(s)::text, 'mood[]'::regtype::text, to_regtype('"Size"')::text, to_regtype('absent') FROM t;
CREATE INDEX ON t ((m::text)); -- fails
PREPARE find (mood, mood[]) AS SELECT id FROM t WHERE m = $1 OR m = ANY ($2);
EXECUTE find('sad', '{ok}');
CREATE VIEW cheerful AS SELECT id, m, 'happy'::mood, ARRAY['ok']::mood[] AS others FROM t WHERE m >= 'happy' AND s <> ALL ('{small}');

ALTER TYPE mood ADD VALUE 'meh' BEFORE 'ok';
ALTER TYPE mood ADD VALUE 'gloomy' BEFORE 'sad';
ALTER TYPE mood ADD VALUE 'fine' AFTER 'meh';
ALTER TYPE mood ADD VALUE 'blank' BEFORE '';
ALTER TYPE mood ADD VALUE 'forbidden';
ALTER TYPE mood ADD VALUE 'ok'; -- fails
ALTER TYPE mood ADD VALUE IF NOT EXISTS 'ok';
ALTER TYPE mood ADD VALUE 'x' AFTER 'absent'; -- fails
INSERT INTO t (id, m) VALUES (6, 'meh'), (7, 'gloomy'), (8, 'fine');
INSERT INTO t (id, m) VALUES (9, 'forbidden'); -- fails
SELECT id, m, m::text FROM t ORDER BY 2;
ALTER TYPE mood RENAME VALUE 'happy' TO 'glad';
ALTER TYPE mood RENAME VALUE '' TO 'empty';
ALTER TYPE mood RENAME VALUE 'ok' TO 'sad'; -- fails
ALTER TYPE mood RENAME VALUE 'ok' TO 'okay';
EXECUTE find('glad', '{okay,meh}');
TABLE cheerful;
SELECT n FROM by_mood WHERE m = 'glad';
ALTER TYPE "Size" RENAME TO size;
COMMENT ON TYPE mood IS 'How it feels';
ALTER TYPE nothing OWNER TO script_user;
SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'mood'::regtype ORDER BY 2;
SELECT typname, typtype, typcategory, typlen, typelem::regtype::text FROM pg_type WHERE typname IN ('mood', '_mood');
SELECT column_name::text, data_type::text, udt_schema::text, udt_name::text, column_default::text FROM information_schema.columns WHERE table_name = 't';
\d by_mood
\d t_happy
\d cheerful
\dT+

BEGIN;
CREATE TYPE color AS ENUM ('red', 'green');
CREATE TABLE paint (id int PRIMARY KEY, c color DEFAULT 'green', cs color[]); -- distribute paint id
INSERT INTO paint VALUES (1, 'red', '{green,NULL}'), (2, DEFAULT, '{}');
COMMIT;
BEGIN;
CREATE TYPE new_color AS ENUM ('blue', 'green', 'red');
ALTER TABLE paint ALTER c DROP DEFAULT;
ALTER TABLE paint ALTER c TYPE new_color USING c::text::new_color, ALTER cs TYPE new_color[] USING cs::text[]::new_color[];
ALTER TYPE color RENAME TO old_color;
ALTER TYPE new_color RENAME TO color;
DROP TYPE old_color;
ALTER TABLE paint ALTER c SET DEFAULT 'blue';
COMMIT;
SELECT * FROM paint ORDER BY c;
BEGIN;
ALTER TYPE color ADD VALUE 'black';
ROLLBACK;
SELECT 'black'::color; -- fails
ALTER TABLE paint ADD extra color NOT NULL DEFAULT 'green', ADD extras color[] DEFAULT '{red}';
ALTER TABLE paint ALTER extra TYPE text;
ALTER TABLE t ALTER note TYPE mood; -- fails
ALTER TABLE t ALTER note TYPE mood USING note::mood; -- fails differently
ALTER TABLE t ALTER note TYPE mood USING nullif(nullif(note, 'ok'), 'happy')::mood;
DROP TYPE color; -- fails
DROP TYPE color CASCADE;
DROP TYPE IF EXISTS color, absent.color;
DROP TYPE color; -- fails
TABLE paint;
\d paint
SET ROLE script_user;
ALTER TYPE mood ADD VALUE 'x'; -- fails
DROP TYPE mood; -- fails
SET ROLE script_owner;
CREATE TYPE phase AS ENUM ('open', 'closed');
PREPARE list_phases AS SELECT 'open'::phase, '{open,closed}'::phase[], 'open', value FROM unnest(enum_range(NULL::phase)) value WHERE value = 'open';
ALTER TYPE phase RENAME VALUE 'open' TO 'in, progress';
EXECUTE list_phases;
ALTER TYPE phase RENAME VALUE 'closed' TO 'open';
ALTER TYPE phase RENAME VALUE 'in, progress' TO 'pending';
EXECUTE list_phases;
