\set warehouse random(0, 47)
\set district random(0, 9)
BEGIN;
SELECT coalesce(min(order_id), 0) AS order_id FROM (SELECT order_id FROM open_orders WHERE warehouse_id = :warehouse AND district_id = :district ORDER BY order_id LIMIT 1 FOR UPDATE) AS oldest \gset
\if :order_id > 0
DELETE FROM open_orders WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :order_id;
UPDATE orders SET is_delivered = true WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :order_id RETURNING buyer_id \gset
SELECT sum(cents) AS cents FROM order_lines WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :order_id \gset
UPDATE buyers SET owed_cents = owed_cents + :cents WHERE warehouse_id = :warehouse AND district_id = :district AND buyer_id = :buyer_id;
\endif
COMMIT;
