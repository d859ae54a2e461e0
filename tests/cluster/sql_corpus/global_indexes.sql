-- a unique key without the distribution column
INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1), (3, NULL, 2), (4, NULL, 2)
INSERT INTO parcels VALUES (5, 'a', 1) -- fails
INSERT INTO parcels VALUES (5, 'c', 1), (6, 'c', 1) -- fails
UPDATE parcels SET tracking = 'b' WHERE id = 1 -- fails
UPDATE parcels SET tracking = 'z' WHERE tracking = 'a' RETURNING *
INSERT INTO parcels VALUES (5, 'a', 1)
UPDATE parcels SET tracking = NULL WHERE tracking = 'b'
UPDATE parcels SET tracking = 'b' WHERE id = 3
UPDATE parcels SET tracking = tracking, weight = 7
DELETE FROM parcels WHERE tracking = 'z'
DELETE FROM parcels WHERE tracking = 'missing'
INSERT INTO parcels SELECT n, 't' || n, n % 3 FROM generate_series(10, 12000) AS n
SELECT * FROM parcels WHERE tracking = 'a'
SELECT * FROM parcels WHERE tracking = 'a' AND weight = 0
SELECT * FROM parcels WHERE tracking = 'z'
SELECT * FROM parcels WHERE tracking = NULL
SELECT count(*) FROM parcels WHERE tracking = 'z'
SELECT count(*) FROM parcels WHERE tracking IS NULL
SELECT * FROM parcels WHERE tracking = 'a' OR tracking IS NULL
SELECT * FROM parcels WHERE tracking IN ('a', 't11', 't12', 'missing', NULL)
SELECT * FROM parcels WHERE tracking = ANY (ARRAY['t20', 't21']) FOR UPDATE
SELECT * FROM (VALUES (1)) AS v (n) LEFT JOIN parcels ON tracking = 'missing'
SELECT * FROM parcels AS a JOIN parcels AS b ON a.weight = b.weight WHERE a.tracking = 't10' AND b.tracking = 't13'
SELECT (SELECT id FROM parcels WHERE tracking = 't50'), EXISTS (SELECT FROM parcels WHERE tracking = 'no')
DELETE FROM parcels WHERE id > 100
WITH gone AS (DELETE FROM parcels WHERE tracking = 't10' RETURNING id) SELECT * FROM parcels, gone WHERE tracking = 't10'

-- a transaction sees its own entries
BEGIN
INSERT INTO parcels VALUES (1, 'a', 1)
SELECT * FROM parcels WHERE tracking = 'a'
SAVEPOINT s
DELETE FROM parcels WHERE tracking = 'a'
INSERT INTO parcels VALUES (2, 'a', 1)
SELECT * FROM parcels WHERE tracking IN ('a', 'b')
INSERT INTO parcels VALUES (3, 'a', 1) -- fails
ROLLBACK TO s
SELECT * FROM parcels WHERE tracking = 'a'
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY
SELECT * FROM parcels WHERE tracking = 'a'
COMMIT

-- a primary key without the distribution column
CREATE TABLE orders (id bigint PRIMARY KEY, tenant int NOT NULL, total int)
CREATE TABLE notes (id bigint PRIMARY KEY, tenant int, body text)
SELECT create_distributed_table('orders', 'tenant'), create_distributed_table('notes', 'tenant') -- kintsugi
INSERT INTO orders VALUES (1, 10, 5), (2, 20, 6)
INSERT INTO notes VALUES (1, 10, 'x'), (2, NULL, 'y')
INSERT INTO orders VALUES (1, 10, 5) -- fails
INSERT INTO orders VALUES (1, 30, 5) -- fails
INSERT INTO notes VALUES (2, NULL, 'z') -- fails
SELECT * FROM notes WHERE id = 2
SELECT * FROM notes WHERE id IN (1, 2)
UPDATE notes SET id = 3 WHERE id = 2
SELECT id, tenant, total, count(*) FROM orders GROUP BY id
SELECT id, body FROM notes GROUP BY id
ALTER TABLE notes ADD PRIMARY KEY (body) -- fails
ALTER TABLE orders ALTER tenant DROP NOT NULL
INSERT INTO orders VALUES (3, NULL, 1)
SELECT * FROM orders WHERE id = 3
SELECT relname, relkind FROM pg_class WHERE relnamespace = 'public'::regnamespace
SELECT indexrelid::regclass::text, indkey::text, indnatts, indisprimary, indisvalid, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid IN ('orders'::regclass, 'notes'::regclass, 'parcels'::regclass)
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace

