"""The tables of the workloads, and their initial rows."""

import hashlib

LIST_TABLES = ("lists", "plain_lists", "reference_lists")
ACCOUNT_COUNT = 12
INITIAL_BALANCE = 1000
STATIC_ROW_BYTES = 4096
STATIC_ROWS_PER_INSERT = 250


def generate_static_payload(key):
    return hashlib.shake_128(str(key).encode()).hexdigest(STATIC_ROW_BYTES // 2)


def create_tables(client, coordinator_count, shard_count, static_row_count):
    """static_rows is never written again. It makes copies last long enough to meet faults."""
    def create_colocated_table(table, columns):
        client.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, {columns})")
        client.execute(
            f"SELECT create_distributed_table('{table}', 'key', colocate_with => 'lists')")

    def create_reference_table(table, columns):
        client.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, {columns})")
        client.execute(f"SELECT create_reference_table('{table}')")

    for table in ("lists", "plain_lists"):
        client.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, items text NOT NULL)")
    client.execute(f"SELECT create_distributed_table('lists', 'key', shard_count => {shard_count})")
    create_reference_table("reference_lists", "items text NOT NULL")
    create_reference_table("parents", "name text")
    create_colocated_table("children", "parent_key bigint NOT NULL")
    client.execute("ALTER TABLE children ADD FOREIGN KEY (parent_key) REFERENCES parents (key)")
    create_colocated_table("accounts", "balance bigint NOT NULL")
    for key in range(ACCOUNT_COUNT):
        client.execute("INSERT INTO accounts VALUES ($1, $2)", key, INITIAL_BALANCE)
    create_colocated_table("truncated_rows", "note text")
    for index in range(coordinator_count):
        # Its long transactions would stall each DELETE of parents, which waits for shards of lists.
        client.execute(f"CREATE TABLE key_lock_{index} (key bigint PRIMARY KEY, counter bigint)")
        client.execute(f"SELECT create_distributed_table('key_lock_{index}', 'key', "
                       "colocate_with => 'none', shard_count => 1)")
        create_reference_table(f"reference_lock_{index}", "counter bigint")
        for table in (f"key_lock_{index}", f"reference_lock_{index}"):
            client.execute(f"INSERT INTO {table} VALUES (0, 0)")
    create_colocated_table("static_rows", "payload text NOT NULL")
    for first_key in range(0, static_row_count, STATIC_ROWS_PER_INSERT):
        keys = range(first_key, min(first_key + STATIC_ROWS_PER_INSERT, static_row_count))
        rows = ", ".join(f"({key}, '{generate_static_payload(key)}')" for key in keys)
        client.execute(f"INSERT INTO static_rows VALUES {rows}")
