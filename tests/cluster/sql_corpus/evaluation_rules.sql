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

-- min and max of moving frames of many pages
CREATE TABLE readings (sensor_id int, minute int, value int, label text, price numeric, code char(4));
INSERT INTO readings SELECT 1, n, nullif(n * 153 % 1007, 5), repeat(md5(n::text), 3), round(n * 153 % 97, n % 3), n * 7 % 1000
  FROM generate_series(1, 1500) n;
SELECT minute, max(value) OVER w, min(value) OVER w, max(price) OVER w, min(price) OVER w, max(code) OVER w,
  max(value) FILTER (WHERE minute % 3 = 0) OVER w FROM readings WINDOW w AS (ORDER BY minute ROWS 700 PRECEDING);
SELECT minute, max(label) OVER w, min(label) OVER w, max(ARRAY[value]) OVER w FROM readings
  WINDOW w AS (ORDER BY minute RANGE BETWEEN 5 FOLLOWING AND 200 FOLLOWING);
SELECT minute, max(value) OVER (ORDER BY minute / 3 GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
  min(value) OVER (PARTITION BY minute % 5 ORDER BY minute ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING),
  min(price) OVER (ORDER BY minute ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW),
  max(price) OVER (ORDER BY minute) FROM readings;
SELECT max(price ORDER BY minute), min(price ORDER BY minute DESC), min(DISTINCT value ORDER BY value) FROM readings;
SELECT id, max(code) OVER w, min(span) OVER w, max(weight) OVER w FROM (VALUES (1, 'a'::bpchar, interval '1 day', '0'::float8),
  (2, 'a ', '24 hours', '-0'), (3, NULL, NULL, 'NaN')) v (id, code, span, weight) WINDOW w AS (ORDER BY id);

-- large frame offsets take no time
CREATE TABLE readings (sensor_id int, minute int, value int);
INSERT INTO readings SELECT n % 2, n, n % 7 FROM generate_series(1, 12) n;
SELECT minute, sum(value) OVER w, first_value(value) OVER w, rank() OVER w, lag(value) OVER w FROM readings
  WINDOW w AS (PARTITION BY sensor_id ORDER BY minute DESC ROWS BETWEEN 1 FOLLOWING AND 1000000000000 FOLLOWING);
SELECT minute, sum(minute) OVER (ORDER BY value GROUPS BETWEEN 0 FOLLOWING AND 2147483647000 FOLLOWING EXCLUDE TIES),
  max(minute) OVER (ORDER BY minute ROWS BETWEEN 0 FOLLOWING AND 2147483647000 FOLLOWING EXCLUDE CURRENT ROW),
  count(*) OVER (ORDER BY value GROUPS BETWEEN 1000000000000 FOLLOWING AND UNBOUNDED FOLLOWING),
  count(*) OVER (ORDER BY minute ROWS BETWEEN 1000000000000 FOLLOWING AND 2000000000000 FOLLOWING),
  count(*) OVER (ORDER BY minute ROWS BETWEEN 1000000000000 FOLLOWING AND 1 FOLLOWING),
  count(*) OVER (ORDER BY minute ROWS BETWEEN 2000000000000 PRECEDING AND 1000000000000 PRECEDING),
  count(*) OVER (ORDER BY value GROUPS BETWEEN 1000000000000 PRECEDING AND 1000000000000 FOLLOWING) FROM readings;
SELECT count(*) OVER (ROWS BETWEEN 2 FOLLOWING AND 1000000000000 FOLLOWING) FROM readings;
SELECT count(*) OVER (ORDER BY value ROWS BETWEEN 1 FOLLOWING AND 1000000000000 FOLLOWING EXCLUDE TIES) FROM readings; -- refused
SELECT count(*) OVER (ORDER BY key DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
  FROM (VALUES (-9223372036854775808), (0)) v (key); -- refused

-- calls over one window see its peers in one order
CREATE TABLE invoices (customer_id int, invoice_id int, day date, amount int);
INSERT INTO invoices SELECT n % 2, n, date '2027-01-01' + n % 3, n * 153 % 1007 FROM generate_series(1, 600) n;
WITH x AS (SELECT invoice_id, lag(invoice_id) OVER w AS previous_id, rank() OVER (ORDER BY amount), lead(invoice_id) OVER w AS next_id
  FROM invoices WINDOW w AS (PARTITION BY customer_id ORDER BY day))
  SELECT count(a.rank) FROM x a JOIN x b ON b.invoice_id = a.next_id WHERE b.previous_id IS DISTINCT FROM a.invoice_id;
SELECT count(rank) FROM (SELECT invoice_id, row_number() OVER w AS position, rank() OVER (ORDER BY amount),
  first_value(invoice_id) OVER (w RANGE '1 day' PRECEDING) AS first_id FROM invoices WINDOW w AS (ORDER BY day)) x
  WHERE position = 1 AND first_id <> invoice_id;
SELECT count(rank), count(DISTINCT paid + coalesce(remaining, 0)) FROM (SELECT sum(amount) OVER (w ROWS UNBOUNDED PRECEDING) AS paid,
  rank() OVER (ORDER BY amount), sum(amount) OVER (w ROWS BETWEEN 1 FOLLOWING AND 100000 FOLLOWING) AS remaining
  FROM invoices WINDOW w AS (ORDER BY day)) x;
SELECT count(*) FROM (SELECT invoice_id, row_number() OVER w AS position, first_value(invoice_id) OVER w AS first_id FROM invoices
  WINDOW w AS (ORDER BY random())) x WHERE (position = 1) <> (first_id = invoice_id);
SELECT bool_and(value >= previous) FROM (SELECT value, lag(value) OVER (ORDER BY position) AS previous
  FROM (SELECT random() AS value, row_number() OVER (ORDER BY random()) AS position FROM invoices) x) y;

-- a window call evaluates its arguments only on the rows that it returns
CREATE TABLE parcels (parcel_id int PRIMARY KEY, fee int, weight int, reading text);
INSERT INTO parcels VALUES (1, 30, 3, '17'), (2, NULL, 2, '21'), (3, 5, 0, 'n/a');
SELECT parcel_id, first_value(fee / weight) OVER w, nth_value(10 / weight, 2) OVER w FROM parcels WINDOW w AS (ORDER BY weight DESC);
SELECT parcel_id, lag(reading::int) OVER w, lag(fee, 1, fee / weight) OVER w, lead(1 / (fee - 30), 1, -parcel_id) OVER w,
  lag(coalesce(fee, 7), 2) OVER w, lag(upper(reading), parcel_id - 1, reading || '!') OVER w FROM parcels WINDOW w AS (ORDER BY parcel_id);
SELECT parcel_id, lag(fee / weight + (SELECT count(*) FROM parcels)) OVER (ORDER BY parcel_id) FROM parcels;
SELECT parcel_id, lag((SELECT fee + weight FROM generate_series(1, 1))) OVER (ORDER BY parcel_id) FROM parcels;
SELECT parcel_id, lead(fee / weight) OVER (ORDER BY parcel_id) FROM parcels; -- fails

-- a volatile condition is tested for each row
CREATE TABLE routes (route_id int PRIMARY KEY);
CREATE TABLE stops (route_id int, stop_id int, zone int, PRIMARY KEY (route_id, stop_id));
CREATE TABLE zones (zone int);
CREATE INDEX ON stops (zone);
INSERT INTO routes VALUES (1);
INSERT INTO zones VALUES (1);
INSERT INTO stops SELECT 1, n, 1 FROM generate_series(1, 1000) n;
SELECT count(*) BETWEEN 300 AND 700 FROM routes LEFT JOIN stops USING (route_id) WHERE random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM routes JOIN stops USING (route_id) WHERE route_id = 1 AND random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM routes a, routes b, stops s WHERE a.route_id = b.route_id AND random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM routes r JOIN (SELECT * FROM stops WHERE random() < 0.5) s USING (route_id);
SELECT count(*) BETWEEN 300 AND 700 FROM routes r, LATERAL (SELECT * FROM stops WHERE route_id = r.route_id AND random() < 0.5) s;
SELECT count(*) BETWEEN 300 AND 700 FROM routes r LEFT JOIN stops s ON s.route_id = r.route_id AND random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM routes, generate_series(1, 1000) WHERE random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM stops WHERE zone = floor(random() * 2)::int;
SELECT count(*) BETWEEN 300 AND 700 FROM stops WHERE floor(random() * 2)::int > ANY (ARRAY[0, 5]);
SELECT count(*) BETWEEN 300 AND 700 FROM stops WHERE zone = ANY (string_to_array(floor(random() * 2)::text, ',')::int[]);
SELECT count(*) BETWEEN 300 AND 700 FROM stops WHERE floor(random() * 2)::int = ANY ('{0,5}');
SELECT count(*) FILTER (WHERE floor(random() * 2)::int <> ALL ('{0,5}')) BETWEEN 300 AND 700 FROM stops;
SELECT n, n + floor(random()) = ANY ('{1,NULL}'), n + floor(random()) <> ALL ('{}'),
  n + floor(random()) <> ALL ((SELECT NULL::float8[])::float8[]) FROM (VALUES (1), (3), (NULL)) a (n);
SELECT n, n + floor(random()) < ALL (elements), n + floor(random()) >= ANY (elements) FROM (VALUES (1), (3), (NULL)) a (n),
  (VALUES ('{}'::int[]), ('{2}'), ('{2,NULL}'), (NULL)) b (elements);
WITH RECURSIVE walk (depth, zone) AS (SELECT 0, 1 UNION ALL SELECT 1, s.zone FROM walk w JOIN stops s ON s.zone = w.zone
  WHERE depth = 0 AND random() < 0.5) SELECT count(*) BETWEEN 300 AND 700 FROM walk;
WITH changed AS (UPDATE stops s SET zone = s.zone + 1 FROM zones z WHERE z.zone = s.zone AND random() < 0.5 RETURNING 1)
  SELECT count(*) BETWEEN 300 AND 700 FROM changed;
WITH changed AS (UPDATE stops SET zone = zone + 1 WHERE random() < 0.5 RETURNING 1) SELECT count(*) BETWEEN 300 AND 700 FROM changed;
WITH removed AS (DELETE FROM stops WHERE random() < 0.5 RETURNING 1) SELECT count(*) BETWEEN 300 AND 700 FROM removed;

-- a volatile call runs as often as in PostgreSQL
CREATE TABLE parcels (parcel_id int PRIMARY KEY, hours float8);
INSERT INTO parcels SELECT n, 100 FROM generate_series(1, 2000) n;
SELECT count(DISTINCT tag) FROM parcels, unnest(ARRAY[gen_random_uuid(), gen_random_uuid()]) tag;
SELECT count(DISTINCT tag) FROM (SELECT unnest(ARRAY[gen_random_uuid(), gen_random_uuid()]) AS tag FROM parcels) s;
SELECT count(DISTINCT (SELECT (SELECT random()) FROM parcels other WHERE other.parcel_id = p.parcel_id)) FROM parcels p;
SELECT count(DISTINCT (SELECT (SELECT random()) + 0 * p.parcel_id)) FROM parcels p;
SELECT array_agg(gen_random_uuid()) = array_agg(gen_random_uuid()) FROM parcels;
SELECT bool_and(total >= previous) FROM (SELECT total, lag(total) OVER () AS previous
  FROM (SELECT sum(random()) AS total FROM parcels GROUP BY parcel_id % 50 ORDER BY sum(random())) s) pairs;
SELECT DISTINCT max(floor(random()) + parcel_id), max(floor(random()) + parcel_id) + 1 FROM parcels
  GROUP BY parcel_id % 3 ORDER BY max(floor(random()) + parcel_id) + 1; -- ordered
SELECT bool_and(total >= previous) FROM (SELECT total, lag(total) OVER () AS previous
  FROM (SELECT -sum(random()), sum(random()) AS total FROM parcels GROUP BY parcel_id % 50 ORDER BY sum(random())) s) pairs;
SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY hours * random()) BETWEEN 88 AND 99,
  percentile_disc(0.05) WITHIN GROUP (ORDER BY (hours * random())::int) BETWEEN 1 AND 12 FROM parcels;
SELECT array_agg(DISTINCT floor(random() * 3) ORDER BY floor(random() * 3)) FROM parcels;
SELECT (array_agg(floor(random() * 3) ORDER BY floor(random() * 3)))[1:50] FROM parcels;
SELECT sum(floor(random()) + 6 / (parcel_id - 1)) FILTER (WHERE parcel_id BETWEEN 2 AND 4) FROM parcels;
INSERT INTO parcels SELECT generate_series(1, 20) ON CONFLICT (parcel_id) DO UPDATE SET hours = (SELECT random());
SELECT count(DISTINCT hours) FROM parcels;
SELECT * FROM parcels a FULL JOIN parcels b ON a.parcel_id = b.parcel_id AND random() < 0.5; -- refused
SELECT unnest(ARRAY[random()]), generate_series(1, 2) FROM parcels; -- refused

-- a statement does not get the plan of one whose volatile expressions differed
SELECT bool_and(previous <= value) FROM (SELECT value, lag(value) OVER () AS previous
  FROM (SELECT floor(random() * 1000) AS value FROM generate_series(1, 100) ORDER BY floor(random() * 999)) sorted) pairs;
SELECT bool_and(previous <= value) FROM (SELECT value, lag(value) OVER () AS previous
  FROM (SELECT floor(random() * 1000) AS value FROM generate_series(1, 100) ORDER BY floor(random() * 1000)) sorted) pairs;
SELECT generate_series(1, 3) GROUP BY generate_series(1, 2);
SELECT generate_series(1, 3) GROUP BY generate_series(1, 3);

-- a subquery in LIMIT or in a catalog function is part of the statement
CREATE TABLE parcels (parcel_id int PRIMARY KEY, weight int);
CREATE TABLE slots (slot_id int PRIMARY KEY);
INSERT INTO parcels SELECT n, n % 7 FROM generate_series(1, 20) n;
INSERT INTO slots VALUES (1), (2);
WITH added AS (INSERT INTO slots VALUES (3), (4), (5)) SELECT generate_series(1, 9) LIMIT (SELECT count(*) FROM slots);
WITH statistics AS (SELECT count(*) AS total, max(weight) AS heaviest FROM parcels) SELECT parcel_id FROM parcels
  WHERE weight < (SELECT heaviest FROM statistics) ORDER BY 1 LIMIT (SELECT total / 10 FROM statistics) OFFSET (SELECT 1);
WITH statistics AS (SELECT 23::oid AS type_id, max(weight) AS heaviest FROM parcels)
  SELECT parcel_id, format_type((SELECT type_id FROM statistics), NULL) FROM parcels WHERE weight = (SELECT heaviest FROM statistics);
SELECT format_type((SELECT (weight + 22)::oid FROM parcels WHERE parcel_id = 1), NULL);
WITH removed AS (DELETE FROM parcels WHERE parcel_id > 17 RETURNING *)
  SELECT slot_id FROM slots ORDER BY 1 FETCH FIRST (SELECT min(weight) FROM removed) ROWS WITH TIES;
DELETE FROM parcels WHERE parcel_id IN (SELECT parcel_id FROM parcels ORDER BY 1 LIMIT (SELECT count(*) FROM slots)) RETURNING *;
SELECT CASE WHEN parcel_id < 0 THEN (SELECT 1 LIMIT (SELECT 1 / (count(*) - 5) FROM slots)) END FROM parcels;
SELECT * FROM parcels LIMIT (SELECT -count(*) FROM slots); -- fails

-- a subquery on one key runs on no other shard
CREATE TABLE stops (route_id int, stop_id int, PRIMARY KEY (route_id, stop_id));
INSERT INTO stops SELECT * FROM generate_series(1, 8) route_id, generate_series(1, 4) stop_id;
SELECT * FROM stops WHERE route_id = 1 AND stop_id > 8 / (SELECT count(*) FROM stops WHERE route_id = 1)
  UNION ALL SELECT * FROM stops WHERE route_id > 1;
SELECT * FROM stops a LEFT JOIN (SELECT * FROM stops WHERE route_id = 1
  AND stop_id > 8 / (SELECT count(*) FROM stops WHERE route_id = 1)) b USING (route_id, stop_id);

-- RETURNING gives inserted rows in the order of the input
CREATE TABLE marks (group_id int, code text, value int);
INSERT INTO marks VALUES (1, 'a', 1), (2, 'b', 2), (1, 'a', 1), (NULL, 'c', 3), (3, 'c', 3), (2, 'b', 2), (NULL, 'c', 3) RETURNING *; -- ordered
DELETE FROM marks;
CREATE UNIQUE INDEX ON marks (group_id, lower(code));
INSERT INTO marks SELECT n % 5, CASE WHEN n % 3 > 0 THEN 'c' || n END, n FROM generate_series(1, 30) n
  ON CONFLICT (group_id, lower(code)) DO UPDATE SET value = 0 RETURNING *; -- ordered
INSERT INTO marks SELECT n % 5, CASE WHEN n % 3 > 0 THEN 'C' || n END, n FROM generate_series(40, 20, -1) n
  ON CONFLICT (group_id, lower(code)) DO UPDATE SET value = -excluded.value, code = 'x' || excluded.code RETURNING *; -- ordered
INSERT INTO marks SELECT n % 5, CASE WHEN n % 3 > 0 THEN 'c' || n % 50 END, n FROM generate_series(1, 100) n
  ON CONFLICT DO NOTHING RETURNING *; -- ordered
DELETE FROM marks WHERE value > 30 OR value < 0;
CREATE UNIQUE INDEX ON marks (group_id, code);
INSERT INTO marks SELECT n % 5, 'c' || n, n FROM generate_series(30, 1, -1) n
  ON CONFLICT (group_id, code) DO UPDATE SET value = 0 WHERE excluded.value % 2 = 0 RETURNING *; -- ordered

-- RETURNING, a join of several windows, and ANY of a volatile value take no quadratic time
CREATE TABLE items (item_id int PRIMARY KEY, size int);
WITH added AS (INSERT INTO items SELECT n, n FROM generate_series(1, 2) n RETURNING *) TABLE added;
INSERT INTO items SELECT n, n FROM generate_series(40000, 3, -1) n RETURNING item_id; -- ordered
SELECT count(b.item_id), sum(a.rank) FROM (SELECT row_number() OVER (ORDER BY item_id) AS position, rank() OVER (ORDER BY size) FROM items) a
  LEFT JOIN (SELECT item_id, row_number() OVER (ORDER BY size) AS position FROM items) b ON b.position = a.position + 1;
SELECT count(*) FROM items WHERE size % 2 + floor(random())::int = ANY (ARRAY(SELECT generate_series(0, 200000)));

-- a function with side effects runs only for the rows that are read
CREATE TABLE jobs (job_id int PRIMARY KEY, state int);
INSERT INTO jobs SELECT generate_series(1, 10);
SELECT job_id FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE is_locked LIMIT 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT job_id FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE is_locked = true AND job_id > 3 LIMIT 2 OFFSET 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE job_id = 3;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j LIMIT 2;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE is_locked ORDER BY job_id + 0 DESC LIMIT 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) SELECT * FROM j WHERE job_id = 3;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) SELECT * FROM j WHERE is_locked LIMIT (SELECT count(*) / 5 FROM jobs);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT EXISTS (SELECT FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE is_locked);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT EXISTS (SELECT pg_try_advisory_lock(job_id) FROM jobs);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM (SELECT pg_try_advisory_lock(n), pg_try_advisory_lock(-n) AS other FROM generate_series(1, 9) n) j LIMIT 2;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT job_id FROM (SELECT job_id, pg_advisory_unlock(job_id) AS is_unlocked FROM jobs) j WHERE is_unlocked LIMIT 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT (SELECT pg_try_advisory_lock(5)) WHERE false;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT (SELECT pg_try_advisory_lock(5)) FROM jobs WHERE job_id > 10;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT job_id, (SELECT pg_try_advisory_lock(5)) FROM jobs WHERE job_id > 8;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM pg_try_advisory_lock(5) WHERE EXISTS (SELECT FROM jobs WHERE job_id > 10);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM jobs, pg_try_advisory_lock(5) WHERE false;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH gate AS MATERIALIZED (SELECT pg_try_advisory_lock(5) AS is_locked)
  UPDATE jobs SET state = (SELECT is_locked::int FROM gate) WHERE job_id = 1 RETURNING *;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM pg_try_advisory_lock(5) LIMIT 0;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM pg_try_advisory_lock(5) LIMIT 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
