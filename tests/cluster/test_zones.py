"""Zones and five voters."""

import re
import shutil

from harness import run_kintsugi, wait_until
from metadata_loss import try_query, wait_for_refusal

SPREAD_QUERY = """
    SELECT DISTINCT count(DISTINCT zone) FROM kintsugi.placements JOIN kintsugi.nodes
    USING (node_name) WHERE state = 'active' GROUP BY shard_id"""


def create_items(cluster):
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                  "SELECT create_distributed_table('items', 'id', shard_count => 12);"
                  "INSERT INTO items SELECT n, 1 FROM generate_series(1, 300) n")


def get_status(cluster):
    return run_kintsugi("status", "--dir", cluster.directory).stdout


def wait_for_tolerance(cluster, failures):
    wait_until(lambda: f"Tolerates {failures};" in get_status(cluster), description=failures)


def start_five_voters(start_cluster):
    cluster = start_cluster(coordinators=5, workers=2, voter_count=5)
    wait_until(lambda: cluster.query(
        "SELECT role, count(*) FROM kintsugi.nodes WHERE is_voter GROUP BY role")
        == [("coordinator", 5)])
    return cluster


def test_two_placements_survive_the_loss_of_a_zone(start_cluster):
    cluster = start_cluster(workers=6, racks=6, zones=3, repair_grace_ms=0)
    create_items(cluster)
    assert cluster.get_node("worker-4")["zone"] == "zone-1"
    wait_until(lambda: cluster.query(SPREAD_QUERY) == [(2,)])
    wait_for_tolerance(cluster, "1 failed zone")
    cluster.kill("zone-3")
    cluster.wait_for_redundancy("zone-3")
    wait_until(lambda: cluster.query(SPREAD_QUERY) == [(2,)])
    assert cluster.query_value("SELECT sum(amount) FROM items") == 300
    assert "Tolerates 0 failed zones;" in get_status(cluster)


def test_five_voters_serve_with_two_down_and_one_returns_with_an_empty_disk(start_cluster):
    cluster = start_five_voters(start_cluster)
    cluster.kill("coordinator-4", "coordinator-5")
    create_items(cluster)
    shutil.rmtree(cluster.get_node("coordinator-4")["data_directory"])
    cluster.start_node("coordinator-4")
    wait_until(lambda: cluster.query_value("SELECT sum(amount) FROM items", coordinator=3) == 300)
    wait_until(lambda: cluster.get_metrics("coordinator-4")["kintsugi_raft_is_recovering"] == 0)
    cluster.kill("coordinator-3")
    cluster.query("CREATE TABLE notes (id int)", coordinator=3)
    assert cluster.query("SELECT * FROM notes") == []


def test_two_of_five_voters_can_be_declared_lost_after_a_restart_of_all(start_cluster):
    cluster = start_five_voters(start_cluster)
    create_items(cluster)
    cluster.kill(*cluster.get_node_names("coordinator"))
    cluster.start_node("coordinator-1", "coordinator-2", "coordinator-3", request_timeout_ms=1000)
    refusal = wait_for_refusal(cluster, "has not heard from coordinator-4 and coordinator-5;")
    cluster.kill("coordinator-1")
    cluster.start_node("coordinator-1",
                       lost_coordinator=re.search('lost_coordinator = "(.*?)"', refusal)[1])
    assert wait_until(lambda: try_query(cluster, "SELECT sum(amount) FROM items")) == [(300,)]
