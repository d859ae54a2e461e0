"""Statements that execute together on a background thread succeed or fail one by one."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

CLIENT_COUNT = 16
ROUND_COUNT = 12
FILLER_ROW_COUNT = 20000
# Its log entry needs fragments.
LONG_NOTE_LENGTH = 400_000


def run_client(cluster, client_index):
    """Returns how many of the keys that all clients insert were inserted by this one."""
    inserted_count = 0
    with cluster.connect() as connection:
        for number in range(1, ROUND_COUNT + 1):
            with contextlib.suppress(errors.UniqueViolation):
                connection.execute("INSERT INTO items VALUES (%s, 0)", [-number])
                inserted_count += 1
            note = "x" * (LONG_NOTE_LENGTH if (number + client_index) % 6 == 0 else number)
            connection.execute("UPDATE items SET total = total + 1, note = %s WHERE id = %s",
                               [note, client_index])
            with pytest.raises(errors.CheckViolation):
                connection.execute("UPDATE items SET total = -1 WHERE id = %s", [client_index])
            assert connection.execute("SELECT total, note FROM items WHERE id = %s",
                                      [client_index]).fetchone() == (number, note)
            if number == client_index:
                # This exceeds the work budget, which rolls back the batch's earlier writes too.
                connection.execute("UPDATE fillers SET total = total + 1")
    return inserted_count


def test_failing_long_and_large_statements_do_not_affect_their_batch(start_cluster):
    cluster = start_cluster(workers=3, loop_utilization_percent=0)
    cluster.query(
        "CREATE TABLE items (id int PRIMARY KEY, total int CHECK (total >= 0), note text)")
    cluster.query(f"INSERT INTO items SELECT id, 0 FROM generate_series(0, {CLIENT_COUNT - 1}) id")
    cluster.query("CREATE TABLE fillers (total int)")
    cluster.query(f"INSERT INTO fillers SELECT 0 FROM generate_series(1, {FILLER_ROW_COUNT})")
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        inserted_counts = executor.map(run_client, [cluster] * CLIENT_COUNT, range(CLIENT_COUNT))
        assert sum(inserted_counts) == ROUND_COUNT
    assert cluster.query_value("SELECT sum(total) FROM items") == CLIENT_COUNT * ROUND_COUNT
    assert cluster.query_value("SELECT sum(total) FROM fillers") == FILLER_ROW_COUNT * ROUND_COUNT
    cluster.assert_placements_match()
