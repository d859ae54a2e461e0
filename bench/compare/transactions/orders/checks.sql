SELECT warehouse_id FROM warehouses JOIN districts USING (warehouse_id) GROUP BY warehouse_id, warehouses.paid_cents HAVING warehouses.paid_cents <> sum(districts.paid_cents);
SELECT 'payments' WHERE (SELECT sum(paid_cents) FROM warehouses) IS DISTINCT FROM (SELECT sum(cents) FROM payments);
SELECT warehouse_id, district_id FROM districts LEFT JOIN orders USING (warehouse_id, district_id) GROUP BY warehouse_id, district_id, next_order_id HAVING count(order_id) <> next_order_id - 1 OR max(order_id) <> next_order_id - 1;
SELECT warehouse_id, district_id FROM open_orders GROUP BY 1, 2 HAVING max(order_id) - min(order_id) + 1 <> count(*);
SELECT 'open orders' WHERE (SELECT count(*) FROM open_orders) <> (SELECT count(*) FROM orders WHERE NOT is_delivered);
SELECT 'lines' WHERE (SELECT sum(line_count) FROM orders) IS DISTINCT FROM (SELECT count(*) FROM order_lines);
SELECT 'inventory' WHERE (SELECT sum(sold_count) FROM inventory) IS DISTINCT FROM (SELECT sum(quantity) FROM order_lines);
SELECT 'debts' WHERE (SELECT sum(owed_cents) FROM buyers) + (SELECT sum(cents) FROM payments) IS DISTINCT FROM (SELECT sum(cents) FROM order_lines JOIN orders USING (warehouse_id, district_id, order_id) WHERE is_delivered);
DROP TABLE warehouses, districts, buyers, payments, orders, open_orders, order_lines, inventory, catalog_items
