-- A single-row write to an account that is not hot.
\set id random(:hot_count + 1, :account_count)
UPDATE accounts SET touch_count = touch_count + 1 WHERE id = :id;
