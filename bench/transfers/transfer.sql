-- Moves money between two accounts. :hot_percent of the transfers are between the :hot_count hot
-- accounts. With :is_ordered, the lower id is locked first, which avoids deadlocks.
\set last_id CASE WHEN random(1, 100) <= :hot_percent THEN :hot_count ELSE :account_count END
\set first random(1, :last_id)
\set second 1 + (:first + random(0, :last_id - 2)) % :last_id
\set source CASE WHEN :is_ordered THEN least(:first, :second) ELSE :first END
\set target :first + :second - :source
\set amount random(-100, 100)
BEGIN;
UPDATE accounts SET balance = balance - :amount WHERE id = :source;
UPDATE accounts SET balance = balance + :amount WHERE id = :target;
COMMIT;