SELECT * FROM (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted) j WHERE NOT is_locked LIMIT 1; -- refused
SELECT true UNION ALL SELECT pg_try_advisory_lock(5) LIMIT 1; -- refused
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';

-- sorting by a column that was added to a table of only key columns
CREATE TABLE members (team_id int, user_id int, PRIMARY KEY (team_id, user_id));
INSERT INTO members VALUES (1, 1), (1, 2), (1, 3), (2, 1);
ALTER TABLE members ADD COLUMN rank int DEFAULT 5;
INSERT INTO members VALUES (1, 4, NULL), (1, 5, 2);
SELECT * FROM members WHERE team_id = 1 AND user_id IN (1, 4, 5) ORDER BY rank; -- ordered
SELECT * FROM members WHERE team_id = 1 AND (user_id = 1 OR user_id = 4) ORDER BY rank DESC; -- ordered
SELECT min(rank) FROM members WHERE team_id = 1 AND user_id = ANY ('{1,2,4}');
SELECT max(rank) FROM members WHERE team_id = 1 AND user_id IN (1, 2, 4);
SELECT user_id, rank() OVER (ORDER BY rank) FROM members WHERE team_id = 1 AND user_id IN (SELECT generate_series(1, 4));
SELECT rank FROM (SELECT rank, (SELECT 1) FROM members WHERE team_id = 1 AND user_id IN (1, 4)) s ORDER BY rank LIMIT 1;
SELECT m.rank FROM members a JOIN members m ON m.team_id = a.team_id AND m.user_id IN (a.user_id, 4)
  WHERE a.team_id = 1 AND a.user_id = 2 ORDER BY m.rank LIMIT 1;
