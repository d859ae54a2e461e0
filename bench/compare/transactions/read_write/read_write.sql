BEGIN;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 200000, 3)
SELECT body FROM records WHERE id = :id;
\set id random_exponential(1, 199900, 3)
SELECT body FROM records WHERE id BETWEEN :id AND :id::int + 99;
\set id random_exponential(1, 199900, 3)
SELECT sum(counter) FROM records WHERE id BETWEEN :id AND :id::int + 99;
\set id random_exponential(1, 199900, 3)
SELECT body FROM records WHERE id BETWEEN :id AND :id::int + 99 ORDER BY body;
\set id random_exponential(1, 199900, 3)
SELECT DISTINCT body FROM records WHERE id BETWEEN :id AND :id::int + 99 ORDER BY body;
\set id random_exponential(1, 200000, 3)
UPDATE records SET counter = counter + 1 WHERE id = :id;
\set id random_exponential(1, 200000, 3)
UPDATE records SET body = md5(body) || substr(body, 1, 96) WHERE id = :id;
\set id random_exponential(1, 200000, 3)
DELETE FROM records WHERE id = :id;
INSERT INTO records VALUES (:id, 0, repeat('b', 128), repeat('p', 64)) ON CONFLICT DO NOTHING;
COMMIT;
