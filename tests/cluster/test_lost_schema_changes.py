"""A declared loss of metadata has undone schema changes that shards have applied."""

import psycopg
import pytest

from metadata_loss import create_table, lose_metadata


def test_a_shard_undoes_lost_schema_changes(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int, size int CHECK (size > 0), note text);"
                  "CREATE TABLE pairs (a int PRIMARY KEY, b int);"
                  "CREATE UNIQUE INDEX u ON pairs (b);"
                  "CREATE TABLE codes (code int); CREATE TABLE dropped (id int);"
                  "INSERT INTO items VALUES (1, 1); INSERT INTO pairs VALUES (1, 1);"
                  "INSERT INTO codes VALUES (1); CREATE INDEX ON codes (code);"
                  "CREATE TABLE prices (price int); INSERT INTO prices VALUES (1);"
                  "CREATE TABLE cents (cent int); INSERT INTO cents VALUES (1)")
    for name in ("price", "cent"):
        cluster.query(f"ALTER TABLE {name}s ALTER {name} TYPE int USING {name} * 10")
        cluster.query(f"UPDATE {name}s SET {name} = {name} + 1")
    lose_metadata(cluster, "ALTER TABLE items ADD UNIQUE (id), DROP CONSTRAINT items_size_check",
                  "ALTER TABLE items ADD weight int NOT NULL DEFAULT 1",
                  "ALTER TABLE items ADD CHECK (note <> 'x')", "DROP INDEX u",
                  "ALTER TABLE pairs DROP CONSTRAINT pairs_pkey, ADD PRIMARY KEY (a, b)",
                  "ALTER TABLE codes ALTER code TYPE text", "DROP TABLE dropped",
                  "ALTER TABLE prices ALTER price TYPE int USING price * 100",
                  "CREATE TABLE lost (id int REFERENCES items (id))", "INSERT INTO lost VALUES (1)")
    cluster.query("INSERT INTO items VALUES (1, 1, 'x')")
    cluster.query("DELETE FROM items WHERE note IS NULL")
    assert cluster.query("SELECT * FROM items, pairs") == [(1, 1, "x", 1, 1)]
    for statement in ("INSERT INTO items VALUES (2, 0)", "INSERT INTO pairs VALUES (1, 2)",
                      "INSERT INTO pairs VALUES (2, 1)"):
        with pytest.raises(psycopg.IntegrityError):
            cluster.query(statement)
    assert cluster.query("SELECT * FROM cents") == [(11,)]
    for name in ("codes", "dropped", "prices"):
        with pytest.raises(psycopg.DatabaseError, match="no such table"):
            cluster.query(f"SELECT * FROM {name}")
        cluster.query(f"TRUNCATE {name}")
        assert cluster.query(f"INSERT INTO {name} VALUES (5) RETURNING *") == [(5,)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def test_only_the_same_label_gets_the_rows_of_a_lost_enum_value(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TYPE state AS ENUM ('draft'); CREATE TYPE size AS ENUM ('small');"
                  "CREATE TABLE invoices (state state, size size)")
    lose_metadata(cluster, "ALTER TYPE state ADD VALUE 'paid'", "ALTER TYPE size ADD VALUE 'large'",
                  "INSERT INTO invoices VALUES ('paid', 'large')")
    cluster.query("ALTER TYPE state ADD VALUE 'cancelled'")
    cluster.query("ALTER TYPE size ADD VALUE 'large'")
    assert cluster.query("TABLE invoices") == [("???", "large")]
    assert cluster.query("SELECT FROM invoices WHERE state = 'cancelled'") == []
    cluster.query("UPDATE invoices SET state = 'draft' WHERE state <> ALL (enum_range(state))")
    assert cluster.query("TABLE invoices") == [("draft", "large")]


@pytest.mark.parametrize("lost_change", ["ALTER TABLE items ALTER code TYPE text",
                                         "DROP TABLE items"])
def test_a_change_of_a_lost_table_does_not_stop_its_shard(start_cluster, lost_change):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL);"
                  "CREATE TABLE other (id int); INSERT INTO items VALUES (1, 1)")
    lose_metadata(cluster, lost_change, "INSERT INTO other VALUES (1)")
    for change in ("ALTER TABLE items ADD size int NOT NULL DEFAULT 5",
                   "ALTER TABLE items DROP CONSTRAINT items_pkey", "CREATE INDEX ON items (code)"):
        try:
            cluster.query(change)
        except psycopg.DatabaseError as error:
            assert "no such table" in str(error)
        assert cluster.query("UPDATE other SET id = 1 RETURNING id") == [(1,)]
        with pytest.raises(psycopg.DatabaseError, match="no such table"):
            cluster.query("TABLE items")
    cluster.query("TRUNCATE items")
    assert cluster.query("INSERT INTO items VALUES (1, 2) RETURNING *") == [(1, 2, 5)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def assert_not_served(cluster, table_name):
    with pytest.raises(psycopg.DatabaseError, match="no such table"):
        cluster.query(f"TABLE {table_name}")


# The table, its column's definition, the lost change, and a value that only the change admits.
RELAXED_COLUMNS = [("amounts", "int", "TYPE bigint", "'4294967303'"),
                   ("ratios", "real", "TYPE float8", "'0.123456789012'"),
                   ("names", "varchar(2)", "TYPE text", "'abc'"),
                   ("prices", "numeric(3, 0)", "TYPE numeric", "'1.0'"),
                   ("notes", "text NOT NULL", "DROP NOT NULL", "NULL")]


def test_a_value_of_a_lost_wider_type_is_not_served(start_cluster):
    cluster = start_cluster(workers=2)
    lost_statements = []
    for name, definition, change, value in RELAXED_COLUMNS:
        for table in (name, f"valid_{name}"):
            cluster.query(f"CREATE TABLE {table} (id int UNIQUE CHECK (id > 0), v {definition});"
                          f"INSERT INTO {table} VALUES (1, '7')")
            lost_statements.append(f"ALTER TABLE {table} ALTER v {change}")
        lost_statements.append(f"INSERT INTO {name} VALUES (2, {value})")
    lose_metadata(cluster, *lost_statements)
    for name, _, change, value in RELAXED_COLUMNS:
        assert cluster.query(f"SELECT v::text FROM valid_{name}") == [("7",)]
        assert_not_served(cluster, name)
        cluster.query(f"ALTER TABLE {name} ADD size int DEFAULT 5")
        assert_not_served(cluster, name)
        cluster.query(f"ALTER TABLE {name} ALTER v {change}")
        assert cluster.query(
            f"SELECT id, size FROM {name} WHERE v::text IS NOT DISTINCT FROM {value}") == [(2, 5)]
        for invalid_id in (0, 1):
            with pytest.raises(psycopg.IntegrityError):
                cluster.query(f"INSERT INTO {name} VALUES ({invalid_id}, '7')")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("lost_statements", [
    ["ALTER TABLE items ALTER amount TYPE bigint", "INSERT INTO items VALUES (2, 4294967303)"],
    ["ALTER TABLE items ALTER amount TYPE date USING date '2021-01-01' + amount",
     "TRUNCATE items", "INSERT INTO items VALUES (2, '2021-01-01')"],
    ["ALTER TABLE items ALTER amount TYPE int USING amount * 100",
     "ALTER TABLE items DROP CONSTRAINT items_pkey", "TABLE items"]],
    ids=["widened", "converted_and_truncated", "converted_and_rebuilt"])
def test_a_lost_type_change_shows_without_another_storage_class(start_cluster, lost_statements):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                  "INSERT INTO items VALUES (1, 1)")
    lose_metadata(cluster, *lost_statements)
    assert_not_served(cluster, "items")


