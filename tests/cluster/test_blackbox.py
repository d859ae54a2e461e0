"""Runs the black-box checker of tests/blackbox while local nodes fail under load.

$KINTSUGI_FAULT_ROUNDS repeats all faults, and $KINTSUGI_FAULT_SEED changes their order and targets.
$KINTSUGI_FAULT_SETTINGS holds settings of the nodes, as key=value pairs separated by spaces.
"""

import json
import os
import random
import shutil
import time
from pathlib import Path

import pytest

from blackbox_checker import Checker
from harness import wait_until

ROUND_COUNT = int(os.environ.get("KINTSUGI_FAULT_ROUNDS", 1))
SEED = int(os.environ.get("KINTSUGI_FAULT_SEED", 0))
SETTINGS = dict(pair.split("=") for pair in os.environ.get("KINTSUGI_FAULT_SETTINGS", "").split())
# Longer than the 10 s in which a dead coordinator's locks must be released.
COORDINATOR_OUTAGE_SECONDS = 13


class FaultDriver:
    """Each fault method returns with all nodes running, but perhaps not yet recovered."""

    def __init__(self, cluster, checker, generator):
        self._cluster = cluster
        self._checker = checker
        self._generator = generator
        self.damaged_names = set()

    def _choose_target(self, scope):
        if scope == "all":
            return self._cluster.get_node_names()
        if scope == "primary":
            self._checker.run("wait")
            return [self._cluster.get_primary_name()]
        if scope == "rack":
            return [self._generator.choice(self._cluster.nodes[3:])["rack"]]
        return [self._generator.choice(self._cluster.get_node_names(scope))]

    def _sleep(self, duration=None):
        time.sleep(duration or self._generator.uniform(0.2, 4))

    def kill(self, scope, duration=None):
        names = self._choose_target(scope)
        self._cluster.kill(*names)
        self._sleep(duration)
        if scope == "all":
            self._cluster.start()
        else:
            self._cluster.start_node(*names)

    def pause(self, scope, duration=None):
        names = self._choose_target(scope)
        start_time = time.monotonic()
        self._cluster.pause(*names)
        self._sleep(duration)
        self._cluster.resume(*names)
        self._checker.run("paused", str(start_time),
                          *(node["name"] for node in self._cluster.select_nodes(*names)))

    def restart_gracefully(self, scope):
        names = self._choose_target(scope)
        self._cluster.terminate(*names)
        self._cluster.start_node(*names)

    def kill_during_repair(self, scope):
        """Kills a second node while the placements of a dead worker are being rebuilt."""
        first_name, second_name = self._choose_target("worker") + self._choose_target(scope)
        self._cluster.kill(first_name)
        time.sleep(self._generator.uniform(2, 3))
        self._cluster.restart(second_name)
        if first_name != second_name:
            self._cluster.start_node(first_name)

    def _has_only_active_placement(self, name):
        return bool(self._cluster.query(
            "SELECT shard_id FROM kintsugi.placements JOIN kintsugi.shards USING (shard_id) "
            "WHERE node_name = %s AND state = 'active' AND active_placement_count = 1", [name]))

    def _kill_redundant_node(self, name):
        role = self._cluster.get_node(name)["role"]
        while True:
            self._checker.run("wait")
            self._cluster.kill(name)
            if role == "coordinator" or not self._has_only_active_placement(name):
                break
            self._cluster.start_node(name)

    def replace_disk(self, role, is_empty):
        """Restarts a node with an empty or old disk, at a time when the promises cover its loss."""
        name, = self._choose_target(role)
        data_directory = self._cluster.get_node(name)["data_directory"]
        old_directory = f"{data_directory}.old"
        if not is_empty:
            self._cluster.kill(name)
            shutil.copytree(data_directory, old_directory)
            self._cluster.start_node(name)
            time.sleep(2)
        self._kill_redundant_node(name)
        shutil.rmtree(data_directory)
        if not is_empty:
            shutil.move(old_directory, data_directory)
        self._cluster.start_node(name)
        self._checker.run("wait")

    def kill_coordinator_past_lock_limit(self, fault):
        self._checker.run("wait")
        time.sleep(2)
        fault("primary", COORDINATOR_OUTAGE_SECONDS)

    def rebuild_placements(self):
        self._checker.run("repair", "--duration=6")

    def _list_shard_files(self, name):
        return sorted(Path(self._cluster.get_node(name)["data_directory"]).glob("shards/*.db"))

    def damage_shard_files(self):
        """Restarts a worker with flipped bits, and waits until no damaged placement is left."""
        names = self._cluster.get_node_names("worker")
        name = self._generator.choice(wait_until(
            lambda: list(filter(self._list_shard_files, names)), description="a checkpoint"))
        self._kill_redundant_node(name)
        self.damaged_names.add(name)
        for path in self._list_shard_files(name):
            content = bytearray(path.read_bytes())
            for _ in range(10):
                content[self._generator.randrange(len(content))] ^= 1
            path.write_bytes(content)
        self._cluster.start_node(name)
        self._checker.run("wait")
        wait_until(lambda: self._cluster.query_value(
            "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()"))
        self._checker.run("wait")

    def drain_and_rebalance(self):
        self._checker.run("wait")
        names = self._choose_target("worker")
        self._cluster.query("SELECT kintsugi.drain_worker(%s, wait => false)", names)
        self.kill("worker")
        self._cluster.query("SELECT kintsugi.drain_worker(%s)", names)
        self._cluster.query("SELECT kintsugi.undrain_worker(%s)", names)
        self._cluster.query("SELECT kintsugi.rebalance()")

    def _list_voters(self, coordinator):
        return [name for name, in self._cluster.query(
            "SELECT node_name FROM kintsugi.nodes WHERE is_voter", coordinator=coordinator)]

    def _start_with_empty_disk(self, name):
        shutil.rmtree(self._cluster.get_node(name)["data_directory"])
        self._cluster.start_node(name)

    def run_membership_round(self):
        """Each removed coordinator is added again, because the checker reads through all."""
        cluster = self._cluster
        names = cluster.get_node_names("coordinator")
        self._sleep()
        cluster.remove_coordinator(names[-1])
        self.kill("worker")
        assert cluster.add_coordinator() == names[-1]

        primary, = self._choose_target("primary")
        cluster.terminate(primary)
        cluster.query("SELECT kintsugi.remove_coordinator(%s)", [primary],
                      max(set(names) - {primary}))
        self._sleep()
        self._start_with_empty_disk(primary)

        primary, = self._choose_target("primary")
        observer = max(set(names) - {primary})
        cluster.kill(primary)
        wait_until(lambda: primary not in self._list_voters(observer), 30, "a change of voters")
        voter = self._generator.choice(self._list_voters(observer))
        cluster.kill(voter)
        self._start_with_empty_disk(voter)
        assert len(self._list_voters(voter)) == 3
        self.kill("worker")
        cluster.start_node(primary)

    def run_maintenance_round(self):
        self.drain_and_rebalance()
        self.damage_shard_files()
        self.damage_shard_files()

    def run_round(self):
        faults = [(fault, scope) for fault in (self.kill, self.pause)
                  for scope in ("worker", "rack", "coordinator", "all")]
        faults += [(fault, role) for fault in (self.restart_gracefully, self.kill_during_repair)
                   for role in ("worker", "coordinator")]
        faults += [(self.replace_disk, role, is_empty) for role in ("worker", "coordinator")
                   for is_empty in (False, True)]
        faults += [(self.kill_coordinator_past_lock_limit, self.kill),
                   (self.kill_coordinator_past_lock_limit, self.pause), (self.rebuild_placements,)]
        self._generator.shuffle(faults)
        for fault, *arguments in faults:
            print(f"{time.monotonic():.3f} ({time.strftime('%T', time.gmtime())})", fault.__name__,
                  *(getattr(argument, "__name__", argument) for argument in arguments))
            fault(*arguments)
            time.sleep(self._generator.uniform(0.5, 2))


