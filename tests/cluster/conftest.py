"""Fixtures of the process tests. $KINTSUGI_BINARY selects the binary; see harness.py."""

import os
import shutil

import pytest

from harness import LONG_TIMEOUTS, Postgres, manage_clusters


@pytest.fixture(autouse=True)
def remove_test_files(tmp_path):
    """As an automatic fixture, it ends after those that start the test's clusters."""
    yield
    if not os.environ.get("KINTSUGI_KEEP_DATA"):
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # Otherwise a later test could get the same path.


@pytest.fixture
def start_cluster():
    """start_cluster(coordinators=3, workers=6, racks=3, **settings) returns a running Cluster."""
    with manage_clusters() as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A new cluster with 3 coordinators and 6 workers in 3 racks."""
    return start_cluster()


@pytest.fixture(scope="module")
def module_cluster():
    """A cluster that the tests of one module share, for tests that inject no faults."""
    with manage_clusters() as start:
        yield start(workers=3, default_shard_count=4, **LONG_TIMEOUTS)


@pytest.fixture(scope="session")
def postgres():
    server = Postgres()
    yield server
    server.destroy()


@pytest.fixture
def postgres_url(postgres):
    """The URL of an empty database on a real PostgreSQL."""
    url = postgres.create_database()
    yield url
    postgres.drop_database(url)
