CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL);
CREATE TABLE increments (id bigint PRIMARY KEY);
SELECT create_distributed_table('accounts', 'id', shard_count => :shard_count);
SELECT create_distributed_table('counters', 'id', colocate_with => 'accounts');
SELECT create_distributed_table('increments', 'id', colocate_with => 'accounts');
INSERT INTO accounts SELECT generate_series(1, 200000), 0;
INSERT INTO counters VALUES (1, 0)
