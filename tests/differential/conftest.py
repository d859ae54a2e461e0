"""The servers that the differential tests compare."""

import pytest

from harness import Cluster, Postgres


@pytest.fixture(scope="module")
def urls():
    postgres = Postgres()
    cluster = Cluster(workers=3, default_shard_count=4)
    try:
        cluster.start()
        yield cluster.url, postgres.create_database()
        # Equal answers do not show a statement that the follower replays differently.
        cluster.assert_placements_match()
        assert cluster.list_placement_faults() == []
    finally:
        postgres.destroy()
        cluster.destroy()