SELECT * FROM (SELECT * FROM members WHERE team_id = 1 ORDER BY rank LIMIT 9) s WHERE user_id IN (1, 4);
SELECT * FROM members WHERE user_id IN (SELECT user_id FROM members WHERE team_id = 1 ORDER BY rank LIMIT 1);
SELECT * FROM members WHERE user_id IN (SELECT user_id FROM members WHERE team_id = 1 AND user_id IN (1, 4) ORDER BY rank LIMIT 1);
UPDATE members SET rank = (SELECT min(rank) FROM members WHERE team_id = 1 AND user_id IN (1, 2)) WHERE team_id = 1 RETURNING *;

-- a correlated WITH query is evaluated once for all its references
CREATE TABLE depots (depot_id int PRIMARY KEY, total int);
CREATE TABLE jobs (depot_id int, job_id int, priority int, name text, PRIMARY KEY (depot_id, job_id));
INSERT INTO depots VALUES (1, 0), (2, 0), (3, 0);
INSERT INTO jobs SELECT 1 + n % 2, n, n % 3, md5(n::text) FROM generate_series(1, 60) n;
SELECT depot_id, (WITH w AS (SELECT job_id FROM jobs j WHERE j.depot_id = d.depot_id ORDER BY random() LIMIT 5)
  SELECT count(*) FROM w a JOIN w b USING (job_id)) FROM depots d;
