CREATE TYPE state AS ENUM ('new');
CREATE EXTENSION citext;
CREATE TABLE t (id serial PRIMARY KEY, s state, name citext); -- distribute t id
INSERT INTO t (s) VALUES ('new');
DROP SCHEMA public CASCADE;
TABLE t; -- fails
CREATE TABLE t (id int); -- fails
CREATE SCHEMA public;
GRANT ALL ON SCHEMA public TO PUBLIC;
CREATE TABLE t (name citext); -- fails
CREATE TABLE t (id serial PRIMARY KEY); -- distribute t id
INSERT INTO t DEFAULT VALUES RETURNING *;
