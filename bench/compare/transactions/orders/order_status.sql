\set warehouse random(0, 47)
\set district random(0, 9)
\set buyer random_exponential(0, 299, 3)
BEGIN;
SELECT name, owed_cents FROM buyers WHERE warehouse_id = :warehouse AND district_id = :district AND buyer_id = :buyer;
SELECT coalesce(max(order_id), 0) AS order_id FROM orders WHERE warehouse_id = :warehouse AND district_id = :district AND buyer_id = :buyer \gset
SELECT item_id, quantity, cents FROM order_lines WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :order_id;
COMMIT;