SELECT depot_id, s.* FROM depots d, LATERAL (WITH w AS (SELECT random() + d.total AS value)
  SELECT a.value = (SELECT value FROM w) FROM w a) s;
SELECT count(DISTINCT value) FROM depots d, LATERAL (WITH w AS (SELECT random() + d.total AS value) TABLE w UNION ALL TABLE w) s;
SELECT depot_id, s.* FROM depots d LEFT JOIN LATERAL (WITH w AS (SELECT * FROM jobs j WHERE j.depot_id = d.depot_id ORDER BY priority LIMIT 4),
  v AS (SELECT name FROM w LIMIT 2) SELECT count(*), (SELECT count(*) FROM (TABLE v EXCEPT SELECT name FROM w) e) AS missing
  FROM w JOIN v USING (name)) s ON true;
SELECT depot_id, ARRAY(WITH w AS (SELECT job_id, priority FROM jobs j WHERE j.depot_id = d.depot_id ORDER BY 1 LIMIT 6)
  SELECT job_id FROM w WHERE priority < (SELECT max(priority) FROM w) ORDER BY 1 DESC LIMIT 3) FROM depots d;
SELECT depot_id FROM depots d WHERE EXISTS (WITH w AS (SELECT FROM jobs j WHERE j.depot_id = d.depot_id LIMIT 2) SELECT FROM w a, w b);
UPDATE depots d SET total = (WITH w AS (SELECT name, row_number() OVER (ORDER BY priority) FROM jobs j WHERE j.depot_id = d.depot_id)
  SELECT count(*) FROM w a NATURAL JOIN w b) RETURNING *;

