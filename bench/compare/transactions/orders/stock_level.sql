\set warehouse random(0, 47)
\set district random(0, 9)
BEGIN;
SELECT next_order_id FROM districts WHERE warehouse_id = :warehouse AND district_id = :district \gset
SELECT count(DISTINCT item_id) FROM order_lines JOIN inventory USING (warehouse_id, item_id) WHERE warehouse_id = :warehouse AND district_id = :district AND order_id >= :next_order_id::int - 20 AND inventory.quantity < 20;
COMMIT;
