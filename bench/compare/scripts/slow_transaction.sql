\set parcel_id random(1, :parcel_count)
BEGIN;
UPDATE parcels SET customer_id = customer_id WHERE parcel_id = :parcel_id;
\sleep 200 ms
COMMIT;