-- a window call evaluates a subquery only on the rows that it returns
CREATE TABLE parcels (parcel_id int PRIMARY KEY, weight int);
CREATE TABLE fees (parcel_id int, fee int);
INSERT INTO parcels VALUES (1, 2), (2, 1), (3, 0);
INSERT INTO fees VALUES (1, 6), (2, 8), (3, 10), (3, 12);
SELECT lag((SELECT 6 / n)) OVER (ORDER BY n DESC) FROM generate_series(0, 2) n;
SELECT parcel_id, lag((SELECT fee / weight FROM fees f WHERE f.parcel_id = p.parcel_id)) OVER w,
  first_value((SELECT fee FROM fees f WHERE f.parcel_id = p.parcel_id) BETWEEN 1 AND weight * 3) OVER w FROM parcels p WINDOW w AS (ORDER BY parcel_id);
SELECT parcel_id, lead((SELECT 2 / max(weight + 0 * fee) FROM fees GROUP BY weight), 1, -1) OVER (ORDER BY parcel_id DESC) FROM parcels;
SELECT weight, nth_value(weight IN (WITH w AS (SELECT fee - 7 + 0 / weight FROM fees) TABLE w UNION TABLE w), 2) OVER (ORDER BY weight DESC)
  FROM parcels GROUP BY weight;
SELECT last_value((SELECT fee FROM fees f WHERE f.parcel_id = p.parcel_id)) OVER (ORDER BY parcel_id) FROM parcels p; -- fails

-- RETURNING keeps the order of the input if DO UPDATE skips rows
CREATE TABLE marks (group_id numeric, code text, value int);
CREATE UNIQUE INDEX ON marks (group_id, lower(code));
INSERT INTO marks VALUES (1, 'a', 0);
INSERT INTO marks VALUES (1.0, 'A'), (2, 'b'), (1.00, 'c') ON CONFLICT (group_id, lower(code)) DO UPDATE SET code = 'x' WHERE false RETURNING *; -- ordered
INSERT INTO marks SELECT nullif(n % 7, 0), 'c' || n, n FROM generate_series(1, 200, 2) n;
INSERT INTO marks SELECT nullif(n % 7, 0), 'C' || n, n FROM generate_series(200, 1, -1) n
  ON CONFLICT (group_id, lower(code)) DO UPDATE SET code = 'x' || excluded.code WHERE nullif(marks.value % 3, 2) = 0 RETURNING *; -- ordered
CREATE UNIQUE INDEX ON marks (group_id, code);
INSERT INTO marks SELECT 1 + n % 6, 'xC' || n, n FROM generate_series(300, 1, -1) n
  ON CONFLICT (group_id, code) DO UPDATE SET code = 'y' || excluded.code WHERE excluded.value % 2 = 0 RETURNING value; -- ordered

