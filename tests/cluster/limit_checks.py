"""What the tests of the limits on memory and disk space share."""

import contextlib

from harness import wait_until

MIB = 1 << 20


def start_pair(start_cluster, coordinators=1, **settings):
    """Starts two workers. The timeout prevents false failovers.

    They vote beside one coordinator, so a test whose faults overlap needs three."""
    return start_cluster(coordinators=coordinators, workers=2, racks=2, balance_leaders=False,
                         failure_timeout_ms=3000, **settings)


def create_table(cluster, name, shard_count=4, colocated_table=None):
    cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY, content text)")
    option = (f"colocate_with => '{colocated_table}'" if colocated_table
              else f"shard_count => {shard_count}")
    cluster.query(f"SELECT create_distributed_table('{name}', 'id', {option})")


@contextlib.contextmanager
def assert_no_failover(cluster):
    """Checks that every placement keeps its state and epoch, and that the placements agree."""
    query = "SELECT shard_id, node_name, state, epoch FROM kintsugi.placements ORDER BY 1, 2"
    # A new cluster places the plain tables' shard only once enough workers have registered.
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.placements WHERE shard_id = 1"))
    cluster.assert_placements_match()
    placements = cluster.query(query)
    yield
    cluster.assert_placements_match()
    assert cluster.query(query) == placements
