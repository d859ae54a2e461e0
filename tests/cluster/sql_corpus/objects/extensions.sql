SELECT digest('a', 'md5'); -- fails
SELECT 'a'::citext; -- fails
CREATE EXTENSION postgis; -- refused
CREATE SCHEMA extensions;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION pgcrypto; -- fails
CREATE EXTENSION IF NOT EXISTS pgcrypto;
CREATE EXTENSION "uuid-ossp" WITH SCHEMA extensions;
CREATE EXTENSION citext;
SELECT digest('a', 'md5'), digest('\x00ff'::bytea, 'SHA1'), public.digest('', 'sha512'), hmac('a', 'key', 'sha256'), hmac('a', '', 'md5');
SELECT digest('a', 'absent'); -- fails
SELECT crypt('secret', '$2a$04$abcdefghijklmnopqrstuu'), crypt('é', '$2a$04$abcdefghijklmnopqrstuu'), crypt('secret', '$1$abcdefgh');
SELECT length(gen_salt('bf')), left(gen_salt('bf', 8), 7), length(gen_salt('md5')), length(gen_random_bytes(33)), gen_random_bytes(8) = gen_random_bytes(8);
SELECT gen_random_bytes(0); -- fails
SELECT gen_salt('bf', 3); -- fails
SELECT gen_salt('absent'); -- fails
SELECT pgp_sym_encrypt('a', 'b'); -- refused
SELECT uuid_generate_v4(); -- fails
SELECT extensions.uuid_generate_v5(extensions.uuid_ns_dns(), 'example.com'), extensions.uuid_generate_v3(extensions.uuid_ns_url(), 'a'), extensions.uuid_nil(), extensions.uuid_ns_oid(), extensions.uuid_ns_x500();
SELECT substr(extensions.uuid_generate_v4()::text, 15, 1), substr(extensions.uuid_generate_v1mc()::text, 15, 1);
CREATE TABLE users (email citext PRIMARY KEY, token uuid DEFAULT extensions.uuid_generate_v4(), password text, tags citext[], CHECK (email <> 'Root')); -- distribute users email
CREATE INDEX users_digest ON users (digest(password, 'sha1'));
INSERT INTO users (email, password, tags) VALUES ('Ann@Example.com', crypt('a', gen_salt('bf', 4)), '{A,b}'), ('bob@example.com', crypt('b', gen_salt('md5')), '{a,B}'), ('Émile', NULL, NULL), ('_', NULL, '{}');
SELECT email FROM users WHERE password = crypt('a', password);
SELECT count(DISTINCT token), count(DISTINCT tags), min(email), max(email) FROM users;
INSERT INTO users (email) VALUES ('ANN@example.COM'); -- fails
INSERT INTO users (email, token) VALUES ('ROOT', NULL); -- fails
INSERT INTO users (email) VALUES ('éMILE') ON CONFLICT (email) DO UPDATE SET tags = '{x}' RETURNING email, tags;
SELECT email FROM users WHERE email = 'ann@example.com';
SELECT email FROM users WHERE email = 'ann@example.com'::text;
SELECT email FROM users WHERE email = 'Ann@Example.com'::varchar;
SELECT email FROM users WHERE email IN ('BOB@EXAMPLE.COM', 'émile');
SELECT email, email LIKE 'ann%', email !~ '^B', strpos(email, 'EXAMPLE'), 'B' = ANY (tags), length(email), email || '!', upper(email) FROM users ORDER BY email;
SELECT count(*), count(DISTINCT tag) FROM users, unnest(tags) tag GROUP BY tag;
SELECT replace(email, 'ann', 'x') FROM users; -- refused
CREATE VIEW hashed AS SELECT digest(email::text, 'md5'), 'A'::citext AS letter FROM users;
TABLE hashed;
UPDATE users SET token = NULL, password = NULL;
SELECT extname, extversion, extnamespace::regnamespace::text FROM pg_extension WHERE extname NOT IN ('plpgsql', 'kintsugi');
\d users
\dx (citext|pgcrypto)
DROP EXTENSION citext; -- fails
DROP EXTENSION pgcrypto; -- fails
BEGIN;
DROP EXTENSION pgcrypto, "uuid-ossp" CASCADE;
INSERT INTO users (email) VALUES ('new') RETURNING token;
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace;
ROLLBACK;
