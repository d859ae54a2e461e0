CREATE TABLE balances (tenant_id int, account_id int, amount bigint NOT NULL, PRIMARY KEY (tenant_id, account_id));
CREATE TABLE deposits (tenant_id int, deposit_id bigint, amount int NOT NULL, PRIMARY KEY (tenant_id, deposit_id));
SELECT create_distributed_table('balances', 'tenant_id', shard_count => :shard_count);
SELECT create_distributed_table('deposits', 'tenant_id', colocate_with => 'balances');
INSERT INTO balances SELECT n / 1000, n % 1000, 0 FROM generate_series(0, 199999) AS n;
VACUUM ANALYZE balances, deposits
