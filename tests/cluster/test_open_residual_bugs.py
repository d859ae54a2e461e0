"""Open cases of partly fixed bugs: sequence calls and pending deferred checks."""

import psycopg

from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import distribute_table, get_outcome


@mark_open_bug("constraints-checked-late-in-migrations", is_strict=True)
def test_alter_table_with_pending_checks_of_a_reference_cascade_is_refused(start_cluster,
                                                                           postgres_url):
    def get_alter_outcome(side):
        side.execute("CREATE TABLE limits (id int PRIMARY KEY);"
                     "CREATE TABLE prices (rate int REFERENCES rates ON UPDATE CASCADE,"
                     "FOREIGN KEY (rate) REFERENCES limits INITIALLY DEFERRED)")
        side.execute("INSERT INTO rates VALUES (1)")
        side.execute("INSERT INTO limits VALUES (1), (2); INSERT INTO prices VALUES (1)")
        side.execute("BEGIN; UPDATE rates SET id = 2")
        return get_outcome(side, "ALTER TABLE prices ADD note text")[0]

    cluster = start_cluster(coordinators=1, workers=1)
    with cluster.connect() as kintsugi, psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("CREATE TABLE rates (id int PRIMARY KEY)")
        distribute_table(kintsugi, "rates", "r", "id")
        assert get_alter_outcome(postgres) == b"55006"
        outcome = get_alter_outcome(kintsugi)
    assert outcome in (b"55006", (b"ALTER TABLE", [], []))
    expect_fixed(outcome == b"55006", "ALTER TABLE succeeded with a pending deferred check")


@mark_open_bug("constraints-checked-late-in-migrations", is_strict=True)
def test_alter_table_with_pending_checks_of_a_self_referencing_copy_is_refused(start_cluster):
    with start_cluster(coordinators=1, workers=1).connect() as connection:
        connection.execute("CREATE TABLE parts (id int PRIMARY KEY,"
                           "parent_id int REFERENCES parts INITIALLY DEFERRED)")
        connection.execute("BEGIN")
        with connection.cursor().copy("COPY parts FROM STDIN") as copy:
            copy.write_row((1, 1))
        outcome = get_outcome(connection, "ALTER TABLE parts ADD note text")[0]
    assert outcome in (b"55006", (b"ALTER TABLE", [], []))
    expect_fixed(outcome == b"55006", "ALTER TABLE succeeded with a pending deferred check")
