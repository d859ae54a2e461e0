"""Makes a cluster lose the last entries of its metadata."""

import contextlib
from pathlib import Path

import psycopg

from harness import wait_until


def create_table(cluster, name, columns="", colocate_with="default"):
    cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY{columns})")
    cluster.query("SELECT create_distributed_table(%s, 'id', colocate_with => %s)",
                  [name, colocate_with])


def get_log_path(cluster, name):
    return Path(cluster.get_node(name)["data_directory"]) / "metadata.log"


@contextlib.contextmanager
def roll_back_logs(cluster, *names, stopped_names=()):
    """On exit, kills `names` and `stopped_names`, and gives `names` the logs they had on entry."""
    old_logs = [get_log_path(cluster, name).read_bytes() for name in names]
    yield
    cluster.kill(*names, *stopped_names)
    for name, old_log in zip(names, old_logs):
        get_log_path(cluster, name).write_bytes(old_log)


def lose_metadata(cluster, *statements, stopped_names=()):
    """Runs `statements`, and then rolls two voters back and declares coordinator-3 lost.

    A statement may be a function. The workers `stopped_names` are killed with the voters.
    """
    cluster.wait_for_redundancy()
    cluster.query("SELECT kintsugi.stop_rebalance()")
    names = ["coordinator-1", "coordinator-2"]
    with roll_back_logs(cluster, *names, stopped_names=["coordinator-3", *stopped_names]):
        for statement in statements:
            statement() if callable(statement) else cluster.query(statement)
    cluster.start_node(*names, lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])


def try_query(cluster, sql):
    """Returns None if the cluster refuses the statement."""
    with contextlib.suppress(psycopg.OperationalError):
        return cluster.query(sql)


def wait_for_refusal(cluster, message="its metadata is older than what", coordinator=0):
    """Returns the first error that contains message. No statement may succeed before."""
    def fetch_refusal():
        try:
            assert cluster.query("SELECT 1", coordinator=coordinator) is None
        except psycopg.OperationalError as error:
            return message in str(error) and str(error)

    return wait_until(fetch_refusal)


def wait_for_workers(cluster):
    wait_until(lambda: cluster.query_value(
        "SELECT bool_and(is_up) FROM kintsugi.nodes WHERE role = 'worker'"))
