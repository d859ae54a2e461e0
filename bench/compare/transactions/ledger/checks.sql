SELECT * FROM (SELECT (SELECT sum(amount) FROM balances) AS balance, (SELECT sum(amount) FROM deposits) AS deposited) AS totals WHERE balance IS DISTINCT FROM deposited;
DROP TABLE balances, deposits