-- several columns, expressions and predicates
CREATE TABLE users (id int PRIMARY KEY, realm text, email text, amount numeric, is_deleted bool)
SELECT create_distributed_table('users', 'id') -- kintsugi
CREATE UNIQUE INDEX by_email ON users (lower(email)) WHERE NOT is_deleted
CREATE UNIQUE INDEX by_amount ON users (amount, realm)
CREATE INDEX by_realm ON users /* kintsugi: global */ USING btree (realm, email)
INSERT INTO users VALUES (1, 'r', 'A', 1.0, false), (2, 'r', 'a', 2, true), (3, NULL, 'b', 1, false), (4, NULL, 'c', 1, NULL)
INSERT INTO users VALUES (5, 's', 'a', 5, false) -- fails
INSERT INTO users VALUES (5, 'r', 'd', 1.00, false) -- fails
UPDATE users SET is_deleted = false WHERE id = 2 -- fails
UPDATE users SET email = 'a', amount = 1.000 WHERE id = 1
SELECT * FROM users WHERE lower(email) = 'a'
SELECT * FROM users WHERE lower(email) = 'a' AND NOT is_deleted
SELECT * FROM users WHERE amount = 1
SELECT * FROM users WHERE amount = 1 AND realm = 'r'
SELECT * FROM users WHERE realm = 'r'
ALTER TABLE users RENAME email TO address
ALTER TABLE users DROP realm
DELETE FROM users WHERE lower(address) = 'a' AND NOT is_deleted
UPDATE users SET is_deleted = false WHERE id = 2

-- cascades, and a foreign key to a global key
CREATE TABLE labels (parcel_id int NOT NULL REFERENCES parcels ON DELETE CASCADE, code int UNIQUE)
SELECT create_distributed_table('labels', 'parcel_id') -- kintsugi
INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1)
INSERT INTO labels VALUES (1, 10), (1, 11), (2, 20)
DELETE FROM parcels WHERE tracking = 'a'
INSERT INTO labels VALUES (2, 10)
SELECT * FROM labels JOIN parcels ON id = parcel_id WHERE code = 10
CREATE UNIQUE INDEX labels_of_parcel ON labels (parcel_id, code) -- postgres
CREATE TABLE prints (parcel_id int NOT NULL, code int, copy int, UNIQUE (code, copy))
SELECT create_distributed_table('prints', 'parcel_id') -- kintsugi
ALTER TABLE prints ADD FOREIGN KEY (code) REFERENCES labels (code) -- refused
ALTER TABLE prints ADD FOREIGN KEY (parcel_id, code) REFERENCES labels (parcel_id, code) ON UPDATE CASCADE ON DELETE CASCADE
INSERT INTO prints VALUES (2, 10, 1), (2, 20, 1)
INSERT INTO prints VALUES (1, 10, 2) -- fails
UPDATE labels SET code = 30 WHERE code = 10
SELECT * FROM prints WHERE code = 30 AND copy = 1
TRUNCATE parcels CASCADE
INSERT INTO parcels VALUES (7, 'b', 1)

-- a cascade from a reference table
CREATE TABLE depots (id int PRIMARY KEY)
SELECT create_reference_table('depots') -- kintsugi
ALTER TABLE parcels ADD FOREIGN KEY (weight) REFERENCES depots ON DELETE CASCADE -- refused
ALTER TABLE parcels ADD FOREIGN KEY (weight) REFERENCES depots ON DELETE SET NULL
CREATE UNIQUE INDEX by_weight ON parcels (weight) -- refused
INSERT INTO depots VALUES (1)
INSERT INTO parcels VALUES (1, 'a', 1)
DELETE FROM depots
SELECT * FROM parcels WHERE tracking = 'a'

