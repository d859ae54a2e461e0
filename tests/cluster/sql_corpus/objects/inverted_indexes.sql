CREATE TABLE posts (site char(4), id numeric, title varchar(50), tags text[], data jsonb, words tsvector GENERATED ALWAYS AS (to_tsvector('english', title)) STORED, PRIMARY KEY (site, id)); -- distribute posts site
INSERT INTO posts VALUES ('a', 1, 'The running foxes', '{x,y}', '{"n": 1.0, "list": [{"a": "b"}]}'), ('a', 2, 'A fox sleeps', '{}', '["n"]'), ('b', 1, NULL, NULL, NULL);
CREATE INDEX ON posts USING gin (title); -- fails
CREATE INDEX ON posts USING gin (title gin_trgm_ops); -- fails
CREATE INDEX ON posts USING gin (tags jsonb_path_ops); -- fails
CREATE INDEX ON posts USING gin (tags DESC); -- fails
CREATE UNIQUE INDEX ON posts USING gin (tags); -- fails
CREATE EXTENSION pg_trgm;
CREATE EXTENSION btree_gin;
CREATE INDEX ON posts USING gin (title gin_trgm_ops) WHERE id > 0;
CREATE INDEX ON posts USING gin (site, data jsonb_path_ops);
CREATE INDEX ON posts USING gin ((data -> 'list'));
CREATE INDEX ON posts USING gin (words);
BEGIN;
CREATE INDEX ON posts USING gin (tags);
INSERT INTO posts VALUES ('b', 2, 'Dogs run', '{y}', '{"n": 1}');
SELECT site, id FROM posts WHERE tags @> '{y}';
COMMIT;
UPDATE posts SET id = 1.00 WHERE site = 'a' AND id = 1;
SELECT site, id FROM posts WHERE tags && '{y,z}';
SELECT site, id FROM posts WHERE title ILIKE '%FOX%' AND id > 0;
SELECT site, id FROM posts WHERE site = 'a' AND data @> '{"n": 1}';
SELECT site, id FROM posts WHERE data -> 'list' @> '[{"a": "b"}]';
SELECT site, id, ts_rank(words, query) FROM posts, websearch_to_tsquery('run -dog') query WHERE words @@ query;
SELECT similarity(title, 'running fox'), similarity('', ''), similarity('Élan, vital!', 'élan') FROM posts;
SELECT title % 'fox' FROM posts; -- refused
ALTER TABLE posts ALTER tags TYPE json USING to_json(tags); -- fails
ALTER TABLE posts ALTER tags TYPE jsonb USING data;
SELECT site, id FROM posts WHERE tags ? 'n';
CREATE TABLE copied (LIKE posts INCLUDING ALL);
\d copied
DROP EXTENSION pg_trgm; -- fails differently
SELECT c.relname, a.amname FROM pg_class c JOIN pg_am a ON a.oid = c.relam WHERE c.relname LIKE 'posts%';
BEGIN;
TRUNCATE posts;
INSERT INTO posts (site, id, title) VALUES ('c', 3, 'foxes');
SELECT site, id FROM posts WHERE words @@ 'fox';
ROLLBACK;
ALTER TABLE posts DROP CONSTRAINT posts_pkey;
SELECT site, id FROM posts WHERE words @@ 'fox';