def check_rounds_under_load(start_cluster, tmp_path, run_round, added_coordinator_count=0,
                            **settings):
    """Returns the report, after asserting that it covers every workload and has no violation."""
    cluster = start_cluster(repair_bytes_per_second=8_000_000, **settings | SETTINGS)
    for _ in range(added_coordinator_count):
        cluster.add_coordinator()
    checker = Checker(tmp_path)
    checker.run("setup", *cluster.urls, "--shards=12")
    with checker.record_history(f"--duration={600 * ROUND_COUNT}"):
        driver = FaultDriver(cluster, checker, random.Random(SEED))
        for _ in range(ROUND_COUNT):
            run_round(driver)

    report = checker.build_report()
    print(json.dumps(report, indent=1))
    assert report["violations"] == {}
    # Repair hides a failed replay from the clients.
    assert cluster.list_placement_faults(driver.damaged_names) == []
    assert bool(cluster.list_placement_faults()) == bool(driver.damaged_names)
    for kind in ("append", "read", "audit", "transfer", "insert_child", "delete_parent",
                 "read_balances", "repeatable_read", "self_join", "read_steps", "write_step",
                 "truncate", "read_default", "insert_events", "count_events", "read_counter",
                 "next_value", "scan", "read_column", "read_bulk_load", "read_session_state",
                 "generated", "migration", "read_migrations", "deferred_insert", "advisory_lock",
                 "guarded_append"):
        assert report["outcomes"][kind]["acknowledged"] > 0
    assert report["repairs"]["done"] > 0
    return report


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_while_nodes_fail_under_load(start_cluster, tmp_path):
    report = check_rounds_under_load(start_cluster, tmp_path, FaultDriver.run_round)
    assert report["repair_window_write_count"] > 0
    assert report["lock_takeover_count"] > 0


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_through_moves_and_damaged_files(start_cluster, tmp_path):
    """The cache is smaller than the data, so that workers read their shard files."""
    check_rounds_under_load(start_cluster, tmp_path, FaultDriver.run_maintenance_round,
                            cache_size_bytes=2 << 20)


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_while_coordinators_are_added_and_removed(start_cluster, tmp_path):
    check_rounds_under_load(start_cluster, tmp_path, FaultDriver.run_membership_round,
                            added_coordinator_count=2)


def test_checker_reports_a_rollback_of_every_disk(cluster, tmp_path):
    checker = Checker(tmp_path / "record")
    checker.run("setup", *cluster.urls, "--shards=4", "--static-rows=10")
    data_directories = {node["name"]: node["data_directory"] for node in cluster.nodes}
    cluster.stop()
    for name, directory in data_directories.items():
        shutil.copytree(directory, tmp_path / name)
    cluster.start()
    checker.run("wait")
    checker.run("record", "--duration=3")
    cluster.stop()
    for name, directory in data_directories.items():
        shutil.rmtree(directory)
        shutil.move(tmp_path / name, directory)
    cluster.start()

    for options in ([], ["--overlapping-faults"]):
        result = checker.run("check", *options, check=False)
        assert result.returncode == 1
        assert {"lost_write", "uncommitted_read"} <= json.loads(result.stdout)["violations"].keys()
