"""An open bug in which writers wait for the load of another table."""

from background_session import open_sessions
from harness import LONG_TIMEOUTS
from open_bugs import expect_fixed, mark_open_bug


@mark_open_bug("load-holds-colocated-writers")
def test_writer_passes_the_load_of_a_colocated_table(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE events (id int PRIMARY KEY, note text);"
                  "SELECT create_distributed_table('events', 'id', shard_count => 1);"
                  "CREATE TABLE visits (id int);"
                  "SELECT create_distributed_table('visits', 'id', colocate_with => 'events')")
    with open_sessions(cluster, 2) as (loader, writer):
        writer.execute("SET lock_timeout = '1s'")
        load = loader.start_statement(
            "INSERT INTO events SELECT n, md5(n::text) FROM generate_series(1, 2000000) n")
        while not load.done():
            outcome = writer.execute("INSERT INTO visits VALUES (1)", timeout=120)
            expect_fixed(outcome != "55P03", "the insert waited for the load")
            assert outcome == "INSERT 0 1"
        assert load.result() == "INSERT 0 2000000"
