"""The cluster, node, status and demo commands."""

import shutil
import socket
import stat
import time
import urllib.error
import urllib.parse
from pathlib import Path

import psycopg
import pytest

from harness import PortBlock, run_kintsugi, wait_until
from process_status import has_exited


def test_manifest_describes_the_running_cluster(cluster):
    assert stat.S_IMODE((cluster.directory / "cluster.json").stat().st_mode) == 0o600
    assert [node.get("rack") for node in cluster.nodes] == [None] * 3 + [
        "rack-1", "rack-2", "rack-3"] * 2
    for node in cluster.nodes:
        assert not has_exited(node["pid"])
        assert Path(node["data_directory"]) == cluster.directory / node["name"]
    for coordinator in range(3):
        assert cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up",
                                   coordinator=coordinator) == 9
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(cluster.url, password="wrong")


@pytest.mark.sanitizers
def test_stop_ends_paused_nodes_too_and_start_keeps_the_data(cluster):
    cluster.load_parcels(6, 200)
    cluster.pause("worker-1")
    cluster.stop()
    assert all(has_exited(node["pid"]) for node in cluster.nodes)
    cluster.start()
    assert cluster.query_value("SELECT count(*) FROM parcel_events") == 2000
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


@pytest.mark.parametrize("name", ["worker-1", "coordinator-2"])
@pytest.mark.parametrize("is_missing", [False, True], ids=["empty", "missing"])
def test_start_node_accepts_a_lost_data_directory(cluster, name, is_missing):
    cluster.load_parcels(6, 200)
    node = cluster.get_node(name)
    cluster.kill(name)
    shutil.rmtree(node["data_directory"])
    if not is_missing:
        Path(node["data_directory"]).mkdir()
    cluster.start_node(name)
    assert cluster.get_node(name)["pid"] != node["pid"]
    assert cluster.query_value("SELECT count(*) FROM parcel_events", coordinator=1) == 2000
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_commands_refuse_conflicts_with_a_running_cluster(cluster, tmp_path):
    worker = cluster.get_node("worker-1")
    port = psycopg.conninfo.conninfo_to_dict(cluster.url)["port"]
    for arguments, message in [
        (["cluster", "start-node", "--dir", cluster.directory, "worker-1"], "already running"),
        (["cluster", "start-node", "--dir", cluster.directory, "worker-9"], 'no node "worker-9"'),
        (["cluster", "start", "--dir", tmp_path, "--base-port", port], "already in use"),
        (["worker", "--config", worker["config_file"]], "in use by another process"),
    ]:
        result = run_kintsugi(*arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "cluster.json").exists()
    assert not has_exited(worker["pid"])


