CREATE FUNCTION is_small(x int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN x < 10; END';
CREATE TABLE checked (id int PRIMARY KEY, amount int CHECK (is_small(amount)), note text); -- distribute checked id
CREATE TABLE indexed (id int PRIMARY KEY, amount int, note text); -- distribute indexed id
CREATE INDEX ON indexed (is_small(amount));
INSERT INTO checked VALUES (1, 1);
INSERT INTO indexed VALUES (1, 1);
GRANT ALL ON checked, indexed TO script_user;
REVOKE EXECUTE ON FUNCTION is_small FROM PUBLIC;
SET ROLE script_user;
INSERT INTO checked VALUES (2, 2); -- fails
UPDATE checked SET note = 'a'; -- fails
INSERT INTO indexed VALUES (2, 2); -- fails
UPDATE indexed SET amount = 2; -- fails
UPDATE indexed SET note = 'a';
DELETE FROM checked;
DELETE FROM indexed;
SET ROLE script_owner;

CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE amounts (id int PRIMARY KEY, amount int, label text); -- distribute amounts id
INSERT INTO amounts VALUES (1, -1, '-1');
ALTER TABLE amounts ALTER amount TYPE int USING amount::positive; -- fails differently
ALTER TABLE amounts ALTER label TYPE int USING label::positive; -- fails differently
UPDATE amounts SET amount = 1, label = '2';
ALTER TABLE amounts ALTER amount TYPE int USING amount::positive, ALTER label TYPE int USING label::positive;
UPDATE amounts SET amount = -1 RETURNING *;

CREATE FUNCTION get_double(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x * 2; END';
SELECT (SELECT get_double(id)) FROM amounts; -- refused
SELECT (SELECT get_double(2)) FROM amounts;
