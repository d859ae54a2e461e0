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
    finally:
        postgres.destroy()
        cluster.destroy()
