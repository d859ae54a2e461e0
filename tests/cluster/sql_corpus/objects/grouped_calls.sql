CREATE TABLE rates (id int PRIMARY KEY, rate int); -- distribute rates id
INSERT INTO rates VALUES (1, 10), (2, 10), (3, 30), (4, NULL);
CREATE FUNCTION get_rate(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT rate FROM rates WHERE id = $1';
CREATE FUNCTION find_rate(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate FROM rates WHERE id = $1); END';
SELECT get_rate(id), count(*) FROM rates GROUP BY get_rate(id);
SELECT get_rate(r.id) + 1, count(*) FROM rates r GROUP BY get_rate(id) HAVING get_rate(id) > 10;
SELECT DISTINCT get_rate(id) FROM rates ORDER BY get_rate(id);
SELECT get_rate(id + 1) FROM rates GROUP BY get_rate(id + 1);
SELECT get_rate(id + 1) FROM rates GROUP BY get_rate(id + 2); -- fails
SELECT find_rate(id), count(*) FROM rates GROUP BY find_rate(id);
SELECT find_rate(id), count(*) FROM rates GROUP BY 1 ORDER BY find_rate(id) DESC;
SELECT count(*) FROM rates GROUP BY find_rate(id);
SELECT CASE WHEN count(*) > 1 THEN find_rate(id) END, find_rate(id) + 1 FROM rates GROUP BY find_rate(id);
SELECT find_rate(find_rate(id) / 10), find_rate(min(id)) FROM rates GROUP BY find_rate(find_rate(id) / 10);
SELECT find_rate(id), count(*) FROM rates GROUP BY ROLLUP (find_rate(id)), CUBE (find_rate(id));
SELECT DISTINCT find_rate(id) FROM rates ORDER BY find_rate(id);
SELECT DISTINCT ON (find_rate(id)) find_rate(id), id FROM rates ORDER BY find_rate(id), id;
SELECT find_rate(id + 1) FROM rates GROUP BY find_rate(id + 2); -- fails
SELECT find_rate(min(id)) FROM rates GROUP BY 1; -- fails
CREATE SEQUENCE numbers;
SELECT count(*) FROM rates GROUP BY nextval('numbers'); -- refused
