"""A transaction's second update of a row checks its NOT VALID foreign keys, as in PostgreSQL."""

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

UPDATE = "UPDATE children SET n = n + 1"
# Rows 1 and 2 have a parent, and rows 3 and 4 have none.
TRANSACTIONS = [
    [UPDATE, UPDATE],
    [f"{UPDATE} WHERE id = 3", f"{UPDATE} WHERE id <> 3", f"{UPDATE} WHERE id < 3"],
    [f"{UPDATE} WHERE id = 4", f"{UPDATE} WHERE id = 3", f"{UPDATE} WHERE id = 4"],
    ["SAVEPOINT a", UPDATE, "ROLLBACK TO a", UPDATE, "SAVEPOINT b", UPDATE, "ROLLBACK TO b"],
    [UPDATE, "INSERT INTO parents VALUES (3), (4)", UPDATE, "ROLLBACK"],
    ["INSERT INTO children VALUES (3) ON CONFLICT (id) DO UPDATE SET n = 0", UPDATE],
    ["SET CONSTRAINTS ALL DEFERRED", UPDATE, UPDATE],
    ["SET CONSTRAINTS ALL DEFERRED", UPDATE, UPDATE, "DELETE FROM children WHERE id > 2"]]


def list_outcomes(connection, kinds, options):
    connection.execute("DROP TABLE IF EXISTS children, parents;"
                       "CREATE TABLE parents (id int PRIMARY KEY);"
                       "CREATE TABLE children (id int PRIMARY KEY, n int DEFAULT 0)")
    for table, kind in zip(["parents", "children"], kinds):
        distribute_table(connection, table, kind, "id")
    connection.execute("INSERT INTO parents VALUES (1), (2)")
    connection.execute("INSERT INTO children VALUES (1), (2), (3), (4)")
    connection.execute(
        f"ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents {options} NOT VALID")
    return [(statement, get_outcome(connection, statement)[0]) for transaction in TRANSACTIONS
            for statement in ["BEGIN", *transaction, "COMMIT", "TABLE children"]]


@pytest.mark.parametrize("kinds", ["pp", "cc", "rp", "rc", "rr"])
@pytest.mark.parametrize("options", ["", "DEFERRABLE"])
def test_second_update_has_the_outcome_of_postgres(module_cluster, postgres_url, kinds, options):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        assert list_outcomes(kintsugi, kinds, options) == list_outcomes(postgres, "pp", options)
    module_cluster.assert_placements_match()


@pytest.mark.parametrize("kinds", ["pp", "cc", "rc", "rr"])
def test_second_update_checks_each_of_many_violating_rows(module_cluster, kinds):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS children, parents;"
                           "CREATE TABLE parents (id int PRIMARY KEY);"
                           "CREATE TABLE children (id int PRIMARY KEY, n int DEFAULT 0)")
        for table, kind in zip(["parents", "children"], kinds):
            distribute_table(connection, table, kind, "id")
        connection.execute("INSERT INTO children SELECT generate_series(1, 30000)")
        connection.execute("ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents NOT VALID")
        connection.execute(f"BEGIN; {UPDATE} WHERE id <= 20000; SAVEPOINT first_update")
        connection.execute(f"{UPDATE} WHERE id > 20000; ROLLBACK TO first_update")
        for key in (1, 5000, 15000, 20000):
            assert get_outcome(connection, f"{UPDATE} WHERE id = {key}")[0] == b"23503"
            connection.execute("ROLLBACK TO first_update")
        assert connection.execute(f"{UPDATE} WHERE id > 20000").rowcount == 10000
        assert get_outcome(connection, f"{UPDATE} WHERE id = 30000")[0] == b"23503"
        connection.execute("ROLLBACK")


