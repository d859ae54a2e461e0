"""55000 is expected only from a shard without a usable placement."""

import pytest

from .checks import check_error_codes
from .history import ACKNOWLEDGED, REFUSED, Operation


@pytest.mark.parametrize("placement, poll_time, paused_name, is_expected", [
    (["7", "worker-1", "f"], 10, None, True),
    (["7", "worker-1", "t"], 10, "worker-1", True),
    (["7", "worker-1", "t"], 10, "worker-2", False),
    (["8", "worker-1", "f"], 10, "worker-1", False),
    (["7", "worker-1", "f"], 5, None, False)])
def test_a_refusal_needs_an_outage_of_its_shard(placement, poll_time, paused_name, is_expected):
    operations = [
        Operation("read", 0, 10, 11, REFUSED, "55000: shard 7 is unavailable: reason", {}),
        Operation("outage_poll", 0, poll_time, poll_time, ACKNOWLEDGED, "", [placement]),
        Operation("pause", 0, 9, 12, ACKNOWLEDGED, "", [paused_name])]
    assert (not list(check_error_codes(operations))) == is_expected


@pytest.mark.parametrize("error, fault_end, node_name, is_expected", [
    ("55000: shard 7 is unavailable: reason", 41, "worker-1", True),
    ("55000: shard 7 is unavailable: reason", 39, "worker-1", False),
    ("55000: shard 7 is unavailable: reason", 41, "worker-2", False),
    ("55000: another cause", 41, "worker-1", False),
    ("55P03: lock timeout", 41, "worker-2", True),
    ("55P03: lock timeout", 39, "worker-2", False),
    ("55P03: lock timeout", 41, "coordinator-1", False)])
def test_a_refusal_needs_a_recent_fault_of_its_workers(error, fault_end, node_name, is_expected):
    operations = [
        Operation("placement_poll", 0, 1, 1, ACKNOWLEDGED, "", {"7": ["worker-2"]}),
        Operation("placement_poll", 0, 2, 2, ACKNOWLEDGED, "", {"7": ["worker-1"]}),
        Operation("fault", 0, 30, fault_end, ACKNOWLEDGED, "", [node_name]),
        Operation("read", 0, 50, 51, REFUSED, error, {})]
    assert (not list(check_error_codes(operations))) == is_expected
