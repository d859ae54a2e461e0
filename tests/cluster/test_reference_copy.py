"""COPY into a reference table."""

import pytest
from psycopg import errors


def copy_depots(connection, hub_id):
    with connection.cursor().copy("COPY depots (id, hub_id, name) FROM STDIN") as copy:
        for depot_id in range(1, 10001):
            copy.write_row([depot_id, hub_id, "x" * 40])


def test_rows_may_reference_those_of_a_later_batch(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE depots (id int PRIMARY KEY, hub_id int REFERENCES depots, "
                           "name text, number serial); SELECT create_reference_table('depots')")
        with pytest.raises(errors.ForeignKeyViolation):
            copy_depots(connection, hub_id=10001)
        copy_depots(connection, hub_id=10000)
    assert module_cluster.query_value("SELECT count(DISTINCT number) FROM depots") == 10000
