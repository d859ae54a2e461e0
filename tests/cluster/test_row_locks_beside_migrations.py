"""Row locks do not know a constraint that is being added, so its table's writers lock keys."""

import pytest

from background_session import open_sessions
from harness import wait_until
from sql_outcomes import distribute_table


@pytest.mark.parametrize("table_kind", "pc")
@pytest.mark.parametrize("change, second_write", [
    ("CREATE UNIQUE INDEX ON pets (tenant, owner_id)", "INSERT INTO pets VALUES (1, 2, 1)"),
    ("ALTER TABLE pets ADD FOREIGN KEY (tenant, owner_id) REFERENCES owners",
     "DELETE FROM owners WHERE tenant = 1 AND id = 1")])
def test_writes_that_violate_a_pending_constraint_together_conflict(module_cluster, table_kind,
                                                                    change, second_write):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS pets, owners")
        for table in ("owners", "pets"):
            connection.execute(f"CREATE TABLE {table} "
                               "(tenant int, id int, owner_id int, PRIMARY KEY (tenant, id))")
            distribute_table(connection, table, table_kind, "tenant")
            connection.execute(f"INSERT INTO {table} VALUES (2, 1)")
        connection.execute("INSERT INTO owners VALUES (1, 1)")
    with open_sessions(module_cluster, 3) as (migration, first, second):
        first.execute("BEGIN; INSERT INTO pets VALUES (1, 1, 1)")
        validation = migration.start_statement(change)
        second.execute("SET lock_timeout = 50")

        def must_wait():
            first.execute("SELECT FROM pets WHERE tenant = 1")
            outcome = second.execute(f"BEGIN; {second_write}")
            second.execute("ROLLBACK")
            return outcome == "55P03"

        wait_until(must_wait, description="the conflict of the second write")
        assert first.execute("COMMIT") == "COMMIT"
        assert validation.result(30) in ("CREATE INDEX", "ALTER TABLE")
