UPDATE parcels SET customer_id = customer_id + 1 WHERE parcel_id = 1;
