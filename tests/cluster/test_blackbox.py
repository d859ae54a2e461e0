"""Runs the black-box checker of tests/blackbox while local nodes fail under load.

$KINTSUGI_FAULT_ROUNDS repeats all faults, and $KINTSUGI_FAULT_SEED changes their order and targets.
$KINTSUGI_FAULT_SETTINGS holds settings of the nodes, as key=value pairs separated by spaces.
"""

import json
import os
import random
import shutil
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from blackbox.checks import EXPECTED_CODES, LOCK_NOT_AVAILABLE, QUERY_CANCELED, SHARD_UNAVAILABLE
from blackbox.client import Client, QueryError
from blackbox.history import ACKNOWLEDGED, read_history
from blackbox_checker import Checker
from harness import wait_until

ROUND_COUNT = int(os.environ.get("KINTSUGI_FAULT_ROUNDS", 1))
SEED = int(os.environ.get("KINTSUGI_FAULT_SEED", 0))
SETTINGS = dict(pair.split("=") for pair in os.environ.get("KINTSUGI_FAULT_SETTINGS", "").split())
# Longer than the 10 s in which a dead coordinator's locks must be released.
COORDINATOR_OUTAGE_SECONDS = 13
PAGE_SIZE = 4096
MIN_SPLIT_COUNT = 10
UNDEFINED_OBJECT = "42704"
# A shard is undefined if a split has completed after its statement had lost the connection.
INTERRUPTION_CODES = {*EXPECTED_CODES, SHARD_UNAVAILABLE, LOCK_NOT_AVAILABLE, QUERY_CANCELED,
                      UNDEFINED_OBJECT}
REQUIRED_KINDS = {
    "append", "read", "audit", "transfer", "insert_child", "delete_parent", "read_balances",
    "repeatable_read", "self_join", "read_steps", "write_step", "truncate", "read_default",
    "insert_events", "count_events", "read_counter", "next_value", "scan", "read_column",
    "read_bulk_load", "read_session_state", "generated", "migration", "read_migrations",
    "deferred_insert", "advisory_lock", "guarded_append"}


def get_page(content, page_number):
    return content[(page_number - 1) * PAGE_SIZE:page_number * PAGE_SIZE]


