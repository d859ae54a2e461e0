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
