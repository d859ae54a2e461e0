SELECT count(*) FROM records HAVING count(*) <> 200000;
DROP TABLE records
