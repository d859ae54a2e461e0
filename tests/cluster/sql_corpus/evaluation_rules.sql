-- aggregates of a write see their rows in one order
CREATE TABLE items (order_id int, product text, quantity int, PRIMARY KEY (order_id, product));
CREATE TABLE summaries (order_id int PRIMARY KEY, products text[], quantities int[], path text);
CREATE TABLE stops (stop_id int PRIMARY KEY, next_stop_id int, name text);
INSERT INTO items VALUES (1, 'apple', 30), (1, 'bread', 20), (1, 'cheese', 10);
INSERT INTO stops VALUES (1, 2, 'York'), (2, 3, 'Leeds'), (3, NULL, 'Bath');
INSERT INTO summaries SELECT order_id, array_agg(product), array_agg(quantity) FROM items GROUP BY 1;
SELECT u.* FROM summaries, unnest(products, quantities) u;
UPDATE summaries s SET (products, quantities) =
  (SELECT array_agg(product), array_agg(quantity) FROM items i WHERE i.order_id = s.order_id);
SELECT u.* FROM summaries, unnest(products, quantities) u;
UPDATE summaries SET path = (WITH RECURSIVE walk AS (SELECT * FROM stops WHERE stop_id = 1 UNION ALL
  SELECT s.* FROM walk JOIN stops s ON s.stop_id = walk.next_stop_id) SELECT string_agg(name, '>') FROM walk) RETURNING path;
UPDATE summaries SET path = (WITH sorted AS MATERIALIZED (SELECT name FROM stops ORDER BY stop_id)
  SELECT string_agg(name, '>') FROM sorted) RETURNING path;
UPDATE summaries SET quantities = '{3,1,2}';
INSERT INTO summaries (order_id, quantities) SELECT order_id + 1, array_agg(n * 10) FROM summaries, unnest(quantities) n
  GROUP BY 1 RETURNING *;

-- windows of a write are those of a read
CREATE TABLE readings (sensor_id int, day int, value int);
CREATE TABLE trends (sensor_id int, day int, value int, position int, first_value int);
INSERT INTO readings VALUES (1, 1, 20), (1, 1, 30), (1, 1, 10);
INSERT INTO trends SELECT sensor_id, day, value, row_number() OVER w, first_value(value) OVER w FROM readings
  WINDOW w AS (PARTITION BY sensor_id ORDER BY day);
SELECT value = first_value FROM trends WHERE position = 1;
INSERT INTO trends SELECT sensor_id, day, value, lag(day) OVER w, sum(value) OVER w FROM readings
  WINDOW w AS (PARTITION BY sensor_id ORDER BY value RANGE 10 PRECEDING) RETURNING *;

-- a constant on one side of a full join filters no other table
CREATE TABLE audits (depot_id int, score int);
CREATE TABLE shifts (depot_id int, courier text);
CREATE TABLE vans (depot_id int, plate text);
INSERT INTO audits VALUES (1, 90), (2, 80), (4, 70);
INSERT INTO shifts VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cyd');
INSERT INTO vans VALUES (1, 'V1'), (2, 'V2'), (3, 'V3'), (4, 'V4');
SELECT courier, plate FROM (SELECT * FROM audits WHERE depot_id = 1) a FULL JOIN shifts s ON s.depot_id = a.depot_id
  LEFT JOIN vans v ON v.depot_id = s.depot_id;
SELECT courier, plate FROM shifts s FULL JOIN (SELECT * FROM audits WHERE depot_id = 1) a ON s.depot_id = a.depot_id
  LEFT JOIN vans v ON v.depot_id = s.depot_id;
SELECT courier, (SELECT count(*) FROM vans v WHERE v.depot_id = s.depot_id)
  FROM (SELECT * FROM audits WHERE depot_id = 1) a FULL JOIN shifts s ON s.depot_id = a.depot_id;
SELECT courier FROM (SELECT * FROM audits WHERE depot_id = 1) a FULL JOIN
  (SELECT * FROM shifts s WHERE EXISTS (SELECT FROM vans v WHERE v.depot_id = s.depot_id)) s ON s.depot_id = a.depot_id;
DELETE FROM shifts WHERE courier IN (SELECT courier FROM (SELECT * FROM audits WHERE depot_id = 1) a
  FULL JOIN shifts s ON s.depot_id = a.depot_id WHERE NOT EXISTS (SELECT FROM vans v WHERE v.depot_id = s.depot_id));

