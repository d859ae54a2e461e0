\set parcel_id random(1, :parcel_count)
\set first random(1000, 9000000000000000000)
\set second :first + 1
\set third :first + 2
INSERT INTO parcel_events (parcel_id, event_id, depot_id, kind) VALUES (:parcel_id, :first, 1, 'scanned'), (:parcel_id, :second, 2, 'scanned'), (:parcel_id, :third, 3, 'scanned');
