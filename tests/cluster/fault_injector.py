"""Random faults of a RoutedCluster's processes, links, disks and clocks, several at a time."""

import contextlib
import random
import re
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from blackbox.client import Client, QueryError
from harness import BINARY, REPOSITORY, wait_until
from process_status import is_stopped
from routed_network import PARTITION, LinkConditions, list_links

# Around the heartbeats' timeouts, failure_timeout_ms, repair_grace_ms, session_lease_ms and the
# replacement of a voter.
FAULT_SECONDS = (0.05, 0.15, 0.4, 0.4, 1, 1, 2.5, 2.5, 3.5, 3.5, 6, 13)
DELAYS_MS = (5, 20, 20, 50, 50, 120, 250, 600, 1500, 3500)
CLOCK_OFFSET_SECONDS = (0.5, 5, 60, 3600, 400 * 86400)
PROBE_DIRECTORIES = {"coordinator": ("coordinator", "metadata"),
                     "worker": ("repair", "replication", "shard", "storage")}
PROBE_TIMEOUT = 6
DEACTIVATION_TIMEOUT = 8


def list_probes(role):
    """Returns the probes of that role's source directories that BINARY has too."""
    binary = BINARY.read_bytes()
    names = {name for directory in PROBE_DIRECTORIES[role]
             for path in (REPOSITORY / "src" / directory).rglob("*.cc")
             for name in re.findall(r'PROBE\("([\w.]+)"', path.read_text())}
    return sorted(name for name in names if f"{name}\0".encode() in binary)


