"""A node that is paused briefly causes no outdated answer."""


def test_a_lagging_coordinator_truncates_the_first_rows_of_a_table(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    primary = cluster.get_primary_name()
    lagging = min(set(cluster.get_node_names("coordinator")) - {primary})
    with cluster.connect(primary) as writer, cluster.connect(lagging) as reloader:
        for table in (f"items_{index}" for index in range(20)):
            writer.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            cluster.pause(lagging)
            writer.execute(f"INSERT INTO {table} VALUES (1)")
            reloader.pgconn.send_query(
                f"BEGIN; TRUNCATE {table}; INSERT INTO {table} VALUES (2); COMMIT".encode())
            cluster.resume(lagging)
            assert [result.error_message for result in iter(reloader.pgconn.get_result, None)
                    if result.error_message] == []
            assert writer.execute(f"SELECT id FROM {table}").fetchall() == [(2,)]
