CREATE TABLE lines (id int PRIMARY KEY, quantity int, note text, total int GENERATED ALWAYS AS (quantity * 2) STORED, seen int); -- distribute lines id
CREATE TABLE audit (name text, id int, total int); -- distribute audit id
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_NAME, NEW.id, NEW.total); RETURN NEW; END';
CREATE FUNCTION copy_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.seen := coalesce(NEW.total, -OLD.total); RETURN NEW; END';
INSERT INTO lines VALUES (1, 1), (2, 2);
CREATE TRIGGER after_total AFTER UPDATE OF total ON lines FOR EACH ROW EXECUTE FUNCTION log_row();
UPDATE lines SET note = 'a';
TABLE audit;
UPDATE lines SET quantity = 3 WHERE id = 1;
INSERT INTO lines VALUES (2, 4) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity;
DELETE FROM audit RETURNING *;
CREATE TRIGGER copy_total BEFORE UPDATE OF total ON lines FOR EACH ROW EXECUTE FUNCTION copy_total();
UPDATE lines SET quantity = 5 WHERE id = 1 RETURNING *;
UPDATE lines SET note = 'b' WHERE id = 2 RETURNING *;
INSERT INTO lines VALUES (1, 6) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity RETURNING *;
DELETE FROM audit RETURNING *;

CREATE TABLE items (id int PRIMARY KEY, price int, stock int, total int GENERATED ALWAYS AS (price * stock) STORED);
INSERT INTO items VALUES (1, 1, 1), (2, 2, 2);
CREATE TABLE item_audit (name text, id int, total int);
CREATE FUNCTION log_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO item_audit VALUES (TG_NAME, NEW.id, NEW.total); RETURN NEW; END';
CREATE TRIGGER after_price AFTER UPDATE OF price ON items FOR EACH ROW EXECUTE FUNCTION log_item();
MERGE INTO items USING (VALUES (1), (2)) AS source (id) ON items.id = source.id WHEN MATCHED AND items.id = 1 THEN UPDATE SET price = 9 WHEN MATCHED THEN UPDATE SET stock = 9;
DELETE FROM item_audit RETURNING *;
DROP TRIGGER after_price ON items;
CREATE TRIGGER before_price BEFORE UPDATE OF price ON items FOR EACH ROW EXECUTE FUNCTION log_item();
UPDATE items SET price = 3 RETURNING *;
DELETE FROM item_audit RETURNING *;
DROP TRIGGER before_price ON items;
CREATE FUNCTION add_stock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.stock := NEW.stock + 100; RETURN NEW; END';
CREATE TRIGGER add_stock BEFORE UPDATE OF price ON items FOR EACH ROW EXECUTE FUNCTION add_stock();
MERGE INTO items USING (VALUES (1), (2)) AS source (id) ON items.id = source.id WHEN MATCHED AND items.id = 1 THEN UPDATE SET price = 7 WHEN MATCHED THEN UPDATE SET stock = 7;
TABLE items;