-- all references to a WITH query get the same rows
CREATE TABLE claims (tenant_id int, name text, job_id int);
CREATE TABLE jobs (tenant_id int, name text, job_id int, priority int, PRIMARY KEY (tenant_id, job_id));
CREATE TABLE audit (tenant_id int, name text, job_id int);
INSERT INTO jobs VALUES (1, 'd', 1, 5), (1, 'c', 2, 5), (1, 'b', 3, 5), (1, 'a', 4, 5);
WITH batch AS (SELECT tenant_id, name, job_id FROM jobs WHERE tenant_id = 1 ORDER BY priority LIMIT 2 FOR UPDATE),
  claimed AS (INSERT INTO claims SELECT * FROM batch RETURNING *) TABLE claimed EXCEPT TABLE batch;
WITH batch AS (SELECT tenant_id, name, job_id FROM jobs WHERE tenant_id = 1 LIMIT 2),
  claimed AS (INSERT INTO claims SELECT * FROM batch RETURNING *),
  audited AS (INSERT INTO audit SELECT * FROM batch RETURNING *) TABLE claimed EXCEPT TABLE audited;
WITH batch AS (SELECT tenant_id, name, row_number() OVER (PARTITION BY tenant_id ORDER BY priority) FROM jobs),
  claimed AS (INSERT INTO claims SELECT * FROM batch RETURNING *) TABLE claimed EXCEPT TABLE batch;
WITH batch AS (SELECT DISTINCT ON (tenant_id) tenant_id, name, job_id FROM jobs),
  claimed AS (INSERT INTO claims SELECT * FROM batch RETURNING *) TABLE claimed EXCEPT TABLE batch;

-- the fields of a row subquery are of one row
CREATE TABLE couriers (depot_id int, courier_id int, name text, phone text, PRIMARY KEY (depot_id, courier_id));
CREATE TABLE routes (depot_id int PRIMARY KEY, name text, phone text);
CREATE INDEX ON couriers (depot_id, name);
CREATE INDEX ON couriers (depot_id, phone);
INSERT INTO couriers VALUES (1, 1, 'Ann', '222'), (1, 2, 'Bob', '111'), (2, 1, 'Cyd', '444'), (2, 2, 'Dan', '333');
INSERT INTO routes VALUES (1, NULL, NULL), (2, NULL, NULL), (3, 'none', 'none');
PREPARE count_matches AS SELECT count(*) FROM couriers WHERE (name, phone) = (SELECT name, phone FROM couriers LIMIT 1);
EXECUTE count_matches;
SELECT count(*) FROM couriers c WHERE (name, phone) = (SELECT name, phone FROM couriers WHERE depot_id = c.depot_id LIMIT 1);
SELECT depot_id, (name, phone) < (SELECT name, phone FROM couriers WHERE depot_id = r.depot_id ORDER BY name LIMIT 1) FROM routes r;
SELECT count(*) FROM couriers WHERE (name, phone) = (SELECT name, phone FROM couriers ORDER BY random() LIMIT 1);
UPDATE routes r SET (name, phone) = (SELECT name, phone FROM couriers WHERE depot_id = r.depot_id LIMIT 1);
SELECT count(*), count(courier_id), count(name) FROM routes LEFT JOIN couriers USING (name, phone);
PREPARE assign AS UPDATE routes SET (name, phone) = (SELECT name, phone FROM couriers LIMIT 1);
EXECUTE assign;
SELECT count(*) FROM routes JOIN couriers USING (name, phone);
UPDATE routes SET (name, phone) = (SELECT name, phone FROM couriers ORDER BY random() LIMIT 1);
SELECT count(*), count(DISTINCT name) FROM routes JOIN couriers USING (name, phone);
INSERT INTO routes VALUES (1), (2) ON CONFLICT (depot_id) DO UPDATE SET (name, phone) =
  (SELECT name, phone FROM couriers WHERE depot_id = excluded.depot_id LIMIT 1);
SELECT count(*) FROM routes JOIN couriers USING (depot_id, name, phone) WHERE depot_id < 3;
UPDATE routes r SET (name, phone) = (SELECT name, phone FROM couriers WHERE depot_id = r.depot_id LIMIT 2); -- fails
UPDATE routes r SET (name, phone) = (SELECT name, phone FROM couriers WHERE depot_id = r.depot_id
  ORDER BY name OFFSET 1) RETURNING *;
