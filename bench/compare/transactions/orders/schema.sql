-- A small wholesaler after the outline of TPC-C, whose results these are not comparable with.
CREATE TABLE warehouses (warehouse_id int PRIMARY KEY, tax_percent int NOT NULL, paid_cents bigint NOT NULL);
CREATE TABLE districts (warehouse_id int, district_id int, next_order_id int NOT NULL, paid_cents bigint NOT NULL, PRIMARY KEY (warehouse_id, district_id));
CREATE TABLE buyers (warehouse_id int, district_id int, buyer_id int, name text NOT NULL, owed_cents bigint NOT NULL, PRIMARY KEY (warehouse_id, district_id, buyer_id));
CREATE TABLE payments (warehouse_id int NOT NULL, district_id int NOT NULL, buyer_id int NOT NULL, cents int NOT NULL, paid_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE orders (warehouse_id int, district_id int, order_id int, buyer_id int NOT NULL, line_count int NOT NULL, is_delivered bool NOT NULL DEFAULT false, PRIMARY KEY (warehouse_id, district_id, order_id));
CREATE TABLE open_orders (warehouse_id int, district_id int, order_id int, PRIMARY KEY (warehouse_id, district_id, order_id));
CREATE TABLE order_lines (warehouse_id int, district_id int, order_id int, line_number int, item_id int NOT NULL, quantity int NOT NULL, cents int NOT NULL, PRIMARY KEY (warehouse_id, district_id, order_id, line_number));
CREATE TABLE inventory (warehouse_id int, item_id int, quantity int NOT NULL, sold_count bigint NOT NULL, PRIMARY KEY (warehouse_id, item_id));
CREATE TABLE catalog_items (item_id int PRIMARY KEY, price_cents int NOT NULL);
SELECT create_distributed_table('warehouses', 'warehouse_id', shard_count => :shard_count);
SELECT create_distributed_table('districts', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('buyers', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('payments', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('orders', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('open_orders', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('order_lines', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_distributed_table('inventory', 'warehouse_id', colocate_with => 'warehouses');
SELECT create_reference_table('catalog_items');
CREATE INDEX ON orders (warehouse_id, district_id, buyer_id, order_id);
INSERT INTO catalog_items SELECT n, 100 + n % 900 FROM generate_series(0, 4999) AS n;
INSERT INTO warehouses SELECT n, n % 20, 0 FROM generate_series(0, 47) AS n;
INSERT INTO districts SELECT n / 10, n % 10, 1, 0 FROM generate_series(0, 479) AS n;
INSERT INTO buyers SELECT n / 3000, n / 300 % 10, n % 300, md5(n::text), 0 FROM generate_series(0, 143999) AS n;
INSERT INTO inventory SELECT n / 5000, n % 5000, 10 + n % 91, 0 FROM generate_series(0, 239999) AS n;
VACUUM ANALYZE warehouses, districts, buyers, inventory, catalog_items
