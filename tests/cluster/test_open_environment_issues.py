"""Open bugs that a machine's files or variables cause."""

import shutil
from pathlib import Path

import psycopg

from harness import create_certificate, run_kintsugi, wait_until
from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import get_sqlstate


def read_log(cluster, name):
    return Path(cluster.get_node(name)["log_file"]).read_text()


@mark_open_bug("open-hangs", is_strict=True)
def test_status_of_a_local_cluster_ignores_libpq_variables(module_cluster, monkeypatch):
    monkeypatch.setenv("PGSERVICE", "reporting")
    result = run_kintsugi("status", "--dir", module_cluster.directory, check=False)
    expect_fixed(result.returncode == 0, result.stderr)


@mark_open_bug("open-hangs")
def test_truncated_zone_file_is_not_adopted(start_cluster, tmp_path, monkeypatch):
    shutil.copytree("/usr/share/zoneinfo/Europe", tmp_path / "Europe")
    shutil.copy("/usr/share/zoneinfo/UTC", tmp_path)
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    wait_until(lambda: "adopting" in read_log(cluster, "coordinator-1"))
    path = tmp_path / "Europe" / "Berlin"
    path.write_bytes(path.read_bytes()[:1000])
    with cluster.connect() as connection:
        try:
            sqlstate = wait_until(lambda: get_sqlstate(
                connection, "SELECT now() AT TIME ZONE 'Europe/Berlin'"), timeout=15)
        except TimeoutError:
            sqlstate = None
    expect_fixed(sqlstate is None, f"the zone gives {sqlstate}")


@mark_open_bug("open-hangs")
def test_rejected_certificate_is_not_served_to_sql_clients(start_cluster, tmp_path):
    certificate, key = create_certificate(tmp_path)
    authority = shutil.copy(certificate, tmp_path / "ca.crt")
    cluster = start_cluster(coordinators=1, workers=1, racks=1, node_tls=True,
                            tls_certificate_file=certificate, tls_key_file=key,
                            tls_ca_file=authority)

    def is_login_refused():
        try:
            cluster.connect(sslmode="verify-ca", sslrootcert=authority).close()
        except psycopg.OperationalError:
            return True
        return False

    assert not is_login_refused()
    create_certificate(tmp_path)
    wait_until(lambda: "cannot reload the TLS files" in read_log(cluster, "coordinator-1"))
    try:
        is_refused = wait_until(is_login_refused, timeout=5)
    except TimeoutError:
        is_refused = False
    expect_fixed(not is_refused, "the coordinator serves the certificate that it has rejected")