-- triggers
CREATE FUNCTION count_parcels() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE parcels SET weight = 9 WHERE tracking = NEW.tracking; RETURN NULL; END $$
CREATE TRIGGER count_parcels AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION count_parcels()
INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1)
SELECT * FROM parcels

-- ON CONFLICT
INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1)
INSERT INTO parcels VALUES (1, 'a', 2) ON CONFLICT (tracking) DO UPDATE SET weight = excluded.weight RETURNING *
INSERT INTO parcels VALUES (1, 'c', 2) ON CONFLICT (id) DO UPDATE SET tracking = excluded.tracking
INSERT INTO parcels VALUES (1, 'b', 2) ON CONFLICT (id) DO UPDATE SET tracking = excluded.tracking -- fails
INSERT INTO parcels VALUES (3, 'b', 2) ON CONFLICT (id) DO NOTHING -- fails
INSERT INTO parcels VALUES (2, 'b', 2), (3, 'd', 2) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO parcels VALUES (4, 'b', 3) ON CONFLICT (tracking) DO UPDATE SET weight = parcels.weight + excluded.weight RETURNING *
INSERT INTO parcels VALUES (4, 'b', 3), (5, 'e', 3), (6, NULL, 3), (7, 'c', 3) ON CONFLICT ON CONSTRAINT parcels_tracking_key DO UPDATE SET weight = 0 WHERE parcels.weight > 2 RETURNING *
INSERT INTO parcels VALUES (8, 'b', 3) ON CONFLICT (tracking) DO UPDATE SET tracking = 'c' -- fails
INSERT INTO parcels VALUES (8, 'b', 3), (9, 'b', 3) ON CONFLICT (tracking) DO UPDATE SET weight = 1 -- fails
INSERT INTO parcels VALUES (8, 'f', 3), (9, 'f', 3) ON CONFLICT (tracking) DO UPDATE SET weight = 1 -- fails
INSERT INTO parcels VALUES (8, 'b', 3) ON CONFLICT (tracking) DO UPDATE SET weight = excluded.id -- refused
INSERT INTO parcels VALUES (8, 'b', 3) ON CONFLICT DO NOTHING
INSERT INTO parcels VALUES (9, 'f', 3), (8, 'f', 3), (10, 'b', 3), (11, NULL, 3), (12, NULL, 3) ON CONFLICT (tracking) DO NOTHING RETURNING *
INSERT INTO parcels VALUES (13, 'g', 3), (14, 'g', 3) ON CONFLICT DO NOTHING -- refused
INSERT INTO parcels SELECT id + 100, tracking, 1 FROM parcels ON CONFLICT (tracking) DO NOTHING
INSERT INTO parcels SELECT n, 't' || n % 700, n FROM generate_series(1000, 3000) AS n ON CONFLICT (tracking) DO NOTHING
CREATE TABLE users (id serial PRIMARY KEY, email varchar(20), logins int DEFAULT 0, is_deleted bool DEFAULT false)
SELECT create_distributed_table('users', 'id') -- kintsugi
CREATE UNIQUE INDEX ON users (lower(email)) WHERE NOT is_deleted
INSERT INTO users (email) VALUES ('A'), ('b')
INSERT INTO users (email) VALUES ('a') ON CONFLICT (lower(email)) WHERE NOT is_deleted DO UPDATE SET logins = users.logins + 1, email = excluded.email RETURNING *
INSERT INTO users (email, is_deleted) VALUES ('B', true), ('B', false), ('c', false) ON CONFLICT DO NOTHING RETURNING *
SELECT * FROM parcels