def test_bad_setting_is_named(tmp_path):
    config_file = tmp_path / "node.toml"
    config_file.write_text("rack = 'a'\nrepair_concurrency = -1\n")
    for arguments, message in [
        (["--config", config_file], 'node.toml:2: invalid value "-1" for setting "repair_conc'),
        (["--repair-mode=fast"], 'setting "repair_mode": expected online or block_writes'),
        (["--set=colour=red"], 'unknown setting "colour"'),
        (["--name=worker-1"], 'setting "data_directory" is required'),
    ]:
        result = run_kintsugi("worker", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr


def test_unusable_address_or_directory_is_named(tmp_path):
    (tmp_path / "file").touch()
    arguments = ["worker", "--name=w", "--cluster-secret=0123456789abcdef",
                 "--set=coordinators=c=127.0.0.1:1", f"--set=data_directory={tmp_path}/data"]
    run_kintsugi(*arguments, "--check-config")
    assert not (tmp_path / "data").exists()
    result = run_kintsugi(*arguments, "--check-config", "--set=coordinators=a=db1:1,b=db2:1",
                          check=False)
    assert result.returncode == 1 and 'setting "listen_address" is "127.0.0.1:' in result.stderr
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        for key, value in [("listen_address", address), ("metrics_listen_address", address),
                           ("data_directory", tmp_path / "file" / "data")]:
            result = run_kintsugi(*arguments, f"--set={key}={value}", check=False, timeout=30)
            assert result.returncode == 1 and f'setting "{key}"' in result.stderr.replace("\\", "")


def test_second_worker_with_the_same_name_does_not_evict_the_first(cluster, tmp_path):
    worker = cluster.get_node("worker-1")
    result = run_kintsugi("worker", "--config", worker["config_file"], "--data-directory", tmp_path,
                          "--listen-address=127.0.0.1:0", "--set=metrics_listen_address=",
                          check=False, timeout=30)
    assert result.returncode == 1 and "a worker of that name is running at" in result.stderr
    assert cluster.query("SELECT is_up, incarnation FROM kintsugi.nodes "
                         "WHERE node_name = 'worker-1'") == [(True, 1)]


def test_nodes_log_an_unreachable_coordinator_without_a_line_for_each_retry(cluster):
    def count_warnings(name):
        log = (cluster.directory / "logs" / f"{name}.log").read_text()
        return log.count('message="coordinator is unreachable" peer=coordinator-3')

    names = ["worker-1", "coordinator-1"]
    initial_counts = {name: count_warnings(name) for name in names}
    cluster.kill("coordinator-2", "coordinator-3")
    wait_until(lambda: all(count_warnings(name) > initial_counts[name] for name in names))
    time.sleep(2)
    assert all(count_warnings(name) <= initial_counts[name] + 3 for name in names)


def test_status_takes_a_url_with_several_hosts_and_shows_operator_actions(cluster):
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.drain_worker('worker-1', wait => false)")
    cluster.terminate("coordinator-1")
    hosts = [urllib.parse.urlsplit(url).netloc.split("@")[1] for url in cluster.urls]
    url = cluster.url.replace(hosts[0], ",".join(hosts)) + "?connect_timeout=2"
    status = run_kintsugi("status", "--url", url).stdout
    assert "PAUSED" in status and "up, draining" in status and "LEADERS" in status
    assert status.splitlines()[1].split()[:3] == ["coordinator-1", "coordinator", "default"]


def test_status_shows_lost_redundancy_and_repair_progress(start_cluster):
    cluster = start_cluster(repair_bytes_per_second=100_000)
    cluster.load_parcels(3, 5000)

    def get_status():
        return run_kintsugi("status", "--dir", cluster.directory).stdout

    assert "shards have two active placements" in get_status()
    cluster.kill("rack-1")
    wait_until(lambda: " copy " in get_status(), description="a repair in phase copy")
    status = get_status()
    assert "DEGRADED" in status and status.count("DOWN") == 2 and "time left" in status


def test_health_reports_a_coordinator_without_a_majority(cluster):
    def is_healthy(name):
        try:
            return cluster.fetch_http(name, "/health") == "ready\n"
        except urllib.error.HTTPError as error:
            assert error.code == 503
            return False

    wait_until(lambda: all(map(is_healthy, cluster.get_node_names())), description="health")
    assert cluster.get_metrics("worker-1")["kintsugi_ready"] == 1
    cluster.kill("coordinator-2", "coordinator-3")
    wait_until(lambda: not is_healthy("coordinator-1"), description="status 503")
    cause = "no session lease from a majority"
    assert cause in cluster.fetch_health("coordinator-1")[1]
    wait_until(lambda: cause in run_kintsugi(
        "status", "--url", cluster.url, check=False).stderr, description="the cause in the status")
    assert cause in Path(cluster.get_node("coordinator-1")["log_file"]).read_text()


def test_demo_repairs_a_rack_and_cleans_up(tmp_path):
    ports = PortBlock()
    result = run_kintsugi("demo", "--parcels=20000", "--rate=1000", "--base-port", ports.base_port,
                          env={"TMPDIR": str(tmp_path)})
    ports.release()
    assert "shards degraded" in result.stdout and "Time to restore" in result.stdout
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("name, value", [
    ("PGSERVICE", "reporting"), ("PGDATESTYLE", "ISO, DMY"), ("PGHOSTADDR", "127.0.0.2")])
def test_commands_of_a_local_cluster_ignore_libpq_variables(module_cluster, monkeypatch, name,
                                                            value):
    monkeypatch.setenv(name, value)
    run_kintsugi("status", "--dir", module_cluster.directory)
    run_kintsugi("cluster", "start", "--dir", module_cluster.directory, timeout=30)
