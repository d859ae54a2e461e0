INSERT INTO c DEFAULT VALUES RETURNING *;
INSERT INTO c VALUES (8), (9) RETURNING id + 1, upper(label);
INSERT INTO c (label, id) VALUES (DEFAULT, 10), ('w', (SELECT max(id) FROM a)) RETURNING *;
INSERT INTO c SELECT id + 20, label FROM c WHERE id IS NOT NULL;
INSERT INTO c SELECT id, note, sum(v) FROM b GROUP BY id, note;
INSERT INTO c SELECT '3', NULL, '1.5' UNION ALL SELECT '4', 'q', '2';
INSERT INTO c SELECT '3', NULL, '1.5';
INSERT INTO c SELECT 5, max(note) FROM b WHERE id = 5;
INSERT INTO c SELECT 5, max(note) FROM b WHERE id = 6;
INSERT INTO c SELECT b.id, a.s FROM a LEFT JOIN b ON a.id = b.id AND seq = 3;
INSERT INTO c VALUES (11, current_schema);
INSERT INTO c VALUES (1, 'a', 1, 1);
INSERT INTO c (id, id) VALUES (1, 1);
INSERT INTO c (id) VALUES (true);
INSERT INTO b VALUES (1, 9, 1, 1, 'longer than ten');
INSERT INTO u (id, code) VALUES (3, 'c'), (1, 'a'), (2, 'b') RETURNING *;
INSERT INTO u (id, auto) VALUES (9, 9);
INSERT INTO u (id, auto) OVERRIDING SYSTEM VALUE VALUES (9, 90) RETURNING *;
INSERT INTO u (id, auto) OVERRIDING USER VALUE VALUES (8, 90) RETURNING *;
INSERT INTO u (id, serial_no) VALUES (10, DEFAULT), (11, 500), (12, nextval('u_serial_no_seq')) RETURNING *;
INSERT INTO u (id) SELECT id + 100 FROM a ORDER BY id DESC LIMIT 3 RETURNING *;
INSERT INTO u (id, code) VALUES (1, 'z') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO u (id, code) VALUES (1, 'z'), (4, 'd'), (4, 'e') ON CONFLICT (id) DO NOTHING RETURNING id, code;
INSERT INTO u AS t (id, code) VALUES (2, 'z'), (5, 'e') ON CONFLICT (id) DO UPDATE SET code = t.code || excluded.code, hits = t.hits + 1, id = excluded.id RETURNING id, code, hits;
INSERT INTO u (id, code) VALUES (2, 'y'), (3, 'y') ON CONFLICT ON CONSTRAINT u_pkey DO UPDATE SET hits = (SELECT count(*) FROM b WHERE b.id = excluded.id) WHERE u.hits = 0 RETURNING id, hits;
INSERT INTO u (id, code) VALUES (1, 'A') ON CONFLICT (lower(code), id) WHERE hits >= 0 DO UPDATE SET (code, hits) = (excluded.code, DEFAULT) RETURNING id, code;
INSERT INTO u (id) VALUES (1) ON CONFLICT (code) DO NOTHING;
INSERT INTO u (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET hits = hits + 1;
INSERT INTO empty SELECT id, count(*) FROM b GROUP BY id ON CONFLICT (id) DO UPDATE SET v = excluded.v;
INSERT INTO empty VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
UPDATE a SET g = id, s = s || g WHERE id IN (1, 2) RETURNING *;
UPDATE a SET id = 3, s = 'same key' WHERE id = 3;
UPDATE a SET g = (SELECT sum(g) FROM a x WHERE x.id <= a.id) RETURNING id, g;
UPDATE b SET v = v - (SELECT avg(v) FROM b x WHERE x.id = b.id);
UPDATE b SET seq = seq + 10 WHERE id = 2 RETURNING seq, (SELECT s FROM a WHERE a.id = b.id);
UPDATE a SET (g, n) = (SELECT count(*), sum(v) FROM b WHERE b.a_id = a.id);
UPDATE a SET s = t.note FROM (SELECT id, max(note) AS note FROM b GROUP BY id) t WHERE t.id = a.id;
UPDATE a SET g = 77 FROM b WHERE b.a_id = a.id AND b.seq = 1 RETURNING a.id;
UPDATE a SET s = v.s FROM (VALUES (1, 'p'), (4, 'q'), (44, 'r')) v (id, s) WHERE a.id = v.id;
UPDATE c SET amount = a.id FROM a WHERE a.id + 1 = c.id;
UPDATE c SET label = DEFAULT, amount = (SELECT count(*) FROM c x WHERE x.label = c.label) WHERE id IS NULL;
UPDATE b SET seq = b.seq + 100 FROM a WHERE a.id = b.a_id AND a.id < 3 RETURNING b.id, b.seq, a.s; -- refused for reference b
UPDATE a SET s = 'new' FROM a old WHERE old.id = a.id AND a.id = 5 RETURNING old.s, a.s; -- refused for reference a
UPDATE u SET serial_no = DEFAULT WHERE id = 1; -- refused for reference u
UPDATE a SET s = format_type(23, NULL) WHERE id = 6;
UPDATE a SET s = format_type((19 + id % 3)::oid, NULL) WHERE id < 3; -- refused for reference a
UPDATE a SET g = 1, g = 2;
UPDATE a SET missing = 1;
UPDATE a SET g = count(*);
UPDATE u SET auto = 1;
UPDATE a SET g = 1 / (id - 4);
DELETE FROM b WHERE (id, seq) IN (SELECT id, seq FROM b ORDER BY v, id, seq LIMIT 2) RETURNING *;
DELETE FROM b WHERE seq < (SELECT max(seq) FROM b x WHERE x.id = b.id) AND id > 5;
DELETE FROM c USING a WHERE a.id = c.id AND a.id = 2;
DELETE FROM c USING b WHERE b.a_id = c.id AND b.id = 1 RETURNING c.id;
DELETE FROM c USING a WHERE a.id + 20 = c.id RETURNING c.id, a.s; -- refused for reference c
DELETE FROM c WHERE NOT EXISTS (SELECT FROM a WHERE a.id + 4 >= c.id);
WITH moved AS (DELETE FROM b WHERE id = 3 RETURNING *) INSERT INTO c SELECT id + seq, note FROM moved RETURNING *; -- refused for reference b c
WITH changed AS (UPDATE a SET g = 0 WHERE id > 4 RETURNING id) SELECT count(*), (SELECT max(id) FROM changed) FROM changed;
WITH unread AS (INSERT INTO c VALUES (30)), counted AS (DELETE FROM empty WHERE id < 3 RETURNING 1) SELECT count(*) FROM counted; -- refused for reference c empty
WITH added AS (INSERT INTO empty VALUES (3, 0), (40, 0) ON CONFLICT DO NOTHING RETURNING *) SELECT * FROM added UNION ALL SELECT * FROM empty WHERE id IN (3, 40);
WITH changed AS (UPDATE a SET g = 5 WHERE id = 1 RETURNING g) SELECT a.g, changed.g FROM a, changed WHERE a.id = 1;
UPDATE a SET g = 6 WHERE id = 2 RETURNING g, (SELECT sum(g) FROM a x), (SELECT g FROM a x WHERE x.id = a.id);
WITH chosen AS (SELECT id FROM a ORDER BY id LIMIT 2 FOR UPDATE) UPDATE a SET g = -1 FROM chosen WHERE a.id = chosen.id; -- refused for reference a
SELECT a.id, b.seq FROM a JOIN b ON b.a_id = a.id FOR SHARE OF a; -- refused for reference a
DELETE FROM c;
INSERT INTO c SELECT k, k::text, k FROM (SELECT (random() * 0)::int AS k) t;
INSERT INTO c VALUES ((random() * 0)::int + 1, 'a'), (2, (SELECT max(s) FROM a)) RETURNING *;
INSERT INTO c VALUES (3, 'a', generate_series(1, 2));
INSERT INTO c (id) VALUES (NULL), (NULL) RETURNING (SELECT count(*) FROM c);
INSERT INTO c (id) SELECT 1 WHERE false RETURNING 1;
INSERT INTO c (id) SELECT count(*) FROM empty WHERE false;
INSERT INTO c (id) SELECT id FROM a WHERE id = 2 LIMIT 0;
INSERT INTO c SELECT * FROM unnest('{4,5}'::int[], '{p,q}'::text[]);
INSERT INTO empty SELECT id, max(seq) FROM b GROUP BY id ORDER BY id LIMIT 3 ON CONFLICT (id) DO UPDATE SET v = coalesce(empty.v, 0) + excluded.v RETURNING *;
INSERT INTO empty SELECT 1, 1 WHERE NOT EXISTS (SELECT FROM empty WHERE id = 1);
INSERT INTO empty SELECT 1, count(*) FROM a WHERE id = 1 ON CONFLICT (id) DO UPDATE SET v = (SELECT sum(v) FROM empty x);
INSERT INTO u (id) SELECT 70 WHERE true RETURNING id;
UPDATE c SET amount = 1 WHERE false RETURNING *;
UPDATE c AS t SET amount = x FROM generate_series(1, 1) x WHERE t.id = x RETURNING t.*;
UPDATE c SET amount = 2 FROM a WHERE c.id IS NULL AND a.id = 1;
UPDATE a SET (s, g) = ROW('r', DEFAULT), tags = tags || 'n'::text WHERE id = ANY (ARRAY(SELECT id FROM c));
UPDATE a SET n = (SELECT 1 FROM b) WHERE id = 99;
DELETE FROM b WHERE id = (SELECT min(id) FROM b) RETURNING row_to_json(b);
DELETE FROM b WHERE EXISTS (SELECT FROM b x WHERE x.id = b.id AND x.seq < b.seq) OR id IN (SELECT max(id) FROM b);
WITH t AS (SELECT id FROM b), gone AS (DELETE FROM b WHERE id IN (SELECT min(id) FROM t) RETURNING id) SELECT (SELECT count(*) FROM t), count(*) FROM gone;
