CREATE TABLE sales (shop int, amount numeric(5, 2)); -- distribute sales shop
INSERT INTO sales VALUES (1, 1), (1, 2), (2, 5);
CREATE MATERIALIZED VIEW totals AS SELECT shop AS shop_id, sum(amount) AS total FROM sales GROUP BY shop;
CREATE MATERIALIZED VIEW IF NOT EXISTS totals AS SELECT 1;
CREATE MATERIALIZED VIEW broken AS SELECT 1 / (shop - 1) AS ratio FROM sales; -- fails
CREATE MATERIALIZED VIEW best AS SELECT max(total) AS total FROM totals WITH NO DATA;
CREATE VIEW shown AS SELECT total FROM best;
TABLE shown; -- fails
INSERT INTO sales VALUES (3, 9);
TABLE totals;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals; -- fails
CREATE UNIQUE INDEX ON totals (shop_id);
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
REFRESH MATERIALIZED VIEW best;
TABLE shown;
BEGIN;
DELETE FROM sales WHERE shop = 3;
REFRESH MATERIALIZED VIEW totals;
TABLE totals;
ROLLBACK;
TABLE totals;
INSERT INTO totals VALUES (4, 4); -- fails
DELETE FROM totals; -- fails
TRUNCATE totals; -- fails
DROP TABLE totals; -- fails
REFRESH MATERIALIZED VIEW sales; -- fails
ALTER TABLE totals ADD extra int; -- refused
ALTER TABLE sales ALTER amount TYPE int; -- fails
ALTER TABLE sales DROP amount; -- fails differently
DROP MATERIALIZED VIEW totals; -- fails differently
ALTER MATERIALIZED VIEW best RENAME TO highest;
COMMENT ON MATERIALIZED VIEW highest IS 'Of all shops';
ALTER MATERIALIZED VIEW highest OWNER TO script_user;
REFRESH MATERIALIZED VIEW highest; -- fails differently
SET ROLE script_user;
REFRESH MATERIALIZED VIEW totals; -- fails differently
SET ROLE script_owner;
REFRESH MATERIALIZED VIEW highest WITH NO DATA;
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews;
SELECT tablename FROM pg_tables WHERE schemaname = 'public';
\d totals
\dm
BEGIN;
DROP TABLE sales CASCADE;
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace;
ROLLBACK;
ALTER TABLE highest RENAME TO best;
