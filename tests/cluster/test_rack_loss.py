"""The main job: parcel traffic through the loss of a rack.

$KINTSUGI_PARCEL_COUNT sets the size of the pgbench tests; 2000000 is the full one.
"""

import contextlib
import os
import re
import shlex
import subprocess
import time
from pathlib import Path

import pytest

from harness import BINARY, PARCEL_WORKLOAD, run_bench, wait_until
from process_status import has_exited

PARCEL_COUNT = int(os.environ.get("KINTSUGI_PARCEL_COUNT", 20000))
PGBENCH_SECONDS = 10 + PARCEL_COUNT // 50000


def count_writes(cluster):
    """Returns the number of inserts and updates that the tables show."""
    return (cluster.query_value("SELECT count(*) FROM parcel_events") - 10 * PARCEL_COUNT,
            cluster.query_value("SELECT sum(scan_count) FROM parcels"))


@contextlib.contextmanager
def run_pgbench_on_all_coordinators(cluster):
    """Checks that no transaction fails, and that each write is applied exactly once."""
    insert_count, update_count = count_writes(cluster)
    # pgbench's counts per script are exact only with one thread.
    processes = [subprocess.Popen(
        [PARCEL_WORKLOAD / "run_pgbench", str(PARCEL_COUNT), "--client=8", "--jobs=1",
         "--random-seed=rand", f"--time={PGBENCH_SECONDS}", url],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for url in cluster.urls]
    try:
        time.sleep(2)
        yield
        outputs = [process.communicate(timeout=PGBENCH_SECONDS + 60)[0] for process in processes]
    finally:
        for process in processes:
            process.kill()
    for process, output in zip(processes, outputs):
        assert process.returncode == 0 and "number of failed transactions: 0 " in output, output
        _, _, inserts, updates = map(int, re.findall(r" - (\d+) transactions \(", output))
        insert_count += inserts
        update_count += updates
    assert count_writes(cluster) == (insert_count, update_count)


def run_checked_load(cluster, *arguments):
    return run_bench("--dir", cluster.directory, "--load", "--duration=8", "--fault-at=2",
                     "--restore-timeout=120", *arguments)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_pgbench_sees_no_failure_and_a_second_rack_loses_nothing(cluster, fault):
    cluster.load_parcels(24, PARCEL_COUNT)
    with run_pgbench_on_all_coordinators(cluster):
        getattr(cluster, fault)("rack-1")
        cluster.wait_for_redundancy("rack-1")
    cluster.assert_placements_match()
    with run_pgbench_on_all_coordinators(cluster):
        cluster.kill("rack-2")


@pytest.mark.sanitizers
@pytest.mark.parametrize("fault", ["--kill", "--pause"])
def test_checked_load_sees_no_failure_while_a_rack_is_rebuilt(cluster, fault):
    report = run_checked_load(cluster, "--parcels=10000", "--rate=1000", fault, "rack-1")
    assert report["windows"]["whole_run"]["all"]["failed_count"] == 0
    assert report["repairs"]["done_count"] > 0 and report["restore_seconds"] is not None
    assert report["inconsistent_shard_count"] == 0


def test_thousands_of_writes_during_a_throttled_copy_reach_the_new_placement(start_cluster):
    cluster = start_cluster(workers=3, repair_bytes_per_second=1_000_000)
    run_bench_arguments = ["--dir", cluster.directory, "--rate=3000", "--duration=4"]
    run_bench(*run_bench_arguments, "--load", "--shards=1", "--parcels=5000")
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('parcels', 1)")
    (lost_name,), (source_name,) = cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s", [shard_id])

    report = run_bench(*run_bench_arguments, "--fault-at=1", "--kill", lost_name)
    degraded_seconds = [second for second in report["seconds"] if second["degraded_shard_count"]]
    # The first three seconds may fall in the grace period, before the copy.
    assert sum(second["writes"]["request_count"] for second in degraded_seconds[3:]) > 2000
    assert report["windows"]["whole_run"]["all"]["failed_count"] == 0

    summary_sql = "SELECT count(*), sum(event_id), sum(depot_id) FROM parcel_events"
    expected = cluster.query(summary_sql)
    cluster.kill(source_name)
    assert cluster.query(summary_sql) == expected


def test_block_writes_mode_repairs_correctly_but_disrupts_writes(start_cluster):
    cluster = start_cluster(repair_mode="block_writes", repair_bytes_per_second=2_000_000)
    report = run_checked_load(cluster, "--shards=6", "--parcels=10000", "--rate=1000",
                              "--kill", "rack-1")
    assert report["windows"]["incident"]["affected_writes"]["max_ms"] > 500


def test_memory_holder_keeps_no_socket_open_and_exits_with_its_worker(cluster):
    pid = cluster.get_node("worker-1")["pid"]
    holder_pid = int(subprocess.check_output(["pgrep", "--parent", str(pid), "memory-holder"]))
    [descriptor] = Path(f"/proc/{holder_pid}/fd").iterdir()
    assert os.readlink(descriptor).startswith("pipe:")
    cluster.kill("worker-1")
    wait_until(lambda: has_exited(holder_pid), description="the memory holder's exit")


def test_descriptor_table_is_reserved_at_start(cluster):
    status = Path(f"/proc/{cluster.get_node('worker-1')['pid']}/status").read_text()
    assert int(re.search(r"FDSize:\s+(\d+)", status)[1]) >= 1024


def test_rack_that_returns_after_its_repair_gets_its_placements_back_without_a_copy(cluster):
    cluster.load_parcels(12, PARCEL_COUNT)
    placements_sql = "SELECT shard_id, node_name, state FROM kintsugi.placements ORDER BY 1, 2"
    expected = cluster.query(placements_sql)
    with run_pgbench_on_all_coordinators(cluster):
        cluster.kill("rack-1")
        cluster.wait_for_redundancy("rack-1")
        time.sleep(2)  # Leader balancing makes some of the new placements leaders.
        cluster.start()
        wait_until(lambda: cluster.query(placements_sql) == expected, description="the moves")
    assert cluster.query_value("SELECT max(bytes_copied) FROM kintsugi.repairs "
                               "JOIN kintsugi.shards USING (shard_id) "
                               "WHERE replaced_node_name IS NOT NULL AND size_bytes > 65536") == 0
    cluster.assert_placements_match()


def test_rack_that_returns_is_reconciled(cluster):
    pids = [node["pid"] for node in cluster.select_nodes("rack-1")]
    report = run_checked_load(cluster, "--parcels=10000", "--rate=1000", "--fault-command",
                              format_restart_command(cluster, pids, delay_seconds=1))
    assert report["windows"]["whole_run"]["all"]["failed_count"] == 0
    cluster.wait_for_redundancy()


@pytest.mark.sanitizers
def test_acknowledged_writes_survive_sigkill_of_every_node(cluster):
    pids = [node["pid"] for node in cluster.nodes]
    report = run_checked_load(cluster, "--parcels=10000", "--rate=1000", "--fault-command",
                              format_restart_command(cluster, pids, delay_seconds=0))
    assert all(node["pid"] not in pids for node in cluster.nodes)
    assert report["windows"]["before_fault"]["writes"]["request_count"] > 0
    assert report["lost_write_count"] == 0
    wait_until(lambda: cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up") == 9)


def format_restart_command(cluster, pids, delay_seconds):
    start = shlex.join([str(BINARY), "cluster", "start", "--dir", str(cluster.directory)])
    return f"kill -KILL {' '.join(map(str, pids))} && sleep {delay_seconds} && {start}"