def test_a_restored_primary_key_that_rows_violate_does_not_stop_the_shard(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, a int); CREATE TABLE other (id int)")
    lose_metadata(cluster, "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, a)",
                  "INSERT INTO items VALUES (1, 1), (1, 2)")
    assert cluster.query("INSERT INTO other VALUES (1) RETURNING id") == [(1,)]
    assert_not_served(cluster, "items")


def test_a_table_that_a_lost_truncate_has_emptied_in_part_is_not_served(start_cluster):
    cluster = start_cluster(workers=2, default_shard_count=4)
    for name in ("items", "orders"):
        create_table(cluster, name)
        cluster.query(f"INSERT INTO {name} SELECT generate_series(1, 40)")
    lose_metadata(cluster, "TRUNCATE items, orders", "INSERT INTO items VALUES (100)")
    for name in ("items", "orders"):
        assert_not_served(cluster, name)
    cluster.query("TRUNCATE orders")
    assert cluster.query("TABLE orders") == []
    assert_not_served(cluster, "items")
    for change in ("ALTER TABLE items ADD note text", "COMMENT ON TABLE items IS 'parts'"):
        cluster.query(change)
        assert_not_served(cluster, "items")
    cluster.query("COMMENT ON TABLE items IS 'accept_data_loss'")
    cluster.query("COMMENT ON TABLE items IS 'parts'")
    assert cluster.query("SELECT id FROM items WHERE id > 40") == [(100,)]


