SELECT sum(balance) FROM accounts HAVING sum(balance) <> 0;
SELECT value FROM counters WHERE value <> (SELECT count(*) FROM increments);
DROP TABLE accounts, counters, increments
