"""The tables of the workloads, and their initial rows."""

import hashlib

# The index of each is the key of its row in `guards`.
GUARDED_TABLES = ("guarded_lists", "guarded_reference_lists")
LIST_TABLES = ("lists", "plain_lists", "reference_lists", *GUARDED_TABLES)
ACCOUNT_COUNT = 12
INITIAL_BALANCE = 1000
# Lock holder N locks this key plus N, which no co-located table has.
FIRST_HELD_KEY = 1 << 62
# By the table that each is co-located with. Only monitor.probe_shard writes them.
PROBE_TABLES = {"lists": "list_probes", "counters": "counter_probes"}
PROBE_KEYS = range(FIRST_HELD_KEY - 300, FIRST_HELD_KEY)
# The table of each key that snapshot_workloads.run_ordered_writes increments.
STEP_TABLES = ("steps",) * 4 + ("plain_steps", "reference_steps") + ("steps",) * 4
COUNTER_SHARD_COUNT = 6
COUNTERS_PER_SESSION = 30
STATIC_ROW_BYTES = 4096
STATIC_ROWS_PER_INSERT = 250
# The tables of generated statements, with their constraints.
GENERATED_TABLES = {
    "parent_rows": ", PRIMARY KEY (key, id)",
    "reversed_rows": ", PRIMARY KEY (id, key)",
    "heap_rows": "",
    "child_rows": ", FOREIGN KEY (key, id) REFERENCES parent_rows ON DELETE CASCADE",
}
ODD_ID_STATEMENTS = ["CREATE TABLE odd_ids (id bigint)",
                     "INSERT INTO odd_ids VALUES (1), (3), (5), (7), (9), (11)"]
MIGRATED_ROW_COUNT = 4
SELECT_MIGRATIONS = "SELECT max, count FROM ({}) summaries ORDER BY table_index".format(
    " UNION ALL ".join(
        f"SELECT {index} AS table_index, max(version), count(*) FROM {table}"
        for index, table in enumerate(["reference_migrations", "plain_migrations", "migrated_rows",
                                       "rebuilt_rows", "last_migration"])))


def generate_static_payload(key):
    return hashlib.shake_128(str(key).encode()).hexdigest(STATIC_ROW_BYTES // 2)


def select_intact_keys(static_rows):
    return [int(key) for key, payload in static_rows if payload == generate_static_payload(key)]


def insert_static_rows(client, table, row_count):
    for first_key in range(0, row_count, STATIC_ROWS_PER_INSERT):
        keys = range(first_key, min(first_key + STATIC_ROWS_PER_INSERT, row_count))
        rows = ", ".join(f"({key}, '{generate_static_payload(key)}')" for key in keys)
        client.execute(f"INSERT INTO {table} VALUES {rows}")


def create_counters(client, session_count, padding_row_count):
    """Their co-location group has no transactions or schema changes, so only repair delays them."""
    client.execute("CREATE TABLE counters (key bigint PRIMARY KEY, value bigint NOT NULL, "
                   "updated_at timestamptz)")
    client.execute("SELECT create_distributed_table('counters', 'key', colocate_with => 'none', "
                   f"shard_count => {COUNTER_SHARD_COUNT})")
    client.copy_rows("COPY counters (key, value) FROM STDIN",
                     [(key, 0) for key in range(session_count * COUNTERS_PER_SESSION)])
    client.execute("CREATE TABLE counter_padding (key bigint PRIMARY KEY, payload text)")
    client.execute(
        "SELECT create_distributed_table('counter_padding', 'key', colocate_with => 'counters')")
    insert_static_rows(client, "counter_padding", padding_row_count)


def create_bulk_rows(client):
    """A load locks whole shards, so the table has its own co-location group."""
    client.execute("CREATE TABLE bulk_rows (key integer, write_id bigint, "
                   "site_key bigint NOT NULL, note text, PRIMARY KEY (write_id, key))")
    client.execute("SELECT create_distributed_table('bulk_rows', 'key', colocate_with => 'none', "
                   "shard_count => 2)")
    client.execute("ALTER TABLE bulk_rows ADD FOREIGN KEY (site_key) REFERENCES sites (key)")


def create_guarded_lists(client):
    """A guard is never on the shard of the list that it protects."""
    client.execute("CREATE TABLE guards (key bigint PRIMARY KEY)")
    for table in GUARDED_TABLES:
        client.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, items text NOT NULL)")
    for table in ("guards", "guarded_lists"):
        client.execute(f"SELECT create_distributed_table('{table}', 'key', "
                       "colocate_with => 'none', shard_count => 1)")
    client.execute("SELECT create_reference_table('guarded_reference_lists')")
    client.copy_rows("COPY guards FROM STDIN", [[key] for key in range(len(GUARDED_TABLES))])


def format_generated_table(table, has_constraint=True):
    return (f"CREATE TABLE {table} (key bigint, id bigint, amount bigint CHECK (amount >= 0), "
            f"padding text{GENERATED_TABLES[table] if has_constraint else ''})")