def test_a_restored_constraint_is_not_valid_until_it_is_validated(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE kinds (id int PRIMARY KEY); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE items (kind int CONSTRAINT is_known REFERENCES kinds, "
                  "size int CONSTRAINT is_positive CHECK (size > 0))")
    lose_metadata(cluster, "ALTER TABLE items DROP CONSTRAINT is_positive",
                  "INSERT INTO kinds VALUES (1)", "INSERT INTO items VALUES (1, 0)")
    assert cluster.query("TABLE items") == [(1, 0)]
    list_invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"
    assert cluster.query(list_invalid) == [("is_known",), ("is_positive",)]
    for name, correction in (("is_known", "INSERT INTO kinds VALUES (1)"),
                             ("is_positive", "UPDATE items SET size = 1")):
        with pytest.raises(psycopg.IntegrityError):
            cluster.query(f"ALTER TABLE items VALIDATE CONSTRAINT {name}")
        cluster.query(correction)
        cluster.query(f"ALTER TABLE items VALIDATE CONSTRAINT {name}")
    assert cluster.query(list_invalid) == []


@pytest.mark.parametrize("index, lost_change, amount, repeated_change", [
    ("INDEX amounts ON items ((amount + 1))", "ALTER TABLE items ALTER amount TYPE bigint",
     5000000000, "ALTER TABLE items ALTER amount TYPE bigint"),
    ("UNIQUE INDEX amounts ON items (amount)", "DROP INDEX amounts", 1, None)],
    ids=["expression", "unique"])
def test_a_restored_index_that_fails_on_the_rows_does_not_stop_the_shard(
        start_cluster, index, lost_change, amount, repeated_change):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                  f"CREATE {index}; CREATE TABLE other (id int)")
    cluster.query("INSERT INTO items VALUES (1, 1); INSERT INTO other VALUES (1)")
    lose_metadata(cluster, lost_change, f"INSERT INTO items VALUES (2, {amount})")
    # A rebuild creates the index again. With an expression, it is refused: it first reads the rows.
    rebuilds = [] if repeated_change else ["ALTER TABLE items DROP CONSTRAINT items_pkey"]
    for change in ("TABLE other", "ALTER TABLE items ADD note text", *rebuilds):
        cluster.query(change)
        assert cluster.query("UPDATE other SET id = 1 RETURNING id") == [(1,)]
        assert_not_served(cluster, "items")
    cluster.query("DROP INDEX amounts")
    if repeated_change:
        assert_not_served(cluster, "items")
        cluster.query(repeated_change)
    assert cluster.query("SELECT amount FROM items ORDER BY id") == [(1,), (amount,)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("column_count", [40, 1100])
def test_new_columns_do_not_have_the_values_of_lost_ones(start_cluster, column_count):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, size int UNIQUE);"
                  "INSERT INTO items VALUES (1, 1)")
    addition = "ALTER TABLE items " + ", ".join(
        f"ADD note{index} text" for index in range(column_count))
    last_name = f"note{column_count - 1}"
    lose_metadata(cluster, addition, f"UPDATE items SET note0 = 'lost', {last_name} = 'lost'")
    cluster.query(addition)
    assert cluster.query("TABLE items") == [(1, 1, *[None] * column_count)]
    assert cluster.query("UPDATE items SET note0 = 'new' WHERE random() < 2 "
                         f"RETURNING note0, {last_name}") == [("new", None)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query("INSERT INTO items VALUES (2, 1)")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def test_a_shard_undoes_hundreds_of_lost_schema_changes(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE other (id int);"
                  "INSERT INTO items VALUES (1)")
    lose_metadata(cluster, *["TRUNCATE other"] * 260, "ALTER TABLE items ADD CHECK (id < 2)",
                  "INSERT INTO other VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '30s'")
        connection.execute("INSERT INTO items VALUES (2)")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
