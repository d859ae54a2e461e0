-- The statement mix of sysbench's oltp_read_write. Its ranges span all shards.
CREATE TABLE records (id int PRIMARY KEY, counter int NOT NULL, body text NOT NULL, padding text NOT NULL);
SELECT create_distributed_table('records', 'id', shard_count => :shard_count);
INSERT INTO records SELECT n, n % 1000, repeat(md5(n::text), 4), repeat(md5(n::text), 2) FROM generate_series(1, 200000) AS n;
CREATE INDEX ON records (counter);
VACUUM ANALYZE records