def create_generated_tables(client):
    colocation = "colocate_with => 'none', shard_count => 2"
    for table, constraint in GENERATED_TABLES.items():
        client.execute(format_generated_table(table, has_constraint=False))
        client.execute(f"SELECT create_distributed_table('{table}', 'key', {colocation})")
        if constraint:
            client.execute(f"ALTER TABLE {table} ADD {constraint.removeprefix(', ')}")
        colocation = f"colocate_with => '{table}'"
    for sql in ODD_ID_STATEMENTS:
        client.execute(sql)


def format_migration_steps(version):
    """Returns lists of statements. The lists may run in any order."""
    rows = ", ".join(f"({key})" for key in range(MIGRATED_ROW_COUNT))
    return [[f"INSERT INTO reference_migrations VALUES ({version})"],
            [f"INSERT INTO plain_migrations VALUES ({version})"],
            [f"ALTER TABLE migrated_rows ALTER COLUMN version SET DEFAULT {version}",
             f"INSERT INTO migrated_rows VALUES {rows}"],
            [f"CREATE OR REPLACE VIEW last_migration AS SELECT {version}::bigint AS version"]]


def format_rebuilt_table(version):
    return ["CREATE TABLE rebuilt_rows (version bigint PRIMARY KEY)",
            "SELECT create_distributed_table('rebuilt_rows', 'version', "
            "colocate_with => 'migrated_rows')",
            f"INSERT INTO rebuilt_rows VALUES ({version})"]


def create_migration_tables(client):
    client.execute("CREATE TABLE plain_migrations (version bigint PRIMARY KEY)")
    client.execute("CREATE TABLE reference_migrations (version bigint PRIMARY KEY)")
    client.execute("SELECT create_reference_table('reference_migrations')")
    colocation = "colocate_with => 'none', shard_count => 3"
    for table, column in [("migrated_rows", "version"), ("orders", "write_id"),
                          ("order_lines", "write_id")]:
        client.execute(
            f"CREATE TABLE {table} (key bigint, {column} bigint, PRIMARY KEY (key, {column}))")
        client.execute(f"SELECT create_distributed_table('{table}', 'key', {colocation})")
        colocation = f"colocate_with => '{table}'"
    client.execute("ALTER TABLE migrated_rows ADD FOREIGN KEY (version) "
                   "REFERENCES reference_migrations INITIALLY DEFERRED")
    client.execute("ALTER TABLE order_lines ADD FOREIGN KEY (key, write_id) "
                   "REFERENCES orders INITIALLY DEFERRED")
    for statements in [*format_migration_steps(0), format_rebuilt_table(0)]:
        for sql in statements:
            client.execute(sql)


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
    # A DELETE of a parent waits for the open transactions that have written its children, and the
    # deferred child's transaction waits for an INSERT of a parent. So one session owns these.
    create_reference_table("deferred_parents", "name text")
    create_colocated_table("deferred_children",
                           "parent_key bigint REFERENCES deferred_parents INITIALLY DEFERRED")
    create_colocated_table("accounts", "balance bigint NOT NULL")
    for key in range(ACCOUNT_COUNT):
        client.execute("INSERT INTO accounts VALUES ($1, $2)", key, INITIAL_BALANCE)
    create_colocated_table("steps", "value bigint NOT NULL")
    create_reference_table("reference_steps", "value bigint NOT NULL")
    client.execute("CREATE TABLE plain_steps (key bigint PRIMARY KEY, value bigint NOT NULL)")
    for key, table in enumerate(STEP_TABLES):
        client.execute(f"INSERT INTO {table} VALUES ($1, 0)", key)
    create_colocated_table("truncated_rows", "note text")
    create_colocated_table("versions", "version bigint DEFAULT 0")
    create_reference_table("sites", "name text")
    client.execute("INSERT INTO sites VALUES (0, 'site')")
    client.execute("CREATE TABLE events (key bigint CHECK (key < 0), write_id bigint, "
                   "site_key bigint, note text, created_at timestamptz DEFAULT now(), "
                   "PRIMARY KEY (key, write_id))")
    client.execute("SELECT create_distributed_table('events', 'key', colocate_with => 'lists')")
    client.execute("ALTER TABLE events ADD FOREIGN KEY (site_key) REFERENCES sites (key)")
    client.execute("CREATE INDEX events_write_id ON events (write_id)")
    create_bulk_rows(client)
    create_guarded_lists(client)
    create_generated_tables(client)
    create_migration_tables(client)
    client.execute("CREATE SEQUENCE tickets")
    for index in range(coordinator_count):
        create_colocated_table(f"key_lock_{index}", "counter bigint")
        create_reference_table(f"reference_lock_{index}", "counter bigint")
        for table in (f"key_lock_{index}", f"reference_lock_{index}"):
            client.execute(f"INSERT INTO {table} VALUES ($1, 0)", FIRST_HELD_KEY + index)
    create_colocated_table("static_rows", "payload text NOT NULL")
    insert_static_rows(client, "static_rows", static_row_count)
    create_counters(client, coordinator_count,
                    static_row_count * COUNTER_SHARD_COUNT // shard_count)
    for group_table, table in PROBE_TABLES.items():
        client.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, value bigint NOT NULL)")
        client.execute(
            f"SELECT create_distributed_table('{table}', 'key', colocate_with => '{group_table}')")
        client.copy_rows(f"COPY {table} FROM STDIN", [(key, 0) for key in PROBE_KEYS])