def list_free_pages(content):
    """Returns the page numbers of the freelist in the content of an SQLite file."""
    page_numbers = []
    trunk_number, = struct.unpack_from(">I", content, 32)
    while trunk_number != 0:
        page_numbers.append(trunk_number)
        trunk = get_page(content, trunk_number)
        trunk_number, leaf_count = struct.unpack_from(">II", trunk)
        page_numbers += struct.unpack_from(f">{leaf_count}I", trunk, 8)
    return page_numbers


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

    def _flip_bits(self, path):
        """Returns the content of each damaged page by its page number."""
        content = bytearray(path.read_bytes())
        offsets = [self._generator.randrange(len(content)) for _ in range(10)]
        for offset in offsets:
            content[offset] ^= 1
        path.write_bytes(content)
        page_numbers = [offset // PAGE_SIZE + 1 for offset in offsets]
        return {number: get_page(content, number) for number in page_numbers}

    def _list_active_damaged_pages(self, name, damaged_files):
        """Returns the pages of damaged_files that an active placement on worker `name` uses."""
        shard_ids = {shard_id for shard_id, in self._cluster.query(
            "SELECT shard_id FROM kintsugi.placements WHERE node_name = %s AND state = 'active'",
            [name])}
        contents = {path: path.read_bytes() for path in damaged_files
                    if int(path.stem) in shard_ids and path.exists()}
        return [(path, number) for path, content in contents.items()
                for number, page in damaged_files[path].items()
                if get_page(content, number) == page and number not in list_free_pages(content)]

    def _damage_worker(self):
        """Restarts a worker with flipped bits, and returns whether it has logged a fault."""
        names = self._cluster.get_node_names("worker")
        name = self._generator.choice(wait_until(
            lambda: list(filter(self._list_shard_files, names)), description="a checkpoint"))
        self._kill_redundant_node(name)
        self.damaged_names.add(name)
        fault_count = len(self._cluster.list_placement_faults())
        damaged_files = {path: self._flip_bits(path) for path in self._list_shard_files(name)}
        self._cluster.start_node(name)
        self._checker.run("wait")
        wait_until(lambda: self._cluster.query_value(
            "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()"))
        self._checker.run("wait")
        if len(self._cluster.list_placement_faults()) > fault_count:
            return True
        assert self._list_active_damaged_pages(name, damaged_files) == []
        return False

    def damage_shard_files(self):
        """Repeats until a fault is logged: free pages and replaced files are never read."""
        wait_until(self._damage_worker, 120, "a placement fault")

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

    def _try_statement(self, sql, timeout_seconds=5):
        """Returns the rows of sql, or None if a fault or the clients' work has interrupted it."""
        with Client(self._cluster.url, 60) as client:
            try:
                client.execute(f"SET statement_timeout = '{timeout_seconds}s'")
                return client.execute(sql)
            except QueryError as error:
                print(time.strftime("%T", time.gmtime()), sql, error)
                assert error.code in INTERRUPTION_CODES, error
                return None

    def _split_shards(self, are_faults_finished):
        """A split that the clients' schema changes keep abandoning gives way to another one."""
        split_count, deadline = 0, time.monotonic() + 400
        while split_count < MIN_SPLIT_COUNT or not are_faults_finished.is_set():
            assert time.monotonic() < deadline, f"only {split_count} splits have completed"
            shards = self._try_statement(
                "SELECT shard_id FROM kintsugi.shards WHERE shard_id > 1 ORDER BY random() LIMIT 1")
            if shards and self._try_statement(f"SELECT kintsugi.split_shard({shards[0][0]})"):
                split_count += 1
            time.sleep(0.2)

    def run_split_round(self):
        """Events are found through a global index, and each step changes an entry of another."""
        for table, column in [("events", "write_id"), ("steps", "value")]:
            sql = (f"CREATE INDEX IF NOT EXISTS global_{table} ON {table} ({column}) "
                   "WITH (global = true)")
            wait_until(lambda: self._try_statement(sql, timeout_seconds=50) is not None, 200, sql)
        faults = [(self.kill, "worker", 4), (self.pause, "worker"), (self.kill, "primary"),
                  (self.restart_gracefully, "worker")]
        self._generator.shuffle(faults)
        are_faults_finished = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            splits = pool.submit(self._split_shards, are_faults_finished)
            try:
                for fault, *arguments in faults:
                    self._checker.run("wait")
                    self._sleep()
                    fault(*arguments)
            finally:
                are_faults_finished.set()
            splits.result()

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
        # A rare workload runs only a few times in a round, and each run may meet a fault.
        wait_until(lambda: REQUIRED_KINDS <= {operation.kind for operation in read_history(tmp_path)
                                              if operation.outcome == ACKNOWLEDGED},
                   description="an acknowledged operation of each kind")

    report = checker.build_report()
    print(json.dumps(report, indent=1))
    assert report["violations"] == {}
    # Repair hides a failed replay from the clients.
    assert cluster.list_placement_faults(driver.damaged_names) == []
    assert bool(cluster.list_placement_faults()) == bool(driver.damaged_names)
    for kind in REQUIRED_KINDS:
        assert report["outcomes"][kind]["acknowledged"] > 0
    assert report["repairs"]["done"] > 0
    return report


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_while_nodes_fail_under_load(start_cluster, tmp_path):
    report = check_rounds_under_load(start_cluster, tmp_path, FaultDriver.run_round)
    assert report["repair_window_write_count"] > 0
    assert report["repair_window_write_seconds"]["probes_on_repaired_shard"]["count"] > 0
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


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_through_splits_with_a_global_index(start_cluster, tmp_path):
    check_rounds_under_load(start_cluster, tmp_path, FaultDriver.run_split_round)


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