UPDATE routes r SET (name, phone) = (SELECT name, name FROM couriers WHERE depot_id = r.depot_id ORDER BY name LIMIT 1) RETURNING *;

-- a subquery that several comparisons read
CREATE TABLE parcels (parcel_id int PRIMARY KEY, service_id int);
CREATE TABLE events (parcel_id int, event_id int, PRIMARY KEY (parcel_id, event_id));
CREATE TABLE services (service_id int PRIMARY KEY, max_count int);
INSERT INTO parcels VALUES (1, 1), (2, 1), (3, 2);
INSERT INTO events VALUES (1, 1), (2, 1), (2, 2), (3, 1);
INSERT INTO services VALUES (1, 5), (2, 0);
SELECT parcel_id FROM parcels p WHERE parcel_id IN (1, 3) AND (SELECT count(*) FROM events e WHERE e.parcel_id = p.parcel_id)
  BETWEEN 1 AND (SELECT max_count FROM services s WHERE s.service_id = p.service_id);
SELECT s.service_id FROM parcels p JOIN services s ON (SELECT count(*) FROM events e WHERE e.parcel_id = p.parcel_id)
  BETWEEN 1 AND s.max_count WHERE parcel_id = 2;
SELECT parcel_id FROM parcels p WHERE parcel_id = 2 AND (2, (SELECT max_count FROM services s WHERE s.service_id = p.service_id))
  >= (SELECT e.parcel_id, event_id FROM events e WHERE e.parcel_id = p.parcel_id ORDER BY 1, 2 LIMIT 1);
SELECT parcel_id FROM parcels p WHERE parcel_id = 2 AND (2, (SELECT max_count FROM services s WHERE s.service_id = p.service_id))
  >= (SELECT count(*), max(event_id) FROM events e WHERE e.parcel_id = p.parcel_id);
SELECT s.service_id FROM parcels p JOIN services s ON ((SELECT count(*) FROM events e WHERE e.parcel_id = p.parcel_id), 1)
  <= (2, s.max_count) WHERE parcel_id = 2;
DELETE FROM parcels p WHERE parcel_id = 3 AND (1, (SELECT max_count + 1 FROM services s WHERE s.service_id = p.service_id))
  = (SELECT count(*), max(event_id) FROM events e WHERE e.parcel_id = p.parcel_id);
SELECT * FROM events e WHERE (parcel_id, event_id) IN
  (SELECT parcel_id, max(event_id) FROM events other WHERE other.parcel_id = e.parcel_id GROUP BY 1);
DELETE FROM events e WHERE (parcel_id, event_id) IN
  (SELECT parcel_id, max(event_id) FROM events other WHERE other.parcel_id = e.parcel_id GROUP BY 1) RETURNING *;

-- an aggregate stays in its subquery if it loses the columns of that query
CREATE TABLE orders (order_id int PRIMARY KEY, flat_fee int, total int);
CREATE TABLE items (order_id int, item_id int, fee int);
INSERT INTO orders VALUES (1, 10, NULL), (2, 20, NULL), (3, 30, NULL), (4, 40, NULL);
INSERT INTO items VALUES (1, 1, 1), (1, 2, 2), (2, 1, 3), (3, 1, 4);
SELECT order_id, (SELECT sum(CASE WHEN 'flat' = 'flat' THEN o.flat_fee ELSE i.fee END) FROM items i WHERE i.order_id = o.order_id) FROM orders o;
SELECT order_id FROM orders o WHERE (SELECT sum(o.flat_fee ORDER BY i.fee) FROM items i WHERE i.order_id = o.order_id) = 20;
SELECT order_id, s.* FROM orders o, LATERAL (SELECT count(*) FILTER (WHERE o.flat_fee > 10 AND (true OR i.fee > 1)) AS n,
  max(coalesce(o.flat_fee, 0, i.fee)), array_agg(DISTINCT coalesce(o.flat_fee, 0, i.fee)) FROM items i WHERE i.order_id = o.order_id) s;
SELECT order_id, (SELECT sum((SELECT a FROM (SELECT o.flat_fee AS a, i.fee AS b) s)) FROM items i) FROM orders o;
UPDATE orders o SET total = (SELECT sum(coalesce(o.flat_fee, 0, other.flat_fee)) FROM orders other) RETURNING *;
