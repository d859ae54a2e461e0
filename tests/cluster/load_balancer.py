"""Runs HAProxy with the shipped configuration in front of a local cluster."""

import contextlib
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CONFIG_FILE = Path(__file__).resolve().parents[2] / "packaging" / "haproxy.cfg"


@contextlib.contextmanager
def run_haproxy(nodes: list[dict[str, Any]], port: int) -> Iterator[str]:
    """Yields the URL at which it will listen. `nodes` are the entries of cluster.json."""
    config = CONFIG_FILE.read_text().replace(":5432", f":{port}")
    for node in (node for node in nodes if "url" in node):
        sql_address = urlsplit(node["url"]).netloc.rpartition("@")[2]
        metrics = urlsplit(node["metrics_url"])
        config = config.replace(f"{node['name']}:5440 port 9440",
                                f"{sql_address} addr {metrics.hostname} port {metrics.port}")
        url = node["url"].replace(sql_address, f"127.0.0.1:{port}")
    with tempfile.NamedTemporaryFile("w", buffering=1) as config_file:
        config_file.write(config)
        with subprocess.Popen(["/usr/sbin/haproxy", "-f", config_file.name]) as process:
            try:
                yield url
            finally:
                process.kill()
