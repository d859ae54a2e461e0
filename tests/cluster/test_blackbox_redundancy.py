"""Runs the black-box checker on groups with two and three placements, in three zones."""

import shutil

import pytest

from test_blackbox import ROUND_COUNT, FaultDriver, check_rounds_under_load
from test_zones import wait_for_tolerance


def set_placement_count(cluster, table_name, count, waits=True):
    cluster.query("SELECT kintsugi.set_placement_count(%s, %s, wait => %s)",
                  [table_name, count, waits])


def destroy_two_racks(driver):
    cluster = driver._cluster
    driver._checker.run("wait")
    wait_for_tolerance(cluster, "2 failed racks")
    racks = driver._generator.sample(sorted({node["rack"] for node in cluster.nodes[3:]}), 2)
    cluster.kill(*racks)
    for node in cluster.select_nodes(*racks):
        shutil.rmtree(node["data_directory"])
    driver._sleep()
    cluster.start_node(*racks)


def run_redundancy_round(driver: FaultDriver):
    cluster = driver._cluster
    destroy_two_racks(driver)
    driver._checker.run("wait")
    set_placement_count(cluster, "lists", 2, waits=False)
    driver.pause("rack")
    zone = driver._generator.choice(cluster.nodes)["zone"]
    driver._checker.run("wait")
    cluster.kill(zone)
    driver._sleep()
    cluster.start_node(zone)
    driver._checker.run("wait")
    set_placement_count(cluster, "lists", 3, waits=False)
    driver.kill("worker")
    driver.replace_disk("worker", is_empty=False)


@pytest.mark.timeout(600 * ROUND_COUNT)
def test_promises_hold_with_two_and_three_placements(start_cluster, tmp_path):
    check_rounds_under_load(start_cluster, tmp_path, run_redundancy_round, racks=6, zones=3,
                            default_placement_count=3)
