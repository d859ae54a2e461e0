"""Clients of libpq's asynchronous interface, such as psycopg, get whole results over TLS."""

import select

from harness import create_certificate

RESULT_TIMEOUT_S = 30


def count_result_rows(connection, sql):
    """Reads as psycopg does, but with a timeout."""
    connection.send_query(sql.encode())
    row_count = 0
    while True:
        while connection.is_busy():
            assert select.select([connection.socket], [], [], RESULT_TIMEOUT_S)[0], sql
            connection.consume_input()
        if (result := connection.get_result()) is None:
            return row_count
        row_count += result.ntuples


def test_results_of_every_size_arrive(start_cluster, tmp_path):
    certificate, key = create_certificate(tmp_path)
    cluster = start_cluster(coordinators=1, workers=1, racks=1, tls_certificate_file=certificate,
                            tls_key_file=key)
    with cluster.connect(sslmode="require") as connection:
        for row_count in range(1, 1300):
            sql = f"SELECT repeat('x', 100) FROM generate_series(1, {row_count})"
            assert count_result_rows(connection.pgconn, sql) == row_count
