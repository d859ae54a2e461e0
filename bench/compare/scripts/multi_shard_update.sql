\set first random(1, :parcel_count)
\set second random(1, :parcel_count)
\set third random(1, :parcel_count)
UPDATE parcels SET customer_id = customer_id + 1 WHERE parcel_id IN (:first, :second, :third);
