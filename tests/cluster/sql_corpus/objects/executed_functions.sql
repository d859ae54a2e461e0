CREATE FUNCTION is_small(x int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT x < 10';
CREATE DOMAIN amount AS int;
CREATE DOMAIN small_amount AS int CHECK (is_small(VALUE));
CREATE TABLE amounts (id int PRIMARY KEY, n int, total amount); -- distribute amounts id
INSERT INTO amounts VALUES (1, 1, 1);
ALTER TABLE amounts OWNER TO script_user;
ALTER DOMAIN amount OWNER TO script_user;
GRANT CREATE ON SCHEMA public TO script_user;
REVOKE EXECUTE ON FUNCTION is_small FROM PUBLIC;
CREATE INDEX ON amounts (is_small(n)); -- fails

SET ROLE script_user;
CREATE INDEX ON amounts (is_small(n)); -- fails
CREATE INDEX ON amounts (n) WHERE is_small(n); -- fails
ALTER TABLE amounts ADD CHECK (is_small(n)); -- fails
ALTER TABLE amounts ADD CONSTRAINT is_small CHECK (is_small(n)) NOT VALID;
ALTER TABLE amounts VALIDATE CONSTRAINT is_small; -- fails
ALTER TABLE amounts RENAME n TO m;
ALTER TABLE amounts DROP CONSTRAINT is_small;
ALTER TABLE amounts ADD flag bool DEFAULT is_small(1); -- fails
ALTER TABLE amounts ADD flag bool GENERATED ALWAYS AS (is_small(m)) STORED; -- fails
ALTER TABLE amounts ADD other int CHECK (is_small(other)); -- fails
ALTER TABLE amounts ADD other small_amount; -- fails
ALTER TABLE amounts ALTER m TYPE bool USING is_small(m); -- fails
ALTER TABLE amounts ALTER m TYPE small_amount; -- fails
ALTER DOMAIN amount ADD CHECK (is_small(VALUE)); -- fails
ALTER TABLE amounts ALTER m SET DEFAULT is_small(1)::int;
CREATE TABLE unused (n int CHECK (is_small(n)), flag bool DEFAULT is_small(1), m small_amount);
CREATE INDEX ON unused (is_small(n));

SET ROLE script_owner;
GRANT EXECUTE ON FUNCTION is_small TO script_user;
SET ROLE script_user;
ALTER TABLE amounts ADD other int DEFAULT 1, ADD CHECK (is_small(m));
CREATE INDEX ON amounts (is_small(other));
SET ROLE script_owner;
REVOKE EXECUTE ON FUNCTION is_small FROM script_user;
SET ROLE script_user;
ALTER TABLE amounts ALTER m TYPE int USING m + 1; -- fails
ALTER TABLE amounts ALTER other TYPE int USING other + 1; -- fails
ALTER TABLE amounts ADD note text;
SET ROLE script_owner;
GRANT EXECUTE ON FUNCTION is_small TO PUBLIC;
