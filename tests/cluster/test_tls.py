"""Certificates that nodes and the command-line tools accept, and those that they refuse."""

import os
import re
import shutil
import socket
import ssl
import threading
import time
from pathlib import Path
from unittest import mock

import pytest

from counter_load import CounterLoad, create_counters
from harness import run_command, run_kintsugi, wait_until

LEAF = ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"]


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    directory = tmp_path_factory.mktemp("certificates")
    for name, issuer, key_type, options in [
            ("root", None, "rsa:2048", []), ("intermediate", "root", "rsa:2048", []),
            ("node", "intermediate", "rsa:2048", [*LEAF, "-addext", "extendedKeyUsage=serverAuth"]),
            ("other", "intermediate", "rsa:2048", LEAF), ("ed25519", None, "ed25519", [])]:
        signer = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
        run_command("openssl", "req", "-x509", "-newkey", key_type, "-nodes", "-subj",
                    f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt", *signer,
                    *options, cwd=directory)
    return directory


def get_settings(directory, name, authority=None):
    settings = {"tls_certificate_file": directory / f"{name}.crt",
                "tls_key_file": directory / f"{name}.key"}
    if authority:
        settings |= {"node_tls": "true", "tls_ca_file": directory / f"{authority}.crt"}
    return settings


def test_server_certificates_of_an_intermediate_authority_work(start_cluster, certificates):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, sql_require_tls=True,
                            **get_settings(certificates, "node", "intermediate"))
    cluster.query("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
    url = cluster.url.partition("?")[0]

    def get_error(url):
        return run_kintsugi("status", "--url", url, check=False).stderr

    chain = certificates / "chain.crt"
    chain.write_text("".join((certificates / f"{name}.crt").read_text()
                             for name in ("intermediate", "root")))
    root = f"sslrootcert={chain}"
    other_name_url = url.replace("127.0.0.1", "localhost")
    for accepted_url in (url, f"{url}?sslmode=verify-full&{root}",
                         f"{other_name_url}?sslmode=verify-ca&{root}"):
        assert get_error(accepted_url) == ""
    assert "requires TLS" in get_error(f"{url}?sslmode=disable")
    assert "does not match" in get_error(f"{other_name_url}?sslmode=verify-full&{root}")
    assert "verify failed" in get_error(
        f"{url}?sslmode=verify-ca&sslrootcert={certificates}/ed25519.crt")


def test_tls_variables_apply_to_a_url_but_not_to_a_local_cluster(module_cluster, monkeypatch):
    url = module_cluster.url
    monkeypatch.setenv("PGSSLMODE", "require")
    assert "SSL was required" in run_kintsugi("status", "--url", url, check=False).stderr
    run_kintsugi("status", "--dir", module_cluster.directory)
    run_kintsugi("cluster", "start", "--dir", module_cluster.directory, timeout=30)


@pytest.mark.parametrize("parameters, message", [
    ("sslrootcert=system", "SSL was required"), ("sslrootcert=system&sslmode=prefer", "sslmode"),
    ("channel_binding=require", "channel binding")])
def test_tools_refuse_plaintext_where_the_url_forbids_it(module_cluster, parameters, message):
    result = run_kintsugi("status", "--url", f"{module_cluster.url}?{parameters}", check=False)
    assert result.returncode == 1 and message in result.stderr


def test_nodes_reload_a_renewed_certificate(start_cluster, certificates, tmp_path):
    def issue_certificate(day_count):
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node",
                    "-days", day_count, "-keyout", tmp_path / "node.key", "-CA", "root.crt",
                    "-out", tmp_path / "node.crt", "-CAkey", "root.key", *LEAF, cwd=certificates)

    def list_remaining_days():
        metric = "kintsugi_tls_certificate_expiry_timestamp_seconds"
        return {round((cluster.get_metrics(name)[metric] - time.time()) / 86400)
                for name in cluster.get_node_names()}

    issue_certificate(1)
    shutil.copy(certificates / "root.crt", tmp_path)
    cluster = start_cluster(coordinators=1, workers=1, **get_settings(tmp_path, "node", "root"))
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "a TLS certificate expires" in log_file.read_text())
    (tmp_path / "node.key").write_text("partly written")
    wait_until(lambda: "cannot reload the TLS files" in log_file.read_text())
    cluster.connect(channel_binding="require").close()
    assert list_remaining_days() == {1}
    issue_certificate(20)
    wait_until(lambda: list_remaining_days() == {20})

    # Another authority proves that new connections of both kinds use the new files.
    for source, target in [("crt", "node.crt"), ("key", "node.key"), ("crt", "root.crt")]:
        shutil.copy(certificates / f"ed25519.{source}", tmp_path / target)
    wait_until(lambda: list_remaining_days() == {30})
    cluster.connect(sslmode="verify-ca", sslrootcert=str(tmp_path / "root.crt")).close()
    cluster.restart("worker-1")
    wait_until(lambda: cluster.get_metrics("worker-1")["kintsugi_ready"])


