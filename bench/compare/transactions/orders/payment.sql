\set warehouse random(0, 47)
\set district random(0, 9)
\set buyer random_exponential(0, 299, 3)
\set buyer_warehouse CASE WHEN random(1, 100) <= 15 THEN random(0, 47) ELSE :warehouse END
\set cents random(100, 500000)
BEGIN;
UPDATE warehouses SET paid_cents = paid_cents + :cents WHERE warehouse_id = :warehouse;
UPDATE districts SET paid_cents = paid_cents + :cents WHERE warehouse_id = :warehouse AND district_id = :district;
UPDATE buyers SET owed_cents = owed_cents - :cents WHERE warehouse_id = :buyer_warehouse AND district_id = :district AND buyer_id = :buyer RETURNING name, owed_cents;
INSERT INTO payments VALUES (:warehouse, :district, :buyer, :cents);
COMMIT;