-- a function with side effects in a subquery of a write or in a shared WITH query runs only if it is read
CREATE TABLE jobs (job_id int PRIMARY KEY, state int);
INSERT INTO jobs SELECT generate_series(1, 10);
UPDATE jobs SET state = (SELECT pg_try_advisory_lock(5)::int) WHERE job_id > 10;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
UPDATE jobs SET state = (SELECT pg_try_advisory_lock(5)::int) + (SELECT pg_try_advisory_lock(6)::int) WHERE job_id > 8 RETURNING *;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH gate AS (SELECT pg_try_advisory_lock(5) AS is_locked) UPDATE jobs SET state = (SELECT is_locked::int FROM gate) WHERE job_id = 11;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH gate AS (SELECT pg_try_advisory_lock(5) AS is_locked) UPDATE jobs SET state = (SELECT is_locked::int FROM gate)
  WHERE (SELECT is_locked FROM gate) RETURNING *;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH gate AS (SELECT pg_try_advisory_lock(5) AS is_locked) SELECT (TABLE gate), (TABLE gate) FROM jobs WHERE job_id > 10;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH gate AS (SELECT pg_try_advisory_lock(5) AS is_locked) SELECT (TABLE gate), (TABLE gate) FROM jobs WHERE job_id = 1;
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted)
  SELECT (SELECT job_id FROM j LIMIT 1), ARRAY(SELECT job_id FROM j LIMIT 2 OFFSET 1), EXISTS (SELECT FROM j);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted)
  SELECT (SELECT job_id FROM j LIMIT 1), (SELECT count(*) FROM j);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted)
  SELECT (SELECT job_id FROM j LIMIT 1), (SELECT count(*) FROM j WHERE false);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted)
  SELECT job_id FROM j LIMIT (SELECT count(*) / 5 FROM j);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted),
  k AS (TABLE j LIMIT 4) SELECT (SELECT job_id FROM j LIMIT 1), ARRAY(SELECT job_id FROM k LIMIT 2), (SELECT count(*) FROM k);
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';
WITH j AS (SELECT job_id, pg_try_advisory_lock(job_id) AS is_locked FROM (SELECT * FROM jobs ORDER BY 1) sorted)
  SELECT (SELECT job_id FROM j LIMIT 1), (SELECT job_id FROM j WHERE job_id > 3 LIMIT 1); -- refused
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';

-- a subquery of a system relation shows the calls before it
SELECT set_config('lock_timeout', '7s', false), (SELECT setting FROM pg_settings WHERE name = 'lock_timeout');
SELECT (SELECT setting FROM pg_settings WHERE name = 'lock_timeout'), set_config('lock_timeout', '8s', false);
SELECT setting, set_config(name, '9s', false) FROM pg_settings WHERE name = 'lock_timeout';
SELECT set_config('statement_timeout', (SELECT setting FROM pg_settings WHERE name = 'lock_timeout') || '0', false);
SELECT set_config('lock_timeout', '1s', false), (SELECT setting FROM pg_settings WHERE name = 'lock_timeout'),
  set_config('lock_timeout', '2s', false); -- refused
SELECT * FROM set_config('lock_timeout', '1s', false), pg_settings; -- refused
SELECT set_config('lock_timeout', n::text, false), (SELECT setting FROM pg_settings WHERE name = 'lock_timeout')
  FROM generate_series(1, 2) n; -- refused
SELECT pg_try_advisory_lock(5), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory');
SELECT count(*), pg_advisory_unlock_all() FROM pg_locks WHERE locktype = 'advisory';

-- a cursor reads its tables when it is declared, and makes its calls when it is fetched
CREATE TABLE jobs (job_id int PRIMARY KEY, at timestamptz);
CREATE SEQUENCE counter;
INSERT INTO jobs SELECT generate_series(1, 10), '2027-01-01 20:00Z';
BEGIN;
DECLARE locks CURSOR FOR SELECT job_id, pg_try_advisory_xact_lock(job_id), nextval('counter') + 1 FROM jobs ORDER BY 1;
DECLARE total CURSOR FOR SELECT count(*) FROM (SELECT pg_try_advisory_xact_lock(-job_id) AS is_locked FROM jobs) j WHERE is_locked;
DECLARE failing CURSOR FOR SELECT 6 / (setval('counter', job_id) - 3) FROM jobs ORDER BY job_id;
DECLARE unused CURSOR FOR SELECT setval('counter', 100);
DELETE FROM jobs WHERE job_id < 4;
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
SELECT nextval('counter');
FETCH 2 FROM locks; -- ordered
MOVE 3 FROM locks;
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
SELECT nextval('counter');
FETCH total;
FETCH ALL FROM locks; -- ordered
FETCH locks;
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
FETCH 2 FROM failing; -- ordered
SAVEPOINT attempt;
FETCH failing; -- fails
ROLLBACK TO attempt;
FETCH failing; -- fails
ROLLBACK;
BEGIN;
DECLARE many CURSOR FOR SELECT nextval('counter'), n, repeat('x', 100) FROM generate_series(1, 120000) n;
MOVE 110000 FROM many;
FETCH 2 FROM many; -- ordered
DECLARE plain CURSOR FOR SELECT job_id, at, current_user = session_user FROM jobs ORDER BY 1;
DECLARE days CURSOR FOR SELECT at::date FROM jobs;
SET LOCAL TimeZone = 'Asia/Tokyo';
FETCH plain;
FETCH days; -- refused
ROLLBACK;
BEGIN;
DECLARE gated CURSOR FOR SELECT * FROM pg_try_advisory_xact_lock(1), jobs; -- refused
ROLLBACK;
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT pg_try_advisory_lock(job_id) FROM jobs; -- refused
ROLLBACK;
DROP SEQUENCE counter;

-- a repeated subquery matches in GROUP BY, DISTINCT, ORDER BY and windows
CREATE TABLE owners (id int PRIMARY KEY, amount int);
CREATE TABLE pets (id int PRIMARY KEY, owner_id int, age int);
INSERT INTO owners SELECT n, n * 153 % 107 FROM generate_series(1, 60) n;
INSERT INTO pets SELECT n, n % 50, n % 4 FROM generate_series(1, 90) n;
SELECT (SELECT max(age) + 1 FROM pets WHERE owner_id = o.id), count(*) FROM owners o GROUP BY (SELECT max(age) + 1 FROM pets WHERE owner_id = o.id) ORDER BY 1;
SELECT (SELECT max(age) + 2 FROM pets WHERE owner_id = o.id), count(*) FROM owners o GROUP BY (SELECT max(age) + 2 FROM pets WHERE owner_id = o.id) ORDER BY 1;
SELECT (SELECT max(age) + 2 FROM pets WHERE owner_id = o.id), count(*) FROM owners o GROUP BY (SELECT max(age) + 3 FROM pets WHERE owner_id = o.id) ORDER BY 1; -- fails
SELECT NOT EXISTS (SELECT FROM pets WHERE owner_id = o.id), count(*) FROM owners o GROUP BY EXISTS (SELECT FROM pets WHERE owner_id = o.id)
  HAVING EXISTS (SELECT FROM pets WHERE owner_id = o.id);
