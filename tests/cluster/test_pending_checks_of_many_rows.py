"""A schema change never succeeds beside a deferred check that an update of many rows has queued."""

import psycopg
import pytest

from sql_outcomes import get_outcome

# A write on all 100 shards reports 10,001 rows of each, and all rows are on one of them.
ROW_COUNT = 12_000
UPDATE_KEY = "UPDATE children SET amount = 1 WHERE id = 1"
UPDATE_ALL = "UPDATE children SET amount = 1 WHERE true"
LAST_ROW = f" AND position = {ROW_COUNT}"
OTHER_ROWS = f" AND position < {ROW_COUNT}"
ALTER = "ALTER TABLE children ADD note text"


@pytest.fixture
def sides(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("DROP TABLE IF EXISTS children, parents;"
                         "CREATE TABLE parents (id int PRIMARY KEY);"
                         "CREATE TABLE children (id int, position int, amount int)")
        kintsugi.execute("SELECT create_distributed_table('parents', 'id', shard_count => 100),"
                         "create_distributed_table('children', 'id', colocate_with => 'parents')")
        for side in (kintsugi, postgres):
            side.execute("ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents "
                         "INITIALLY DEFERRED")
            side.execute("INSERT INTO parents VALUES (1);"
                         f"INSERT INTO children SELECT 1, generate_series(1, {ROW_COUNT})")
        yield kintsugi, postgres


def get_alter_outcome(connection, writes):
    connection.execute("; ".join(["BEGIN", *writes]))
    outcome = get_outcome(connection, ALTER)[0]
    connection.execute("ROLLBACK")
    return outcome


def test_alter_table_has_the_outcome_of_postgres(sides):
    for writes in ([UPDATE_KEY, UPDATE_KEY + LAST_ROW], [UPDATE_KEY + LAST_ROW, UPDATE_KEY],
                   [UPDATE_KEY + OTHER_ROWS, UPDATE_KEY + LAST_ROW], [UPDATE_ALL],
                   [UPDATE_ALL, UPDATE_ALL],
                   ["SAVEPOINT s", UPDATE_ALL, "ROLLBACK TO s", UPDATE_KEY + LAST_ROW],
                   [UPDATE_ALL, UPDATE_KEY + LAST_ROW, "SET CONSTRAINTS ALL IMMEDIATE"]):
        actual, expected = (get_alter_outcome(side, writes) for side in sides)
        assert actual == expected, writes


def test_alter_table_is_refused_if_its_outcome_depends_on_unreported_rows(sides):
    for writes in ([UPDATE_ALL, UPDATE_KEY + LAST_ROW], [UPDATE_KEY + LAST_ROW, UPDATE_ALL]):
        assert [get_alter_outcome(side, writes) for side in sides] == [b"54000", b"55006"], writes
