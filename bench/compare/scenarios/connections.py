"""Connection set-up, 10,000 connections and TLS. Each scenario restarts the server."""

import tempfile
from pathlib import Path

from system_run import WORKLOAD, Figures, Run, Scenarios
from systems import POSTGRES_USER, run_command

READ_SCRIPT = WORKLOAD / "get_status.sql"
CONNECTING_CLIENT_COUNT = 8
CONNECTION_COUNTS = [100, 10_000]


def measure_connection_rate(run: Run) -> float:
    """Returns logins per second. Threads of one pgbench would contend for OpenSSL's locks."""
    return run.run_pgbench_processes(CONNECTING_CLIENT_COUNT, READ_SCRIPT, "--connect")


def restart_with_warm_cache(run: Run, settings: list[str]) -> None:
    run.system.restart(settings)
    run.time_psql("SELECT max(status) FROM parcels")
    run.time_psql("SELECT max(note) FROM parcel_events")


def measure_many_connections(run: Run) -> Figures:
    restart_with_warm_cache(run, [f"max_connections={max(CONNECTION_COUNTS) + 100}"])
    figures = {}
    for count in CONNECTION_COUNTS:
        report = run.run_bench(f"{count}-connections", f"--connections={count}", "--pipeline=1",
                               "--request-timeout=300", "--no-verify-placements")
        figures[f"{count:,} connections, operations/s"] = report["throughput"]
        figures[f"{count:,} connections, p99, ms"] = report["windows"]["whole_run"]["all"]["p99_ms"]
    return figures


def enable_tls(run: Run) -> None:
    with tempfile.TemporaryDirectory(prefix="kintsugi-compare-") as directory:
        Path(directory).chmod(0o1777)
        certificate, key = f"{directory}/server.crt", f"{directory}/server.key"
        # PostgreSQL accepts only a key file of its own user.
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                    "-subj", "/CN=127.0.0.1", "-keyout", key, "-out", certificate,
                    user=None if run.system.is_kintsugi else POSTGRES_USER)
        if run.system.is_kintsugi:
            settings = [f"tls_certificate_file={certificate}", f"tls_key_file={key}"]
        else:
            settings = ["ssl=on", f"ssl_cert_file={certificate}", f"ssl_key_file={key}"]
        restart_with_warm_cache(run, settings)
    if "SSL connection" not in run_command("psql", "-X", "-c", "\\conninfo", run.system.urls[0]):
        raise RuntimeError("the server did not negotiate TLS")


def measure_tls(run: Run) -> Figures:
    """Must be the last scenario, because TLS stays on."""
    enable_tls(run)
    return {"TLS, reads/s": run.run_pgbench(READ_SCRIPT, "--client=32", "--jobs=8"),
            "TLS, connections/s": measure_connection_rate(run),
            "TLS, all parcels as a result, s": run.time_query("SELECT * FROM parcels")}


SCENARIOS: Scenarios = {"many-connections": measure_many_connections, "tls": measure_tls}