SELECT id IN (SELECT owner_id FROM pets), count(*) FROM owners GROUP BY id IN (SELECT owner_id FROM pets) ORDER BY 1;
SELECT DISTINCT id, (SELECT max(age) FROM pets WHERE owner_id = o.id) FROM owners o ORDER BY (SELECT max(age) FROM pets WHERE owner_id = o.id), id;
SELECT DISTINCT id % (SELECT max(age) FROM pets) FROM owners ORDER BY id % (SELECT max(age) FROM pets);
SELECT DISTINCT ON ((SELECT max(age) FROM pets WHERE owner_id = o.id)) id FROM owners o ORDER BY (SELECT max(age) FROM pets WHERE owner_id = o.id), id;
WITH x AS (SELECT id, lag(id) OVER w AS previous_id, rank() OVER (ORDER BY amount), lead(id) OVER w AS next_id
  FROM owners o WINDOW w AS (ORDER BY (SELECT max(age) FROM pets WHERE owner_id = o.id)))
  SELECT count(a.rank) FROM x a JOIN x b ON b.id = a.next_id WHERE b.previous_id IS DISTINCT FROM a.id;

-- a cursor obeys later changes of its transaction, and keeps its tables in use
CREATE TABLE jobs (id int PRIMARY KEY);
CREATE SEQUENCE job_numbers;
INSERT INTO jobs VALUES (1), (2);
BEGIN;
DECLARE pending CURSOR FOR SELECT nextval('job_numbers') FROM jobs;
SET TRANSACTION READ ONLY;
FETCH 1 pending; -- fails
ROLLBACK;
BEGIN;
DECLARE pending CURSOR FOR SELECT id FROM jobs;
SAVEPOINT opened;
TRUNCATE jobs; -- fails
ROLLBACK TO opened;
CLOSE pending;
ALTER TABLE jobs ADD note text;
ROLLBACK;
DROP SEQUENCE job_numbers;

-- DO NOTHING computes no index expression for a row that it skips
CREATE TABLE codes (id int PRIMARY KEY, code text, label text, UNIQUE (id, label));
INSERT INTO codes VALUES (1, '1');
CREATE INDEX ON codes ((code::int));
INSERT INTO codes VALUES (1, 'x'), (2, '2') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO codes VALUES (3, 'x') ON CONFLICT DO NOTHING; -- fails
SELECT id FROM codes WHERE code::int = 2;

-- only serial columns inherit UNLOGGED, and no permanent table references such a table
CREATE UNLOGGED TABLE drafts (id serial PRIMARY KEY);
CREATE SEQUENCE drafts_numbers OWNED BY drafts.id;
SELECT relname, relpersistence FROM pg_class WHERE relname LIKE 'drafts%';
CREATE TABLE IF NOT EXISTS notes (id int REFERENCES drafts); -- fails
DROP TABLE drafts;

-- DO NOTHING skips a row that conflicts in any unique index before it computes a later expression
CREATE TABLE codes (id int, a int, b int, label text, code text, UNIQUE (id, a), UNIQUE (id, b));
INSERT INTO codes VALUES (1, 1, 1, 'a', '1');
CREATE UNIQUE INDEX ON codes (a, id);
CREATE UNIQUE INDEX ON codes (id, (b));
CREATE UNIQUE INDEX ON codes (id, b) WHERE a > 0;
CREATE UNIQUE INDEX ON codes (id, lower(label)) WHERE b > 0;
CREATE UNIQUE INDEX ON codes (id, (code::int));
CREATE INDEX ON codes ((code::int));
INSERT INTO codes VALUES (1, 1, 2, 'b', 'x'), (1, 2, 1, 'b', 'x'), (1, 2, 2, 'A', 'x'), (1, 2, 2, 'b', '2') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO codes VALUES (1, 3, -3, 'A', 'x') ON CONFLICT DO NOTHING; -- fails
INSERT INTO codes VALUES (1, 3, 3, 'c', '02') ON CONFLICT DO NOTHING;
DELETE FROM codes WHERE code::int = 2 RETURNING *;
CREATE UNIQUE INDEX ON codes (id, id);
INSERT INTO codes VALUES (1, 4, 4, 'd', '4'), (2, 1, 1, 'a', '1') ON CONFLICT DO NOTHING RETURNING *;
DELETE FROM codes WHERE a = 1 RETURNING *;

-- nextval draws values only for the rows that are read
CREATE TABLE jobs (job_id int PRIMARY KEY, state bigint);
CREATE TABLE tags (name text, tag_id serial);
CREATE SEQUENCE numbers;
INSERT INTO jobs SELECT generate_series(1, 10);
SELECT * FROM (SELECT job_id, nextval('numbers') FROM jobs) j WHERE job_id = 5;
SELECT * FROM (SELECT job_id, nextval('numbers') FROM jobs ORDER BY 1) j LIMIT 2;
SELECT * FROM (SELECT job_id, nextval('numbers') FROM jobs ORDER BY 1 LIMIT 3) j WHERE job_id > 1;
SELECT * FROM (SELECT job_id, nextval('numbers') FROM (TABLE jobs ORDER BY 1 LIMIT 3) first) j WHERE job_id > 2;
SELECT * FROM (SELECT nextval('numbers'), row_number() OVER (ORDER BY job_id) AS n FROM jobs) j WHERE n > 8;
SELECT * FROM (SELECT job_id, nextval('numbers'), count(*) OVER (PARTITION BY job_id) FROM jobs) j WHERE job_id = 5;
SELECT (SELECT nextval('numbers')) FROM jobs WHERE job_id > 10;
SELECT * FROM (SELECT nextval('numbers') FROM jobs) j WHERE false;
UPDATE jobs SET state = (SELECT nextval('numbers')) WHERE job_id > 10;
UPDATE jobs SET state = (SELECT nextval('numbers')) WHERE job_id > 8 RETURNING *;
WITH j AS (SELECT job_id, nextval('numbers') FROM (SELECT * FROM jobs ORDER BY 1) sorted) SELECT * FROM j WHERE job_id = 5;
SELECT nextval('numbers');
SELECT * FROM (SELECT nextval('numbers') AS n FROM jobs) j WHERE n % 2 = 0 LIMIT 1; -- refused
WITH added AS (INSERT INTO tags SELECT n::text FROM generate_series(1, 1) n RETURNING tag_id)
  SELECT tag_id FROM tags UNION ALL SELECT tag_id FROM added LIMIT 1;