class FaultInjector:
    """Each inject_ method applies one fault and ends it. Several may run at once."""

    def __init__(self, cluster, seed, max_fault_seconds, max_gap_seconds):
        self._cluster = cluster
        self._thread_state = threading.local()
        self._thread_state.generator = random.Random(seed)
        self._durations = [seconds for seconds in FAULT_SECONDS if seconds <= max_fault_seconds]
        self._max_gap_seconds = max_gap_seconds
        self._names = cluster.get_node_names()
        self._workers = cluster.get_node_names("worker")
        self._coordinators = cluster.get_node_names("coordinator")
        self._process_locks = {name: threading.Lock() for name in self._names}
        self._probes = {role: list_probes(role) for role in PROBE_DIRECTORIES}
        # Held from the loss of a disk until the next phase: the promises cover one at a time.
        self._disk_loss_lock = threading.Lock()
        self._drained_names = set()
        self.fault_counts = Counter()
        self.fault_intervals = []  # (start, end, node names) of the faults of processes and links.

    @property
    def _generator(self):
        """Each thread has its own, so that its draws do not depend on the other threads' timing."""
        return self._thread_state.generator

    def run_phase(self, faults, seconds, thread_count):
        """The cluster must be healthy before. Afterwards all nodes run, and no link has a fault."""
        deadline = time.monotonic() + seconds
        self._disk_loss_lock = threading.Lock()

        def inject_until_deadline(seed):
            self._thread_state.generator = random.Random(seed)
            while time.monotonic() < deadline:
                time.sleep(self._generator.uniform(0, self._max_gap_seconds))
                getattr(self, f"inject_{self._generator.choice(faults)}")()

        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(inject_until_deadline,
                              [self._generator.random() for _ in range(thread_count)]))
        assert [name for name in self._names if not self._cluster.is_running(name)] == []
        while self._drained_names:
            sql = f"SELECT kintsugi.undrain_worker('{self._drained_names.pop()}')"
            wait_until(lambda: self._try_query(sql, timeout=30), 120, sql)

    def _log_event(self, *details):
        timestamp = f"{time.strftime('%T', time.gmtime())}.{int(time.time() % 1 * 1000):03}"
        print(" ".join(map(str, [f"{time.monotonic():.3f} ({timestamp})", *details])), flush=True)

    def _log_fault(self, kind, *details):
        self.fault_counts[kind] += 1
        self._log_event(kind, *details)

    def _hold_fault(self, kind, *details):
        seconds = self._generator.choice(self._durations) * self._generator.uniform(0.8, 1.2)
        self._log_fault(kind, f"for {seconds:.2f} s", *details)
        time.sleep(seconds)

    def _try_query(self, *statements, timeout=1):
        """Returns the last statement's rows from a random coordinator, or None after an error."""
        with (Client(self._generator.choice(self._cluster.urls), timeout) as client,
              contextlib.suppress(QueryError)):
            return [client.execute(sql) for sql in statements][-1]

    def _select_names(self, sql):
        return [name for name, in self._try_query(sql, timeout=0.3) or []]

    def _choose_targets(self):
        choose = self._generator.choice
        worker, coordinator = choose(self._workers), choose(self._coordinators)
        rack = [node["name"] for node in
                self._cluster.select_nodes(self._cluster.get_node(worker)["rack"])]
        primary = self._select_names("SELECT node_name FROM kintsugi.nodes WHERE is_primary")
        sole_leader = self._select_names(
            "SELECT node_name FROM kintsugi.placements JOIN kintsugi.shards USING (shard_id) "
            "WHERE state = 'active' AND active_placement_count = 1 LIMIT 1")
        candidates = [[worker]] * 4 + [rack, sole_leader] * 2 + [
            [coordinator], primary, rack + primary, self._generator.sample(self._names, 2)]
        return choose(candidates) or [worker]

    def _choose_links(self):
        """Returns links of some nodes, and their description."""
        names = self._choose_targets()
        others = [name for name in self._generator.choice(
            [self._names, self._names, self._workers, self._coordinators,
             self._generator.sample(self._names, 3)]) if name not in names]
        is_one_way = self._generator.random() < 0.4
        sources, destinations = self._generator.sample([names, others], 2)
        return (list_links(sources, destinations, is_one_way),
                f"{','.join(sources)} {'->' if is_one_way else '<->'} {','.join(destinations)}")

    @contextlib.contextmanager
    def _record_interval(self, names):
        start = time.monotonic()
        yield
        if names:
            self.fault_intervals.append((start, time.monotonic(), sorted(names)))

    @contextlib.contextmanager
    def _reserve_processes(self, names):
        """Yields those of names that have no other fault of their process."""
        reserved = [name for name in names if self._process_locks[name].acquire(blocking=False)]
        try:
            with self._record_interval(reserved):
                yield reserved
        finally:
            for name in reserved:
                self._process_locks[name].release()

    def _restart_nodes(self, kind, candidates, signal_number=signal.SIGKILL):
        with self._reserve_processes(candidates) as names:
            if names:
                self._cluster.kill(*names, signal_number=signal_number)
                self._hold_fault(kind, *names)
                self._cluster.start_node(*names)

    def inject_kill(self):
        self._restart_nodes("kill", self._choose_targets())

    def inject_kill_all(self):
        self._restart_nodes("kill_all", self._generator.choice(
            [self._names, self._workers, self._coordinators]))

    def inject_terminate(self):
        self._restart_nodes("terminate", self._choose_targets(), signal.SIGTERM)

    def _pause_nodes(self, kind, candidates):
        with self._reserve_processes(candidates) as names:
            if names:
                self._cluster.pause(*names)
                self._hold_fault(kind, *names)
                self._cluster.resume(*names)

    def inject_pause(self):
        self._pause_nodes("pause", self._choose_targets())

    def _isolate_nodes(self, kind, names):
        with self._record_interval(names), self._cluster.network.isolate_hosts(*names):
            self._hold_fault(kind, *names)

    def inject_shard_outage(self):
        """Kills, pauses or cuts off all active placements of one shard."""
        names = self._select_names(
            "SELECT node_name FROM kintsugi.placements WHERE state = 'active' AND shard_id = "
            "(SELECT shard_id FROM kintsugi.shards "
            f"ORDER BY md5(shard_id || '{self._generator.random()}') LIMIT 1)")
        kind, inject = self._generator.choice([
            ("kill", self._restart_nodes), ("pause", self._pause_nodes),
            ("partition", self._isolate_nodes)])
        inject(f"shard_{kind}", names)

    def inject_probe(self):
        """Restarts a node so that it kills or pauses itself at one step of a protocol."""
        cluster, choose = self._cluster, self._generator.choice
        with self._reserve_processes([choose(self._names)]) as names:
            for node in map(cluster.get_node, names):
                name = node["name"]
                fault = f"{choose(['kill', 'pause'])}:{choose(self._probes[node['role']])}"
                cluster.kill(name)
                self._log_fault("kill", name)
                cluster.start_node(name, fault=fault)
                try:
                    wait_until(lambda: is_stopped(node["pid"]), PROBE_TIMEOUT, fault)
                    self._hold_fault("probe", name, fault)
                    (cluster.resume if fault.startswith("pause") else cluster.kill)(name)
                except TimeoutError:
                    cluster.kill(name)
                    self._log_fault("kill", name)
                cluster.start_node(name)

    def _degrade_links(self, kind, conditions):
        links, description = self._choose_links()
        with (self._record_interval({name for link in links for name in link}),
              self._cluster.network.apply_conditions(links, conditions)):
            self._hold_fault(kind, description,
                             {key: value for key, value in conditions._asdict().items() if value})

    def inject_partition(self):
        self._degrade_links("partition", self._generator.choice([
            PARTITION, PARTITION, LinkConditions(tcp_loss_percent=100),
            LinkConditions(udp_loss_percent=100)]))

    def inject_loss(self):
        percent = self._generator.choice([1, 3, 10, 30])
        self._degrade_links("loss",
                            LinkConditions(tcp_loss_percent=percent, udp_loss_percent=percent))

    def inject_reset(self):
        self._degrade_links("reset",
                            LinkConditions(reset_percent=self._generator.choice([1, 5, 100])))

    def inject_delay(self):
        delay_ms, percent = self._generator.choice(DELAYS_MS), self._generator.choice([0, 0, 10])
        self._degrade_links("delay", LinkConditions(
            delay_ms, jitter_ms=self._generator.choice([0, delay_ms / 4, delay_ms]),
            duplicate_percent=percent, reorder_percent=percent))

    def inject_slow_link(self):
        self._degrade_links("slow_link",
                            LinkConditions(bytes_per_second=self._generator.choice([1e6, 5e6])))

    def inject_clock(self):
        """Half of the offsets stay, so that later faults meet wrong clocks."""
        names = self._choose_targets()
        seconds = self._generator.choice(CLOCK_OFFSET_SECONDS) * self._generator.choice([-1, 1])
        for name in names:
            self._cluster.set_clock_offset(name, seconds)
        if self._generator.random() < 0.5:
            self._log_fault("clock", seconds, *names)
            return
        self._hold_fault("clock", seconds, *names)
        for name in names:
            self._cluster.set_clock_offset(name, 0)

    def inject_move(self):
        placements = self._try_query(
            "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active'") or []
        for shard_id, name in self._generator.sample(placements, min(len(placements), 5)):
            call = self._generator.choice(
                [f"repair_placement({shard_id}, '{self._generator.choice(self._workers)}')"] * 4
                + [f"deactivate_placement({shard_id}, '{name}')", "rebalance(wait => false)"])
            self._log_fault("move", call)
            self._try_query(f"SELECT kintsugi.{call}", timeout=0.5)

    def inject_drain(self):
        """Drains one worker until the end of the phase."""
        if not self._drained_names:
            name = self._generator.choice(self._workers)
            self._drained_names.add(name)
            self._log_fault("drain", name)
            self._try_query(f"SELECT kintsugi.drain_worker('{name}', wait => false)")

    def _wait_until_disk_is_redundant(self, name):
        """Returns whether the stopped node has no active placement within DEACTIVATION_TIMEOUT."""
        def has_no_active_placement():
            # The change of the metadata keeps a lagging coordinator from answering.
            return self._try_query(
                "SELECT kintsugi.resume_repairs()",
                "SELECT count(*) FROM kintsugi.placements "
                f"WHERE state = 'active' AND node_name = '{name}'") == [["0"]]

        with contextlib.suppress(TimeoutError):
            return name in self._coordinators or wait_until(has_no_active_placement,
                                                            DEACTIVATION_TIMEOUT)

    def _replace_disk(self, kind):
        cluster = self._cluster
        with self._reserve_processes([self._generator.choice(self._names)]) as names:
            if not names or not self._disk_loss_lock.acquire(blocking=False):
                return
            name, = names
            data_directory = cluster.get_node(name)["data_directory"]
            replacement = cluster.directory / "replacement_disk"
            replacement.mkdir(mode=0o700)
            if kind == "old_disk":
                cluster.pause(name)
                self._log_event("copy of the disk of", name)
                shutil.copytree(data_directory, replacement, dirs_exist_ok=True)
                cluster.resume(name)
                time.sleep(self._generator.choice(self._durations))
            cluster.kill(name)
            self._log_fault("kill", name)
            if self._wait_until_disk_is_redundant(name):
                self._log_fault(kind, name)
                shutil.rmtree(data_directory)
                replacement.rename(data_directory)
            else:
                shutil.rmtree(replacement)
            cluster.start_node(name)

    def inject_old_disk(self):
        self._replace_disk("old_disk")

    def inject_empty_disk(self):
        self._replace_disk("empty_disk")


FAULTS = [name.removeprefix("inject_") for name in vars(FaultInjector)
          if name.startswith("inject_")]
