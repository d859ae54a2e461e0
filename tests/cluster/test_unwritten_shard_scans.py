"""Scans of shards that have no tables yet."""

import time
from concurrent.futures import ThreadPoolExecutor

from schema_scripts import get_sqlstate


def test_scans_of_unwritten_shards_pass_serializable_commits(cluster):
    cluster.query("CREATE TABLE shifts (id int PRIMARY KEY, depot int); "
                  "SELECT create_distributed_table('shifts', 'id', shard_count => 8)")
    cluster.query("INSERT INTO shifts VALUES (1, 1)")
    deadline = time.monotonic() + 3

    def collect_sqlstates(statement):
        sqlstates = set()
        with cluster.connect() as session:
            while time.monotonic() < deadline and sqlstates <= {None}:
                sqlstates.add(get_sqlstate(session, statement))
        return sqlstates

    statements = ["SELECT count(DISTINCT depot) FROM shifts"] * 3 + [
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(depot) FROM shifts; "
        "UPDATE shifts SET depot = 1 WHERE id = 1; COMMIT"]
    with ThreadPoolExecutor(len(statements)) as pool:
        sqlstates = set().union(*pool.map(collect_sqlstates, statements))
    assert None in sqlstates and "XX000" not in sqlstates
