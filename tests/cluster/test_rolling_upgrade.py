"""Changes of the binary and of cluster_secret that restart one node at a time.

With KINTSUGI_PREVIOUS_BINARY, the cluster moves between that build and the one under test.
Otherwise it moves between the one under test and the same build acting as the next release.
"""

import os
import random
import re
import subprocess
import tomllib
from pathlib import Path

import harness
import psycopg
import pytest
from counter_load import CounterLoad, create_counters
from harness import run_kintsugi, wait_until
from test_blackbox import check_rounds_under_load


class Releases:
    """Selects the release with which nodes start."""

    def __init__(self, monkeypatch):
        self._monkeypatch = monkeypatch
        self._new_binary = harness.BINARY
        self._old_binary = os.environ.get("KINTSUGI_PREVIOUS_BINARY")
        version = int(re.search(r"\d+\.(\d+)\.\d+", run_kintsugi("--version").stdout)[1])
        self.old = version - 1 if self._old_binary else version
        self.new = self.old + 1
        self.select(self.old)

    def select(self, version):
        is_old_build = self._old_binary and version == self.old
        self._monkeypatch.setattr(harness, "BINARY",
                                  Path(self._old_binary) if is_old_build else self._new_binary)
        self._monkeypatch.setenv("KINTSUGI_SIMULATED_RELEASE", str(version))


@pytest.fixture
def releases(monkeypatch):
    return Releases(monkeypatch)


def restart_under_load(cluster, names, **settings):
    for name in names:
        others = [other for other in cluster.get_node_names("coordinator") if other != name]
        with CounterLoad(cluster, others):
            cluster.terminate(name)
            cluster.start_node(name, **settings)
            cluster.wait_for_redundancy(coordinator=others[0])


def get_cluster_version(cluster):
    return cluster.query_value("SELECT kintsugi.get_cluster_version()")


def assert_start_fails(cluster, name, message):
    cluster.terminate(name)
    role = cluster.get_node(name)["role"]
    result = run_kintsugi(role, "--config", cluster.get_node(name)["config_file"], check=False,
                          timeout=60)
    assert result.returncode == 1 and message in result.stderr


def test_a_cluster_rolls_forward_back_and_forward_under_load(releases, start_cluster):
    cluster = start_cluster(workers=3)
    create_counters(cluster)
    names = cluster.get_node_names()
    for version in (releases.new, releases.old):
        releases.select(version)
        restart_under_load(cluster, names)
        assert get_cluster_version(cluster) == f"0.{releases.old}"

    releases.select(releases.new)
    restart_under_load(cluster, names[:-1])
    for coordinator in range(3):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState,
                           match=f"{names[-1]} has not run version 0.{releases.new}"):
            cluster.query("SELECT kintsugi.finalize_upgrade()", coordinator=coordinator)
    with CounterLoad(cluster):
        cluster.restart(names[-1])
        cluster.wait_for_redundancy()
        assert cluster.query_value("SELECT kintsugi.finalize_upgrade()") == f"0.{releases.new}"
    cluster.assert_placements_match()

    cluster.stop()
    cluster.start()
    assert get_cluster_version(cluster) == f"0.{releases.new}"


@pytest.mark.skipif("KINTSUGI_PREVIOUS_BINARY" not in os.environ,
                    reason="one build has no formats that it could misread")
def test_promises_hold_while_two_builds_serve_together(releases, start_cluster, tmp_path):
    """Halfway through each roll, a worker is killed and placements are rebuilt."""
    cluster = None

    def start_and_keep_cluster(**settings):
        nonlocal cluster
        cluster = start_cluster(**settings)
        return cluster

    def roll_cluster(driver):
        for version in (releases.new, releases.old, releases.new):
            releases.select(version)
            names = cluster.get_node_names()
            random.shuffle(names)
            print(f"rolling to 0.{version}:", *names)
            for index, name in enumerate(names):
                cluster.terminate(name)
                cluster.start_node(name)
                cluster.wait_for_redundancy()
                if index == len(names) // 2:
                    driver.kill("worker", 4)
                    cluster.wait_for_redundancy()
                    driver.rebuild_placements()
        assert cluster.query_value("SELECT kintsugi.finalize_upgrade()") == f"0.{releases.new}"
        driver.kill("worker", 4)

    check_rounds_under_load(start_and_keep_cluster, tmp_path, roll_cluster)


@pytest.mark.parametrize("name", ["worker-2", "coordinator-3"])
def test_a_new_cluster_is_finalized_and_refuses_the_previous_release(releases, start_cluster, name):
    releases.select(releases.new)
    cluster = start_cluster(workers=3)
    create_counters(cluster)
    assert get_cluster_version(cluster) == f"0.{releases.new}"
    assert cluster.query_value("SELECT count(release_name) FROM kintsugi.nodes") == 6
    releases.select(releases.old)
    assert_start_fails(
        cluster, name,
        f"the cluster's version is 0.{releases.new}, and this node runs 0.{releases.old}")
    releases.select(releases.new)
    cluster.start_node(name)
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_cluster_secret_is_replaced_under_load(start_cluster):
    cluster = start_cluster(workers=3)
    create_counters(cluster)
    names = cluster.get_node_names()
    config = tomllib.loads(Path(cluster.get_node(names[0])["config_file"]).read_text())
    old_secret, new_secret = config["cluster_secret"], "a-new-secret-of-26-letters"
    for secret, alternate in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, "")]:
        restart_under_load(cluster, names, cluster_secret=secret,
                           alternate_cluster_secret=alternate)
    cluster.assert_placements_match()
    assert cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up") == len(names)

    cluster.terminate("worker-1")
    path = Path(cluster.get_node("worker-1")["config_file"])
    path.write_text(re.sub(r"(?m)^cluster_secret = .*", f'cluster_secret = "{old_secret}"',
                           path.read_text()))
    worker = subprocess.Popen([harness.BINARY, "worker", "--config", path],
                              stderr=subprocess.PIPE, text=True)
    try:
        wait_until(lambda: "cluster_secret differs" in worker.stderr.readline())
    finally:
        worker.kill()
        worker.communicate()
