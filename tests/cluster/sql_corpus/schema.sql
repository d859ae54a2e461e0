CREATE TABLE a (id int PRIMARY KEY, g int, n numeric, s text, c char(3), d date, tags text[], j jsonb);
CREATE TABLE b (id bigint, seq int, a_id int, v numeric(6, 2), note varchar(10), PRIMARY KEY (id, seq));
CREATE TABLE c (id int, label text DEFAULT 'none', amount float8);
CREATE TABLE empty (id int PRIMARY KEY, v int);
CREATE TABLE u (id int PRIMARY KEY, serial_no serial, code text, hits int DEFAULT 0, auto int GENERATED ALWAYS AS IDENTITY);
CREATE UNIQUE INDEX ON u (id, lower(code)) WHERE hits >= 0;
-- distribute
INSERT INTO a VALUES (1, 1, 1.0, 'one', 'x', '2027-01-01', '{p,q}', '{"k": 1}'), (2, 1, 1.00, 'Two', 'x  ', '2027-01-02', '{q}', '{"k": [1, 2]}'),
  (3, 2, 10, 'three', 'y', NULL, '{}', '[]'), (4, 2, 9, NULL, NULL, '2026-12-31', NULL, NULL), (5, NULL, NULL, '10', 'z', '2027-03-01', '{r,NULL}', '{"k": "v"}'),
  (6, 0, -2.5, '9', 'y', '2027-01-01', '{p}', '{}');
INSERT INTO b SELECT i, k, (i + k) % 7, i * 1.25 - k, 'n' || (i * k) % 4 FROM generate_series(1, 8) i, generate_series(1, 3) k WHERE (i + k) % 4 <> 0 AND i <> 4;
INSERT INTO c VALUES (1, 'x', 0.5), (1, 'x', 0.5), (2, NULL, 1.5), (NULL, 'y', NULL), (7, 'z', -4), (NULL, 'x', 2);
