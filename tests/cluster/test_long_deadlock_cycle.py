"""A deadlock ends with 40P01 however many transactions its cycle has."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from sql_outcomes import get_outcome

CYCLE_LENGTH = 140
LOCK = "SELECT FROM items WHERE id = {} FOR UPDATE".format


def test_a_cycle_of_140_transactions_has_a_victim(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.query(f"INSERT INTO items SELECT generate_series(0, {CYCLE_LENGTH})")
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(CYCLE_LENGTH)]
        for index, connection in enumerate(connections):
            connection.execute(f"BEGIN; {LOCK(index)}")

        def lock_next_row(index):
            outcome = get_outcome(connections[index], LOCK((index + 1) % CYCLE_LENGTH))[0]
            connections[index].execute("ROLLBACK")
            return outcome

        with ThreadPoolExecutor(CYCLE_LENGTH) as pool:
            outcomes = list(pool.map(lock_next_row, range(CYCLE_LENGTH)))
    assert {outcome for outcome in outcomes if isinstance(outcome, bytes)} == {b"40P01"}
