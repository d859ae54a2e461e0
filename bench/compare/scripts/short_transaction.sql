\set parcel_id random(1, :parcel_count)
BEGIN;
SELECT customer_id FROM parcels WHERE parcel_id = :parcel_id FOR UPDATE;
UPDATE parcels SET customer_id = customer_id + 1 WHERE parcel_id = :parcel_id;
COMMIT;