-- ON CONFLICT after other constraints, and with a NULL distribution value
CREATE DOMAIN small AS int CHECK (VALUE < 10)
CREATE TABLE items (tenant int NOT NULL, id int PRIMARY KEY, amount int NOT NULL CHECK (amount > 0), size small)
CREATE TABLE notes (tenant int, id int PRIMARY KEY, body text)
SELECT create_distributed_table('items', 'tenant'), create_distributed_table('notes', 'tenant') -- kintsugi
INSERT INTO items VALUES (1, 1, 1)
INSERT INTO items VALUES (2, 1, NULL) ON CONFLICT DO NOTHING -- fails
INSERT INTO items VALUES (2, 1, -1), (3, 3, 3) ON CONFLICT DO NOTHING -- fails
INSERT INTO items VALUES (2, 1, 1, 11) ON CONFLICT DO NOTHING -- fails
INSERT INTO items VALUES (2, 2, 1), (3, 2, -1) ON CONFLICT (id) DO NOTHING -- fails
INSERT INTO items VALUES (NULL, 1, 5) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount -- fails
INSERT INTO items VALUES (2, 1, 5), (2, 2, 5) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING *
INSERT INTO notes VALUES (NULL, 1, 'a')
INSERT INTO notes VALUES (NULL, 1, 'b'), (NULL, 2, 'b') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO notes VALUES (NULL, 1, 'c') ON CONFLICT (id) DO UPDATE SET body = 'c' -- refused

-- ON CONFLICT never stores a row with the distribution value of another
CREATE TABLE seats (tenant int, id int, email text, is_active bool DEFAULT true, PRIMARY KEY (tenant, id))
CREATE UNIQUE INDEX ON seats (email) WHERE is_active
CREATE TABLE offsets (tenant int NOT NULL, amount int, note text)
CREATE UNIQUE INDEX ON offsets ((tenant + amount))
CREATE TABLE ranges (id int PRIMARY KEY, max_id int CHECK (max_id >= id), name text UNIQUE, note text)
SELECT create_distributed_table('seats', 'tenant'), create_distributed_table('offsets', 'tenant'), create_distributed_table('ranges', 'id') -- kintsugi
INSERT INTO seats VALUES (1, 1, 'a'), (1, 2, 'b'), (1, 3, 'c')
INSERT INTO seats VALUES (2, 4, 'a'), (3, 5, 'a') ON CONFLICT (email) WHERE is_active DO UPDATE SET is_active = false -- refused
INSERT INTO seats VALUES (2, 4, 'a'), (3, 5, 'a') ON CONFLICT (email) WHERE is_active DO UPDATE SET email = 'z' -- refused
INSERT INTO seats VALUES (2, 4, 'a'), (3, 5, 'a') ON CONFLICT (email) WHERE is_active DO UPDATE SET email = excluded.email -- fails
INSERT INTO seats VALUES (2, 4, 'a'), (1, 5, 'a') ON CONFLICT (email) WHERE is_active DO UPDATE SET is_active = false RETURNING *
INSERT INTO seats VALUES (4, 6, 'c'), (5, 7, 'd'), (6, 8, 'b') ON CONFLICT (email) WHERE is_active DO UPDATE SET is_active = false RETURNING *
SELECT * FROM seats
INSERT INTO offsets VALUES (1, 5)
INSERT INTO offsets VALUES (2, 4) ON CONFLICT ((tenant + amount)) DO UPDATE SET note = 'a' -- refused
INSERT INTO offsets VALUES (1, 5), (2, 5) ON CONFLICT ((tenant + amount)) DO UPDATE SET note = 'b'
SELECT * FROM offsets
INSERT INTO ranges VALUES (100, 100, 'a')
INSERT INTO ranges VALUES (1, 1, 'a') ON CONFLICT (name) DO UPDATE SET note = 'a' -- refused
INSERT INTO ranges VALUES (1, 200, 'a') ON CONFLICT (name) DO UPDATE SET note = 'b' RETURNING *