DECLARE held CURSOR WITH HOLD FOR SELECT nextval('numbers') FROM jobs;
FETCH held;
BEGIN;
DECLARE limited CURSOR FOR SELECT job_id, nextval('numbers') FROM jobs ORDER BY 1 LIMIT 5;
FETCH 2 FROM limited;
SELECT nextval('numbers');
DECLARE whole CURSOR FOR SELECT job_id, nextval('numbers') FROM jobs ORDER BY 1 LIMIT 5 OFFSET 1;
SELECT nextval('numbers');
FETCH ALL FROM whole;
DECLARE sorted CURSOR FOR SELECT job_id, nextval('numbers') FROM jobs ORDER BY 1 LIMIT 5 OFFSET 1;
DECLARE unsorted CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 9) LIMIT 5 OFFSET 1;
SAVEPOINT attempt;
FETCH sorted; -- refused
ROLLBACK TO attempt;
FETCH unsorted; -- refused
ROLLBACK TO attempt;
DECLARE holdable CURSOR WITH HOLD FOR SELECT nextval('numbers') FROM jobs; -- refused
ROLLBACK;
DROP SEQUENCE numbers;

-- a statement that changes or locks no row awaits no advisory lock
CREATE TABLE jobs (job_id int PRIMARY KEY, note text);
UPDATE jobs SET note = (SELECT pg_advisory_xact_lock(1)::text); -- refused
SELECT (SELECT pg_advisory_xact_lock(1)) FROM jobs FOR UPDATE; -- refused
BEGIN;
SELECT (SELECT pg_advisory_xact_lock(1)) FROM jobs;
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid();
ROLLBACK;

-- the comparison of a row with a subquery matches in GROUP BY
CREATE TABLE pairs (a int, b int);
INSERT INTO pairs VALUES (1, 2), (1, 3), (2, 2);
SELECT (a, b) = (SELECT 1, 2), count(*) FROM pairs GROUP BY (a, b) = (SELECT 1, 2);
SELECT (a, b) = (SELECT 1, 3), count(*) FROM pairs GROUP BY (a, b) = (SELECT 1, 2); -- fails
SELECT DISTINCT (a, b) < (SELECT max(a), min(b) FROM pairs) FROM pairs ORDER BY (a, b) < (SELECT max(a), min(b) FROM pairs); -- ordered

-- nextval_beside_a_set_returning_call
CREATE SEQUENCE numbers
CREATE TABLE items (id int PRIMARY KEY, size int)
CREATE TABLE copies (id bigint, position int)
INSERT INTO items VALUES (1, 2), (2, 0), (3, 3)
SELECT nextval('numbers'), generate_series(1, 2)
SELECT nextval('numbers'), generate_series(1, 2) FROM items
SELECT nextval('numbers'), id, generate_series(1, size) FROM items ORDER BY id -- ordered
SELECT nextval('numbers'), unnest(ARRAY['a', NULL]), generate_series(1, 3), nextval('numbers') + 1 FROM items
SELECT nextval('numbers'), generate_series(1, generate_series(1, 2)) FROM items
SELECT nextval('numbers'), generate_series(1, 2) + 1 FROM items
SELECT nextval('numbers'), generate_series(1, 2) FROM items ORDER BY 2
SELECT nextval('numbers'), generate_series(1, 2) FROM items ORDER BY 2, 1 -- ordered
SELECT DISTINCT nextval('numbers'), generate_series(1, 2) FROM items
SELECT nextval('numbers'), generate_series(1, count(*)) FROM items
SELECT * FROM (SELECT nextval('numbers'), generate_series(1, 2) n FROM items) s WHERE n = 2
SELECT * FROM (SELECT nextval('numbers'), generate_series(1, 2) + 1 n FROM items) s WHERE n = 2
SELECT * FROM (SELECT nextval('numbers'), generate_series(1, 2), id FROM items) s WHERE id = 3
INSERT INTO copies SELECT nextval('numbers'), generate_series(1, 2) FROM items RETURNING *
SELECT nextval('numbers'), generate_series(1, 2) FROM items LIMIT 3 -- refused
SELECT nextval('numbers'), generate_series(1, 2) FROM items ORDER BY 1 -- refused
SELECT currval('numbers')
DROP SEQUENCE numbers

-- duplicate_precedes_the_expression_of_a_later_index
CREATE TABLE items (id int PRIMARY KEY, size int)
CREATE TABLE parts (id int NOT NULL, code numeric, size int, UNIQUE (id, code))
CREATE INDEX ON items ((10 / size))
CREATE INDEX ON parts ((10 / size))
INSERT INTO items VALUES (1, 1)
INSERT INTO parts VALUES (1, 1, 1), (1, 2, 1), (1, NULL, 1), (1, NULL, 1)
INSERT INTO items VALUES (1, 0) -- fails
INSERT INTO items VALUES (2, 0) -- fails
INSERT INTO items VALUES (1, 0) ON CONFLICT DO NOTHING
INSERT INTO items VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET size = 2
UPDATE parts SET code = 1.0, size = 0 WHERE code = 2 -- fails
UPDATE parts SET code = 2.0, size = 0 WHERE code = 2 -- fails
UPDATE parts SET code = code * 1.0
