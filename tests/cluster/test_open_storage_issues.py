"""Open bugs of damaged pages."""

from harness import wait_until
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
