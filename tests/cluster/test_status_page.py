"""The coordinators' status page, in a real browser."""

import re

from counter_load import create_counters
from harness import run_command, wait_until


def render_page(cluster, profile_directory):
    """Returns the document after its scripts have polled a few times, without those scripts."""
    document = run_command(
        "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server",
        "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        f"--user-data-dir={profile_directory}", "--virtual-time-budget=5000", "--dump-dom",
        cluster.get_node("coordinator-2")["metrics_url"] + "/").stdout
    return re.sub(r'(?s)<script>.*</script>| class=""', "", document)


def test_the_page_shows_racks_and_redundancy(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=2)
    create_counters(cluster)
    cluster.terminate("worker-1")
    cluster.start_node("worker-1", rack='<i>"x')
    cluster.wait_for_redundancy()
    page = render_page(cluster, tmp_path)
    shard_count = cluster.query_value("SELECT count(*) FROM kintsugi.shards")
    assert "Every shard has all its placements." in page
    assert f"<b>{shard_count}</b>with all placements" in page
    assert '<b>&lt;i&gt;"x</b>1 of 1 workers up' in page

    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.kill("worker-1")
    wait_until(lambda: cluster.query_value(
        "SELECT NOT is_up AND NOT EXISTS (SELECT FROM kintsugi.placements p WHERE state = 'active' "
        "AND p.node_name = n.node_name) FROM kintsugi.nodes n WHERE node_name = 'worker-1'",
        coordinator=1))
    degraded_count = cluster.query_value(
        "SELECT count(*) FROM kintsugi.shards WHERE active_placement_count < 2")
    page = render_page(cluster, tmp_path)
    assert f"{degraded_count} shards lack a placement." in page
    assert '<div class="card bad"><b>&lt;i&gt;"x</b>0 of 1 workers up' in page