def list_match_full_outcomes(connection, kinds, options):
    connection.execute("DROP TABLE IF EXISTS children, parents;"
                       "CREATE TABLE parents (id int, part int, PRIMARY KEY (id, part));"
                       "CREATE TABLE children (id int PRIMARY KEY, part int, n int DEFAULT 0)")
    for table, kind in zip(["parents", "children"], kinds):
        distribute_table(connection, table, kind, "id")
    connection.execute("INSERT INTO children VALUES (1, 1), (2, NULL)")
    connection.execute("ALTER TABLE children ADD FOREIGN KEY (id, part) REFERENCES parents "
                       f"MATCH FULL {options} NOT VALID")
    update_orphan, update_null = (f"{UPDATE} WHERE id = {key}" for key in (1, 2))
    statements = [
        update_orphan, update_orphan, "BEGIN", update_orphan, "COMMIT", update_null, UPDATE,
        "BEGIN", update_null, "COMMIT",
        "BEGIN", update_null, "DELETE FROM children WHERE id = 2", "ROLLBACK",
        "INSERT INTO children VALUES (2) ON CONFLICT (id) DO UPDATE SET n = 5",
        "ALTER TABLE children ALTER n TYPE bigint USING n + 1",
        "BEGIN", "ALTER TABLE children ALTER n TYPE numeric USING n + 1", "COMMIT",
        "INSERT INTO parents VALUES (2, 2)", "UPDATE children SET part = 2 WHERE id = 2", UPDATE,
        "TABLE children"]
    return [(statement, get_outcome(connection, statement)[0]) for statement in statements]


@pytest.mark.parametrize("kinds", ["pp", "cc", "rp", "rc", "rr"])
@pytest.mark.parametrize("options", ["", "INITIALLY DEFERRED"])
def test_update_checks_an_unchanged_key_that_is_partly_null(module_cluster, postgres_url, kinds,
                                                            options):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        assert (list_match_full_outcomes(kintsugi, kinds, options)
                == list_match_full_outcomes(postgres, "pp", options))
    module_cluster.assert_placements_match()


# The rows 1 to 40 have the key (id, NULL), so each shard keeps some that violate MATCH FULL.
DEFERRED_MATCH_FULL_TRANSACTIONS = [
    [f"{UPDATE} WHERE id = 1", "DELETE FROM children WHERE id = 1"],
    [f"{UPDATE} WHERE id = 2", "UPDATE children SET part = 1 WHERE id = 2"],
    [f"{UPDATE} WHERE id IN (3, 4)", "DELETE FROM children WHERE id = 3"],
    [f"{UPDATE} WHERE id = 3", "SAVEPOINT a", "DELETE FROM children WHERE id = 3", "ROLLBACK TO a"],
    [f"{UPDATE} WHERE id = 3", "DELETE FROM children WHERE id = 3",
     "SET CONSTRAINTS ALL IMMEDIATE"],
    ["INSERT INTO children VALUES (50)", "DELETE FROM children WHERE id = 50"],
    ["INSERT INTO children VALUES (50), (51)", "DELETE FROM children WHERE id = 50"],
    ["INSERT INTO children VALUES (50)", "UPDATE children SET part = 1 WHERE id = 50"],
    ["INSERT INTO children VALUES (51)", "UPDATE children SET part = 9 WHERE id = 51"],
    ["UPDATE children SET part = NULL WHERE id = 2"],
    ["UPDATE children SET part = NULL WHERE id = 2", "UPDATE children SET part = 1 WHERE id = 2"]]


def list_deferred_match_full_outcomes(connection, kinds):
    connection.execute("DROP TABLE IF EXISTS children, parents;"
                       "CREATE TABLE parents (id int, part numeric, PRIMARY KEY (id, part));"
                       "CREATE TABLE children (id int PRIMARY KEY, part numeric, n int DEFAULT 0)")
    for table, kind in zip(["parents", "children"], kinds):
        distribute_table(connection, table, kind, "id")
    connection.execute("INSERT INTO parents VALUES (2, 1), (50, 1)")
    connection.execute("INSERT INTO children SELECT generate_series(1, 40)")
    connection.execute("ALTER TABLE children ADD FOREIGN KEY (id, part) REFERENCES parents "
                       "MATCH FULL INITIALLY DEFERRED NOT VALID")
    return [(statement, get_outcome(connection, statement)[0])
            for transaction in DEFERRED_MATCH_FULL_TRANSACTIONS
            for statement in ["BEGIN", *transaction, "COMMIT", "TABLE children"]]


@pytest.mark.parametrize("kinds", ["pp", "cc", "rp", "rc", "rr"])
def test_deferred_match_full_check_ignores_other_partly_null_keys(module_cluster, postgres_url,
                                                                  kinds):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        assert (list_deferred_match_full_outcomes(kintsugi, kinds)
                == list_deferred_match_full_outcomes(postgres, "pp"))
    module_cluster.assert_placements_match()
