"""Runs the black-box checker while faults of processes, links, disks and clocks overlap.

$KINTSUGI_FAULT_ROUNDS, $KINTSUGI_FAULT_SEED and $KINTSUGI_FAULT_SETTINGS are those of
test_blackbox.py. $KINTSUGI_FAULT_KINDS selects among fault_injector.FAULTS, separated by spaces.
"""

import json
import os

import pytest

from blackbox_checker import Checker
from fault_injector import FAULTS, FaultInjector
from routed_cluster import run_routed_cluster
from routed_network import LinkConditions, can_create_network, list_links
from test_blackbox import ROUND_COUNT, SEED, SETTINGS

FAULT_KINDS = os.environ.get("KINTSUGI_FAULT_KINDS", "").split() or FAULTS
ROUND_SECONDS = 15


@pytest.mark.skipif(not can_create_network(), reason="network namespaces need root")
@pytest.mark.timeout(600 * ROUND_COUNT)
def test_answers_are_right_while_faults_overlap(tmp_path):
    with run_routed_cluster(repair_bytes_per_second=8_000_000, **SETTINGS) as cluster:
        checker = Checker(tmp_path)
        checker.run("setup", *cluster.urls, "--shards=6", "--static-rows=2000")
        names = cluster.get_node_names()
        cluster.network.set_conditions("distance", list_links(names, names),
                                       LinkConditions(delay_ms=0.5, jitter_ms=1))
        injector = FaultInjector(cluster, SEED, max_fault_seconds=13 if ROUND_COUNT > 1 else 4,
                                 max_gap_seconds=3)
        with checker.record_history(f"--duration={600 * ROUND_COUNT}"):
            for _ in range(ROUND_COUNT):
                checker.run("wait")
                injector.run_phase(FAULT_KINDS, ROUND_SECONDS, thread_count=3)
        for start, end, node_names in injector.fault_intervals:
            checker.run("fault", str(start), str(end), *node_names)
        report = checker.build_report("--overlapping-faults")
        print(json.dumps({**report, "faults": injector.fault_counts}, indent=1))
        assert report["violations"] == {}
        assert cluster.list_placement_faults() == []
        outcome_counts = report["outcomes"]["append"]
        assert 4 * outcome_counts["acknowledged"] > sum(outcome_counts.values())
