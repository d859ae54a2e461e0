\set warehouse random(0, 47)
\set district random(0, 9)
\set buyer random_exponential(0, 299, 3)
-- One order in ten takes its last line from another warehouse.
\set supplier CASE WHEN random(0, 9) = 0 THEN random(0, 47) ELSE :warehouse END
BEGIN;
SELECT tax_percent FROM warehouses WHERE warehouse_id = :warehouse;
UPDATE districts SET next_order_id = next_order_id + 1 WHERE warehouse_id = :warehouse AND district_id = :district RETURNING next_order_id - 1 AS order_id \gset
SELECT name FROM buyers WHERE warehouse_id = :warehouse AND district_id = :district AND buyer_id = :buyer;
INSERT INTO orders VALUES (:warehouse, :district, :order_id, :buyer, 8);
INSERT INTO open_orders VALUES (:warehouse, :district, :order_id);
\set item 0 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 1, :item, 5, :price_cents::int * 5);
\set item 625 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 2, :item, 5, :price_cents::int * 5);
\set item 1250 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 3, :item, 5, :price_cents::int * 5);
\set item 1875 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 4, :item, 5, :price_cents::int * 5);
\set item 2500 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 5, :item, 5, :price_cents::int * 5);
\set item 3125 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 6, :item, 5, :price_cents::int * 5);
\set item 3750 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :warehouse AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 7, :item, 5, :price_cents::int * 5);
\set item 4375 + random_exponential(0, 624, 3)
SELECT price_cents FROM catalog_items WHERE item_id = :item \gset
UPDATE inventory SET quantity = CASE WHEN quantity < 15 THEN quantity + 86 ELSE quantity - 5 END, sold_count = sold_count + 5 WHERE warehouse_id = :supplier AND item_id = :item;
INSERT INTO order_lines VALUES (:warehouse, :district, :order_id, 8, :item, 5, :price_cents::int * 5);
COMMIT;
