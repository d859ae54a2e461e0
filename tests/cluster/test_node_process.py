"""A node's signals, standard error and admin password."""

import base64
import hashlib
import hmac
import os
import re
import signal
import socket
import struct
import subprocess
import tomllib
import urllib.parse
from pathlib import Path

import psycopg
import pytest

from harness import BINARY, wait_until


def can_log_in(cluster, coordinator, password):
    try:
        cluster.connect(coordinator, password=password).close()
        return True
    except psycopg.OperationalError:
        return False


def get_password(cluster):
    return urllib.parse.urlsplit(cluster.url).password


def fetch_salt(url, user_name):
    address = urllib.parse.urlsplit(url)
    with socket.create_connection((address.hostname, address.port), timeout=10) as connection:
        startup = struct.pack("!i", 3 << 16) + b"user\0" + user_name.encode() + b"\0\0"
        connection.sendall(struct.pack("!i", len(startup) + 4) + startup)
        connection.recv(1000)
        first = b"n,,n=,r=nonce"
        payload = b"SCRAM-SHA-256\0" + struct.pack("!i", len(first)) + first
        connection.sendall(b"p" + struct.pack("!i", len(payload) + 4) + payload)
        return base64.b64decode(connection.recv(1000).split(b",s=")[1].split(b",")[0])


def test_nodes_survive_sighup(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    pids = cluster.send_signal(signal.SIGHUP, *cluster.get_node_names())
    cluster.query("CREATE TABLE t (k int PRIMARY KEY)")
    assert cluster.query("INSERT INTO t VALUES (1) RETURNING k") == [(1,)]
    assert cluster.send_signal(0, *cluster.get_node_names()) == pids


def test_a_node_serves_and_stops_while_nobody_reads_its_standard_error(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.kill("coordinator-1")
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with pytest.raises(BlockingIOError):
        while True:
            os.write(write_descriptor, b"\n" * 4096)
    os.set_blocking(write_descriptor, True)
    config_file = cluster.get_node("coordinator-1")["config_file"]
    process = subprocess.Popen([BINARY, "coordinator", "--config", config_file],
                               stderr=write_descriptor)
    try:
        wait_until(lambda: can_log_in(cluster, 0, get_password(cluster)), 30, "a login")
        assert cluster.query_value("SELECT 1") == 1
        process.terminate()
        assert process.wait(30) == 0
    finally:
        process.kill()
        os.close(read_descriptor)
        os.close(write_descriptor)


def test_a_changed_admin_password_replaces_the_old_one(start_cluster):
    cluster = start_cluster(workers=2)
    old_password = get_password(cluster)
    cluster.terminate("coordinator-1")
    cluster.start_node("coordinator-1", admin_password="changed")
    wait_until(lambda: can_log_in(cluster, 1, "changed"), 20, "a login with the new password")
    assert not can_log_in(cluster, 1, old_password)


def test_a_change_of_admin_password_applies_only_once(start_cluster):
    cluster = start_cluster(workers=2)
    first_password = get_password(cluster)

    def restart(index, password):
        name = f"coordinator-{index + 1}"
        cluster.terminate(name)
        config_file = Path(cluster.get_node(name)["config_file"])
        config_file.write_text(re.sub(r"admin_password = .*", f'admin_password = "{password}"',
                                      config_file.read_text()))
        cluster.start_node(name)
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"] == 1)

    restart(0, "second")
    with cluster.connect(password="second") as connection:
        connection.execute("ALTER ROLE kintsugi PASSWORD 'third'")
    restart(1, "second")
    assert can_log_in(cluster, 1, "third") and not can_log_in(cluster, 1, "second")
    # A return to the value that the third coordinator still has is a later change.
    restart(0, first_password)
    assert can_log_in(cluster, 0, first_password)


def test_admin_password_of_an_added_coordinator_applies_when_another_adopts_it(start_cluster):
    cluster = start_cluster(workers=2)
    old_password = get_password(cluster)
    # The command would wait for a login with the new password.
    with subprocess.Popen([BINARY, "cluster", "add-coordinator", "--dir", cluster.directory,
                           "--set=admin_password=rotated"]) as command:
        try:
            wait_until(lambda: cluster.query(
                "SELECT FROM kintsugi.nodes WHERE node_name = 'coordinator-4' AND rack <> ''"))
        finally:
            command.kill()
    cluster.terminate("coordinator-2")
    cluster.start_node("coordinator-2", admin_password="rotated")
    wait_until(lambda: can_log_in(cluster, 1, "rotated"), 20, "a login with the new password")
    assert not can_log_in(cluster, 1, old_password)


def test_a_restart_keeps_a_password_that_alter_role_has_set(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query("ALTER ROLE kintsugi PASSWORD 'altered'")
    cluster.kill("coordinator-1")
    config_file = cluster.get_node("coordinator-1")["config_file"]
    with subprocess.Popen([BINARY, "coordinator", "--config", config_file]) as process:
        try:
            wait_until(lambda: can_log_in(cluster, 0, "altered"), description="a login")
            with cluster.connect(password="altered") as connection:
                connection.execute("CREATE TABLE t (k int)")
            assert not can_log_in(cluster, 0, get_password(cluster))
        finally:
            process.kill()


def test_salts_are_stable_and_do_not_derive_from_the_cluster_secret(module_cluster):
    config = tomllib.loads(Path(module_cluster.nodes[0]["config_file"]).read_text())
    for user_name in ("kintsugi", "nobody"):
        salts = {fetch_salt(url, user_name) for url in module_cluster.urls}
        assert len(salts) == 1
        digest = hmac.digest(config["cluster_secret"].encode(), f"SCRAM salt {user_name}".encode(),
                             hashlib.sha256)
        assert not digest.startswith(salts.pop())