def copy_files(certificates, name, directory):
    for suffix in ("crt", "key"):
        shutil.copy(certificates / f"{name}.{suffix}", directory / "staged")
        os.replace(directory / "staged", directory / f"node.{suffix}")


def read_log(cluster, name):
    return Path(cluster.get_node(name)["log_file"]).read_text()


def test_rejected_certificate_is_not_served_to_sql_clients(start_cluster, certificates, tmp_path):
    copy_files(certificates, "root", tmp_path)
    shutil.copy(certificates / "root.crt", tmp_path)
    cluster = start_cluster(coordinators=1, workers=1, **get_settings(tmp_path, "node", "root"))
    copy_files(certificates, "ed25519", tmp_path)
    wait_until(lambda: "no valid server certificate" in read_log(cluster, "coordinator-1"))
    # This warning belongs to a later reload, so the previous one has ended.
    (tmp_path / "node.crt").unlink()
    wait_until(lambda: "could not load tls_certificate_file" in read_log(cluster, "coordinator-1"))
    cluster.connect(sslmode="verify-ca", sslrootcert=str(tmp_path / "root.crt")).close()


def test_reload_refuses_a_key_with_a_passphrase(start_cluster, certificates, tmp_path):
    copy_files(certificates, "node", tmp_path)
    cluster = start_cluster(coordinators=1, workers=1, **get_settings(tmp_path, "node"))
    run_command("openssl", "pkey", "-in", certificates / "node.key", "-out", tmp_path / "node.key",
                "-aes256", "-passout", "pass:example")
    wait_until(lambda: "passphrase is not supported" in read_log(cluster, "coordinator-1"))
    copy_files(certificates, "other", tmp_path)
    wait_until(lambda: "reloaded the TLS files" in read_log(cluster, "coordinator-1"))
    assert "pass phrase" not in read_log(cluster, "coordinator-1")


def test_hung_read_of_a_certificate_is_no_stalled_disk(start_cluster, certificates, tmp_path):
    library, marker = tmp_path / "hang.so", tmp_path / "hang"
    run_command("cc", "-shared", "-fPIC", "-o", library, f'-DMARKER="{marker}"',
                Path(__file__).with_name("hung_certificate_read.c"))
    cluster = start_cluster(coordinators=1, workers=2, racks=2, failure_timeout_ms=700,
                            **get_settings(certificates, "node", "intermediate"))
    cluster.terminate("worker-1")
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), ASAN_OPTIONS=os.environ.get(
            "ASAN_OPTIONS", "") + ":verify_asan_link_order=0"):
        cluster.start_node("worker-1")
    wait_until(lambda: cluster.fetch_health("worker-1") == (200, "ready\n"))
    marker.touch()
    wait_until(lambda: marker.stat().st_size >= 10, description="a read that hangs for 10 s")
    assert "the disk has stalled" not in read_log(cluster, "worker-1")


