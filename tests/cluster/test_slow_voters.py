"""A dead primary's locks beside a voter whose disk is slow."""

import contextlib
import time

import psycopg

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from slow_calls import restart_with_slow_calls

MAX_LOCK_RELEASE_S = 10


@mark_open_bug("slow-voter-delays-lock-release")
def test_a_dead_primary_loses_its_locks_in_time_beside_a_slow_voter(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    slow_name = "coordinator-3"
    fault_directory = restart_with_slow_calls(cluster, slow_name)
    wait_until(lambda: cluster.fetch_health(slow_name)[0] == 200)
    primary_name = cluster.get_primary_name()
    other_name = min(set(cluster.get_node_names("coordinator")) - {primary_name, slow_name})

    def is_released():
        with contextlib.suppress(psycopg.OperationalError):
            return not cluster.query("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'",
                                     coordinator=other_name)

    with contextlib.closing(cluster.connect(primary_name)) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        (fault_directory / "slow-fdatasync").touch()
        cluster.kill(primary_name)
        start_time = time.monotonic()
        wait_until(is_released, timeout=120)
        elapsed_s = time.monotonic() - start_time
    (fault_directory / "slow-fdatasync").unlink()
    expect_fixed(elapsed_s <= MAX_LOCK_RELEASE_S, f"the lock lasted {elapsed_s:.1f} s")
