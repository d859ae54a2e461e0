"""Open bugs of damaged pages and of failovers on a busy machine."""

import os
from unittest import mock

from harness import run_command, wait_until
from limit_checks import MIB
from open_bugs import expect_fixed, mark_open_bug
from test_page_recovery import wait_for_checkpoint
from test_shard_files import create_shard, flip_bit


@mark_open_bug("damaged-page-blocks-repair")
def test_a_sole_placement_with_a_damaged_table_gets_a_peer(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, racks=3, cache_size_bytes=MIB,
                            balance_leaders=False, scrub_bytes_per_second=0, repair_grace_ms=200)
    shard_id, leader, follower = create_shard(cluster)
    flip_bit(wait_for_checkpoint(cluster, leader, shard_id))
    cluster.kill(follower)
    phases = wait_until(lambda: cluster.query(
        "SELECT phase FROM kintsugi.repairs WHERE shard_id = %s AND target_node_name <> %s "
        "AND (phase = 'done' OR strpos(end_reason, 'XX001') > 0)", [shard_id, follower]))
    expect_fixed(("done",) in phases, "the intact rows have one copy")


def test_a_silent_rack_on_a_busy_machine_is_suspected(start_cluster, tmp_path):
    library = tmp_path / "one_core.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, "-xc", "-", input="""
        #include <unistd.h>
        long __sysconf(int name);
        long sysconf(int name) { return name == _SC_NPROCESSORS_ONLN ? 1 : __sysconf(name); }""")
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), ASAN_OPTIONS=os.environ.get(
            "ASAN_OPTIONS", "") + ":verify_asan_link_order=0"):
        cluster = start_cluster(coordinators=1)
    wait_until(lambda: all(cluster.get_metrics(name)["kintsugi_heartbeat_timeout_milliseconds"]
                           for name in cluster.get_node_names("worker")))
    cluster.pause("rack-2")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_agreed_suspicions_total"],
               timeout=10, description="an agreed suspicion")
