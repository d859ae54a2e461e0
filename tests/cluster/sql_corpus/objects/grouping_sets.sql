CREATE TABLE sales (id int PRIMARY KEY, region text, year int, amount numeric); -- distribute sales id
SELECT region, year, count(*), count(DISTINCT id), sum(amount), GROUPING(region, year) FROM sales GROUP BY CUBE (region, year);
SELECT count(*) FROM sales GROUP BY GROUPING SETS ((), (), (region));
SELECT 1 FROM sales GROUP BY ();
SELECT 1 FROM sales GROUP BY GROUPING SETS ((), ());
INSERT INTO sales SELECT g, (ARRAY['north', 'south', NULL])[g % 3 + 1], nullif(2020 + g % 4, 2023), g * 1.5 FROM generate_series(1, 30) g;
SELECT region, year, count(*), avg(amount), GROUPING(year, region) FROM sales GROUP BY ROLLUP (region, year) ORDER BY 5, 1, 2;
SELECT region, year, max(region), count(year), count(DISTINCT year) FROM sales GROUP BY CUBE (region, year);
SELECT region, year, array_agg(id ORDER BY id), sum(id) FILTER (WHERE id > 9) FROM sales GROUP BY GROUPING SETS (region, (region, year), ROLLUP (year), ());
SELECT region, year, count(*) FROM sales GROUP BY DISTINCT ROLLUP (region, year), ROLLUP (region);
SELECT region, year, count(*) FROM sales GROUP BY ROLLUP ((region, year), id % 2), region;
SELECT id, amount, region, count(*) FROM sales WHERE id < 4 GROUP BY id, ROLLUP (region);
SELECT id, amount FROM sales GROUP BY ROLLUP (id); -- fails
SELECT id, count(*) FROM sales WHERE id = 7 GROUP BY ROLLUP (id);
SELECT id, count(*) FROM sales WHERE id = 99 GROUP BY ROLLUP (id);
SELECT upper(region) AS name, year / 2, 'x', count(*) FROM sales GROUP BY ROLLUP (name, 2);
SELECT year + 1, year + 2, count(*) FROM sales GROUP BY ROLLUP (year + 1, year + 2);
SELECT year + 1, year + 1, count(*) FROM sales GROUP BY ROLLUP (year + 1, year + 1);
SELECT 7, count(*) FROM sales GROUP BY ROLLUP (1);
SELECT region, count(*) FROM sales GROUP BY ROLLUP (region) HAVING region IS NULL;
SELECT region, count(*) FROM sales GROUP BY ROLLUP (region) HAVING GROUPING(region) = 0 ORDER BY GROUPING(region), 1;
SELECT count(*) FROM sales GROUP BY ROLLUP (region) HAVING false;
SELECT * FROM (SELECT region, count(*) FROM sales GROUP BY ROLLUP (region)) s WHERE region = 'north' OR count = 30;
SELECT * FROM (SELECT region, count(*) FROM sales GROUP BY ROLLUP (region)) s WHERE region = 'nowhere';
SELECT region, (SELECT count(*) FROM sales o WHERE o.region = s.region), (SELECT region) FROM sales s GROUP BY ROLLUP (region);
SELECT region, rank() OVER (PARTITION BY GROUPING(region) ORDER BY sum(amount)) FROM sales GROUP BY ROLLUP (region);
SELECT g, s.* FROM generate_series(0, 2) g, LATERAL (SELECT region, count(*) FROM sales WHERE id <= g GROUP BY ROLLUP (region)) s;
SELECT count(DISTINCT total) FROM (SELECT sum(n) AS total FROM (SELECT GROUPING(region) AS g, count(*) AS n FROM sales WHERE random() < 0.5 GROUP BY ROLLUP (region)) s GROUP BY g) t;
SELECT count(DISTINCT total) FROM (SELECT sum((random() * 1e9)::int) AS total FROM sales GROUP BY GROUPING SETS ((), ())) s;
SELECT count(*) FROM (SELECT DISTINCT r FROM (SELECT random() + id AS r FROM sales GROUP BY GROUPING SETS (1, 1)) s) t;
SELECT generate_series(1, 2) AS g, count(*) FROM sales GROUP BY ROLLUP (g);
SELECT region, GROUPING(region) FROM sales GROUP BY region;
SELECT GROUPING(year) FROM sales GROUP BY region; -- fails
SELECT GROUPING(year) FROM sales; -- fails
SELECT 1 FROM sales WHERE GROUPING(year) = 0 GROUP BY year; -- fails
SELECT sum(GROUPING(year)) FROM sales GROUP BY year; -- fails differently
SELECT year FROM sales GROUP BY ROLLUP (region); -- fails
SELECT 1 FROM sales GROUP BY CUBE (id, id, id, id, id, id, id, id, id, id, id, id, id); -- fails
SELECT 1 FROM sales GROUP BY CUBE (id, id, id, id, id, id, id, id, id, id, id, id), ROLLUP (id); -- fails
SELECT count(*) FROM (SELECT 1 FROM sales WHERE id < 3 GROUP BY CUBE (id, region, year, amount, id + 1, id + 2, id + 3, id + 4, id + 5, id + 6, id + 7, id + 8)) s;
SELECT 1 FROM sales GROUP BY () FOR UPDATE; -- fails differently
CREATE VIEW totals AS SELECT region, GROUPING(region), sum(amount) FROM sales GROUP BY ROLLUP (region);
CREATE MATERIALIZED VIEW yearly_totals AS SELECT year, count(*) FROM sales GROUP BY CUBE (year);
TABLE totals;
TABLE yearly_totals;
SELECT region, avg(id), avg(year::smallint), avg(id::bigint) FILTER (WHERE id > 28), avg(DISTINCT year), avg(amount), avg(id::float8) FROM sales GROUP BY ROLLUP (region);
SELECT region, avg(id), avg(amount) FILTER (WHERE id > 28), count(year), min(year), sum(id) FROM sales GROUP BY ROLLUP (region);
SELECT avg(id), count(id), sum(id) FROM sales WHERE id < 0 GROUP BY ROLLUP (region);
