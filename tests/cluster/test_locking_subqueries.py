"""A join's constant restricts the rows that a subquery locks, as in PostgreSQL."""

import pytest

from background_session import open_sessions
from sql_outcomes import distribute_table


@pytest.mark.parametrize("kind", "pc")
def test_constant_of_a_join_restricts_a_locking_subquery(module_cluster, kind):
    with module_cluster.connect() as connection:
        for table in ("accounts", "mirror"):
            connection.execute(f"DROP TABLE IF EXISTS {table};"
                               f"CREATE TABLE {table} (id int PRIMARY KEY, n int)")
            distribute_table(connection, table, kind, "id")
            connection.execute(f"INSERT INTO {table} VALUES (1, 0), (2, 0), (3, 0)")
    with open_sessions(module_cluster, 2) as (holder, prober):
        assert holder.execute(
            "BEGIN; UPDATE mirror SET n = l.n FROM (SELECT * FROM accounts FOR UPDATE) l "
            "WHERE mirror.id = l.id AND mirror.id = 3") == "UPDATE 1"
        assert prober.execute(
            "SELECT id FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED") == [(1,), (2,)]