-- TRUNCATE
INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1)
TRUNCATE parcels
INSERT INTO parcels VALUES (3, 'a', 1)
BEGIN
TRUNCATE parcels
INSERT INTO parcels VALUES (4, 'a', 1)
TRUNCATE parcels
INSERT INTO parcels VALUES (5, 'a', 1)
COMMIT
BEGIN
ALTER TABLE parcels ADD note text
TRUNCATE parcels
INSERT INTO parcels VALUES (6, 'a', 1)
COMMIT
SELECT * FROM parcels WHERE tracking = 'a'

-- an index on a table with rows
INSERT INTO parcels SELECT n, 't' || n, n % 2999 FROM generate_series(1, 3000) AS n
CREATE UNIQUE INDEX by_weight ON parcels (weight) -- fails
BEGIN; CREATE UNIQUE INDEX by_weight ON parcels (weight); COMMIT -- fails
ROLLBACK
DELETE FROM parcels WHERE id = 3000
ALTER TABLE parcels ADD CONSTRAINT by_weight UNIQUE (weight)
INSERT INTO parcels VALUES (0, 'a', 5) -- fails
ALTER TABLE parcels DROP CONSTRAINT by_weight
CREATE INDEX by_weight ON parcels /* kintsugi: global */ USING btree (weight)
INSERT INTO parcels VALUES (0, 'a', 5)
SELECT * FROM parcels WHERE weight = 5
REINDEX TABLE parcels
REINDEX INDEX by_weight
ALTER TABLE parcels ALTER weight TYPE bigint
ALTER TABLE parcels ALTER tracking TYPE text USING upper(tracking)
ALTER TABLE parcels ALTER tracking TYPE text USING left(tracking, 4) -- fails with any key
SELECT * FROM parcels WHERE weight = 5 AND tracking = 'T5'
ALTER TABLE parcels DROP CONSTRAINT parcels_pkey -- refused
DROP INDEX by_weight
ALTER TABLE parcels DROP CONSTRAINT parcels_pkey, ADD PRIMARY KEY (tracking)
SELECT * FROM parcels WHERE tracking = 'T7'

-- distributing a table with rows
CREATE TABLE orders (id bigint PRIMARY KEY, tenant int NOT NULL, code text UNIQUE)
INSERT INTO orders SELECT n, n % 7, 'c' || n FROM generate_series(1, 5000) AS n
SELECT create_distributed_table('orders', 'tenant') -- kintsugi
INSERT INTO orders VALUES (1, 100, 'x') -- fails
INSERT INTO orders VALUES (0, 100, 'c9') -- fails
SELECT * FROM orders WHERE id = 77

-- migrations
BEGIN
CREATE TABLE orders (id bigint PRIMARY KEY, tenant int NOT NULL, code text)
INSERT INTO orders VALUES (1, 1, 'a'), (2, 2, 'b')
SELECT create_distributed_table('orders', 'tenant') -- kintsugi
SAVEPOINT s
INSERT INTO orders VALUES (1, 3, 'c') -- fails
ROLLBACK TO s
CREATE TABLE items (id bigint PRIMARY KEY, tenant int NOT NULL)
SELECT create_distributed_table('items', 'tenant') -- kintsugi
INSERT INTO items VALUES (1, 1)
SELECT * FROM items WHERE id = 1
COMMIT
INSERT INTO orders VALUES (1, 3, 'c') -- fails
BEGIN
INSERT INTO orders VALUES (3, 3, 'c')
ALTER TABLE orders ADD UNIQUE (code)
COMMIT
INSERT INTO orders VALUES (4, 4, 'c') -- fails
BEGIN
ALTER TABLE orders ADD number int UNIQUE
UPDATE orders SET number = id * 10
SELECT * FROM orders WHERE number = 20
ALTER TABLE orders ALTER code TYPE text USING code || '!'
INSERT INTO orders VALUES (4, 4, 'c', 40)
COMMIT
SELECT * FROM orders WHERE code = 'c!'
CREATE SCHEMA other
ALTER TABLE orders SET SCHEMA other
SELECT * FROM other.orders WHERE id = 4
DROP SCHEMA other CASCADE