def test_the_authority_is_replaced_under_load(start_cluster, certificates, tmp_path):
    """Follows docs/operations.md. A worker restarts in each step, so that new connections are made
    between nodes that have taken the step and nodes that have not."""
    def copy_files(directory, certificate_name=None, authority_names=()):
        contents = {}
        if certificate_name:
            for suffix in ("crt", "key"):
                source = certificates / f"{certificate_name}.{suffix}"
                contents[f"node.{suffix}"] = source.read_text()
        if authority_names:
            contents["ca.crt"] = "".join((certificates / f"{name}.crt").read_text()
                                         for name in authority_names)
        for file_name, content in contents.items():
            (directory / file_name).write_text(content)

    def update_node(name, **files):
        log_file = Path(cluster.get_node(name)["log_file"])
        reload_count = log_file.read_text().count("reloaded the TLS files")
        copy_files(tmp_path / name, **files)
        wait_until(lambda: log_file.read_text().count("reloaded the TLS files") > reload_count)

    copy_files(tmp_path, "other", ["intermediate"])
    cluster = start_cluster(workers=3, **get_settings(tmp_path, "node", "ca"))
    create_counters(cluster)
    names = cluster.get_node_names()
    for name in names:
        (tmp_path / name).mkdir()
        copy_files(tmp_path / name, "other", ["intermediate"])
        cluster.terminate(name)
        cluster.start_node(name, **get_settings(tmp_path / name, "node", "ca"))
        cluster.wait_for_redundancy()

    with CounterLoad(cluster):
        for files in [{"authority_names": ["intermediate", "ed25519"]},
                      {"certificate_name": "ed25519"}, {"authority_names": ["ed25519"]}]:
            for node_names in (names[::2], names[1::2]):
                for name in node_names:
                    update_node(name, **files)
                cluster.terminate("worker-1")
                cluster.start_node("worker-1")
                cluster.wait_for_redundancy()
    for coordinator in range(3):
        cluster.connect(coordinator, sslmode="verify-ca",
                        sslrootcert=str(certificates / "ed25519.crt")).close()
    assert cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up") == len(names)


def test_libpq_logs_in_with_an_ed25519_certificate(start_cluster, certificates):
    cluster = start_cluster(coordinators=1, workers=2, racks=2,
                            **get_settings(certificates, "ed25519"))
    cluster.connect(sslmode="require").close()


@pytest.mark.parametrize("name, authority, message", [
    ("missing", None, "could not load tls_certificate_file"),
    ("node", "ed25519", "no valid server certificate")])
def test_check_config_refuses_unusable_files(module_cluster, certificates, name, authority,
                                             message):
    settings = get_settings(certificates, name, authority)
    result = run_kintsugi("coordinator", "--check-config", "--config",
                          module_cluster.get_node("coordinator-1")["config_file"],
                          *(f"--set={key}={value}" for key, value in settings.items()), check=False)
    assert result.returncode != 0 and message in result.stderr


def test_handshake_fails_through_a_proxy_that_terminates_tls(start_cluster, certificates):
    cluster = start_cluster(coordinators=1, workers=2, racks=2,
                            **get_settings(certificates, "other", "intermediate"))
    worker = cluster.get_node("worker-1")
    host, port = re.search(r'^listen_address = "(.*):(\d+)"',
                           Path(worker["config_file"]).read_text(), re.MULTILINE).groups()
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname = False
    client_context.verify_mode = ssl.CERT_NONE
    for context in (server_context, client_context):
        context.load_cert_chain(certificates / "other.crt", certificates / "other.key")

    def relay_handshakes(listener):
        while listener.fileno() >= 0:
            try:
                with (server_context.wrap_socket(listener.accept()[0], server_side=True) as client,
                      client_context.wrap_socket(socket.create_connection((host, port))) as server):
                    for sender, receiver in ((server, client), (client, server), (server, client)):
                        sender.settimeout(5)
                        receiver.sendall(sender.recv(4096))
            except OSError:
                pass

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(0.2)
        threading.Thread(target=relay_handshakes, args=[listener], daemon=True).start()
        cluster.kill("worker-1")
        cluster.start_node("worker-1", advertise_address=f"127.0.0.1:{listener.getsockname()[1]}")
        wait_until(lambda: "node connection refused" in Path(worker["log_file"]).read_text(), 20)
