"""`kintsugi bench` against a real PostgreSQL, where each fault's effect is known."""

import json
import shlex
import subprocess

import pytest

from harness import BINARY, run_bench, run_command


def run_with_sql_fault(url, sql, check=True):
    command = shlex.join(["psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url, "--command", sql])
    return run_bench("--url", url, "--load", "--parcels=1000", "--rate=1000", "--duration=4",
                     "--fault-at=2", "--fault-command", command, check=check)


@pytest.mark.sanitizers
def test_correct_server_passes_repeatedly_on_the_same_data(postgres_url):
    report = run_bench("--url", postgres_url, "--load", "--parcels=1000", "--rate=1000",
                       "--duration=3")
    groups = report["windows"]["whole_run"]
    assert groups["all"]["request_count"] == pytest.approx(3000, rel=0.1)
    assert groups["writes"]["request_count"] == pytest.approx(750, rel=0.2)
    assert groups["all"]["failed_count"] == 0

    report = run_bench("--url", postgres_url, "--saturation-fraction=0.5", "--drift=1",
                       "--saturation-duration=1", "--duration=2")
    assert report["offered_rate"] == pytest.approx(report["saturation_rate"] / 2)
    assert report["acknowledged_write_count"] > 0


@pytest.mark.parametrize("sql, counters", [
    ("DELETE FROM parcel_events WHERE event_id > 10", ["lost_write_count", "wrong_answer_count"]),
    ("UPDATE parcels SET scan_count = 0", ["lost_write_count", "wrong_answer_count"]),
    ("DELETE FROM parcel_events WHERE event_id = 1 AND parcel_id = 7", ["lost_write_count"]),
    ("UPDATE parcels SET scan_count = scan_count + 1 WHERE scan_count > 0", ["wrong_answer_count"]),
])
def test_checker_reports_damage(postgres_url, sql, counters):
    report = run_with_sql_fault(postgres_url, sql, check=False)
    assert report["exit_code"] == 1
    assert all(report[counter] > 0 for counter in counters)


def test_transactional_scans_are_checked_for_atomicity(postgres_url):
    arguments = ["--url", postgres_url, "--transactions", "--rate=500", "--duration=1"]
    assert run_bench(*arguments, "--load", "--parcels=1000")["acknowledged_write_count"] > 50
    run_command("psql", "--no-psqlrc", postgres_url, "--command",
                "CREATE RULE drop_events AS ON UPDATE TO parcels DO ALSO DELETE FROM parcel_events "
                "WHERE parcel_id = NEW.parcel_id AND event_id > 10")
    assert run_bench(*arguments, check=False)["wrong_answer_count"] > 0


def test_stall_is_measured_from_the_scheduled_time(postgres_url):
    report = run_with_sql_fault(postgres_url, "LOCK parcels; SELECT pg_sleep(1)")
    assert report["disruption_seconds"] > 0.7
    assert report["windows"]["incident"]["all"]["max_ms"] > 900


def test_lost_connections_are_replaced_and_cause_no_false_alarm(postgres_url):
    report = run_with_sql_fault(postgres_url, """
        LOCK parcels; SELECT pg_sleep(0.2);
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND pid <> pg_backend_pid()""")
    groups = report["windows"]["whole_run"]
    assert groups["all"]["retried_count"] > 0
    assert groups["reads"]["failed_count"] == 0


def test_reference_writes_and_schema_changes_are_checked(postgres_url):
    arguments = ["--url", postgres_url, "--rate=200", "--duration=3", "--reference-writes=10",
                 "--schema-change-interval=1"]
    statements = run_bench(*arguments, "--load", "--parcels=1000")["periodic_statements"]
    for kind in ["reference_writes", "schema_changes"]:
        assert statements[kind]["request_count"] >= 2
        assert statements[kind]["failed_count"] == 0

    run_command("psql", "--no-psqlrc", postgres_url, "--command",
                "CREATE RULE ignore_updates AS ON UPDATE TO depots DO INSTEAD NOTHING")
    assert run_bench(*arguments, check=False)["wrong_answer_count"] > 0


@pytest.mark.parametrize("name", ["coordinator-1", "coordinator-2"])
def test_requests_and_verification_move_off_a_silent_coordinator(cluster, name):
    report = run_bench("--dir", cluster.directory, "--load", "--parcels=1000", "--rate=500",
                       "--duration=4", "--fault-at=1", "--pause", name,
                       "--server-timeout-ms=300", "--no-verify-placements")
    assert report["windows"]["incident"]["reads"]["retried_count"] > 0
    assert report["windows"]["incident"]["reads"]["failed_count"] == 0


@pytest.mark.parametrize("deleted_count", [0, 1])
def test_partitions_share_the_rate_and_merge_their_checks(postgres_url, tmp_path, deleted_count):
    run_command(BINARY, "bench", "--url", postgres_url, "--load", "--parcels=1000", "--duration=0")
    recordings = [tmp_path / str(index) for index in range(3)]
    processes = [subprocess.Popen(
        [BINARY, "bench", "--url", postgres_url, "--rate=1500", "--warmup=0", "--duration=2",
         "--connections=8", "--partitions=3", f"--partition={index}", f"--recording={recording}"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        for index, recording in enumerate(recordings)]
    for process in processes:
        assert process.stdout.readline().startswith("Waiting for a line")
    run_command("psql", "--no-psqlrc", postgres_url, "--command",
                f"DELETE FROM parcel_events WHERE parcel_id = 8 AND event_id <= {deleted_count}")
    for process in processes:
        print(file=process.stdin, flush=True)
    for process in processes:
        process.communicate()
    assert [process.returncode for process in processes] == [0, 0, deleted_count]

    report_file = tmp_path / "report.json"
    merge = subprocess.run([BINARY, "bench-merge", f"--json={report_file}", *recordings])
    assert merge.returncode == deleted_count
    report = json.loads(report_file.read_text())
    assert report["lost_write_count"] == deleted_count
    assert report["windows"]["whole_run"]["all"]["request_count"] == pytest.approx(3000, rel=0.1)
