"""The statistics that sum the counters of all coordinators."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from counter_load import create_counters
from harness import run_command, wait_until


@pytest.fixture(scope="module")
def counters(module_cluster):
    create_counters(module_cluster)
    module_cluster.query("CREATE ROLE observer")
    return module_cluster


def test_statements_are_summed_over_literals_and_coordinators(counters):
    counters.query("SELECT pg_stat_statements_reset()")
    for coordinator in range(3):
        with counters.connect(coordinator) as connection:
            for key in range(5):
                connection.execute(f"UPDATE counters SET value = {key} WHERE id = {key}")
                connection.execute("SELECT id FROM counters WHERE id < %s", [2], prepare=True)
    counters.query("SELECT pg_sleep(0.2); SELECT 'secret'")
    rows = {query: totals for query, *totals in counters.query(
        "SELECT query, calls, rows, min_exec_time FROM pg_stat_statements")}
    assert rows["UPDATE counters SET value = ? WHERE id = ?"][:2] == [15, 15]
    assert rows["SELECT id FROM counters WHERE id < $1"][:2] == [15, 30]
    assert rows["SELECT pg_sleep(?)"][2] >= 200 and rows["SELECT ?"][0] == 1
    with counters.connect() as connection:
        connection.execute("SET ROLE observer")
        assert not connection.execute(
            "SELECT FROM pg_stat_statements WHERE query LIKE '%counters%'").fetchall()
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT pg_stat_statements_reset()")


def test_shard_statistics_name_a_hot_key(counters):
    counters.query("SELECT pg_stat_reset()")
    for coordinator in range(3):
        with counters.connect(coordinator) as connection:
            for key in range(50):
                connection.execute("SELECT value FROM counters WHERE id = %s", [key])
                for _ in range(10):
                    connection.execute("UPDATE counters SET value = 1 WHERE id = 7")
    shard_id = counters.query_value("SELECT get_shard_id_for_distribution_column('counters', 7)")
    assert counters.query("SELECT shard_id, write_count, hottest_key, hottest_key_share > 0.8 FROM "
                          "kintsugi.shard_statistics WHERE write_count > 0") == [
        (shard_id, 1500, "7", True)]
    assert counters.query_value("SELECT sum(read_count) FROM kintsugi.shard_statistics") == 150
    with counters.connect() as connection:
        connection.execute("SET ROLE observer")
        assert connection.execute(
            "SELECT count(hottest_key) FROM kintsugi.shard_statistics").fetchone() == (0,)


@pytest.mark.parametrize("statement", ["UPDATE counters SET value = 2 WHERE id = 1",
                                       "LOCK TABLE counters"])
def test_pg_blocking_pids_names_the_holder_on_another_coordinator(counters, statement):
    with counters.connect(0) as holder, counters.connect(1) as waiter, ThreadPoolExecutor() as pool:
        holder.execute("BEGIN; UPDATE counters SET value = 1 WHERE id = 1")
        waiter_pid = waiter.info.backend_pid
        result = pool.submit(waiter.execute, f"BEGIN; {statement}; ROLLBACK")
        pids = wait_until(lambda: counters.query_value(
            "SELECT pg_blocking_pids(%s::int)", [waiter_pid], coordinator=2))
        assert pids == [holder.info.backend_pid]
        holder.execute("COMMIT")
        result.result()
        assert counters.query_value("SELECT pg_blocking_pids(%s::int)", [waiter_pid]) == []


def test_table_statistics_count_changes_and_rows(counters):
    counters.query("CREATE TABLE scans (id int PRIMARY KEY, note text);"
                   "SELECT create_distributed_table('scans', 'id', shard_count => 7);"
                   "CREATE TABLE depots (id int PRIMARY KEY);"
                   "SELECT create_reference_table('depots'); CREATE TABLE notes (id int)")
    counters.query("INSERT INTO scans SELECT generate_series(1, 9000), 'x'", coordinator=0)
    counters.query("BEGIN; UPDATE scans SET note = 'y' WHERE id <= 30; COMMIT", coordinator=1)
    counters.query("DELETE FROM scans WHERE id > 8995", coordinator=2)
    counters.query("INSERT INTO depots VALUES (1), (2)")
    with counters.connect() as connection:
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write("1\n" * 4000)
    query = ("SELECT relname, n_tup_ins, n_tup_upd, n_tup_del, n_live_tup FROM pg_stat_user_tables "
             "WHERE relname IN ('depots', 'notes', 'scans') ORDER BY 1")
    assert counters.query(query) == [
        ("depots", 2, 0, 0, 2), ("notes", 4000, 0, 0, 4000), ("scans", 9000, 30, 5, 8995)]
    counters.query("SELECT pg_stat_reset()")
    assert counters.query(query)[2] == ("scans", 0, 0, 0, 8995)


@pytest.mark.parametrize("shard_count", [1, 4, 100])
def test_sizes_follow_the_stored_bytes(counters, shard_count):
    """One shard exceeds the limit of pages, and 100 exceed that of shards."""
    table, row_count, payload_bytes = f"labels_{shard_count}", 40000, 40000 * 128
    counters.query(f"""
        CREATE TABLE {table} (id int PRIMARY KEY, label text);
        SELECT create_distributed_table('{table}', 'id', shard_count => {shard_count},
                                        colocate_with => 'none');
        CREATE INDEX {table}_by_label ON {table} (label)""")
    counters.query(f"INSERT INTO {table} SELECT n, repeat(md5(n::text), 4) "
                   f"FROM generate_series(1, {row_count}) n")
    [(table_bytes, index_bytes, all_index_bytes, total_bytes, live_count)] = counters.query(
        f"SELECT pg_table_size(relid), pg_relation_size('{table}_by_label'), "
        "pg_indexes_size(relid), pg_total_relation_size(relid), n_live_tup "
        f"FROM pg_stat_user_tables WHERE relname = '{table}'")
    assert 0.7 * payload_bytes < table_bytes < 2 * payload_bytes
    assert 0.7 * payload_bytes < index_bytes < 2 * payload_bytes
    assert all_index_bytes == index_bytes
    assert total_bytes == pytest.approx(table_bytes + index_bytes, abs=1)
    assert live_count == pytest.approx(row_count, rel=0.35)
    wait_until(lambda: counters.query_value("SELECT pg_database_size(current_database())")
               > 2 * payload_bytes)


def test_relations_without_rows_have_no_size(counters):
    counters.query("CREATE VIEW counter_ids AS SELECT id FROM counters")
    assert counters.query("SELECT pg_table_size('counter_ids'), pg_table_size(999999::oid), "
                          "pg_table_size(NULL)") == [(0, None, None)]


def test_only_the_main_fork_has_a_size(counters):
    assert counters.query("SELECT pg_relation_size('counters', 'main') > 0, "
                          "pg_relation_size('counters', 'fsm')") == [(True, 0)]
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        counters.query("SELECT pg_relation_size('counters', 'other')")


@pytest.mark.parametrize("command", [r"\dt+", r"\di+", r"\l+"])
def test_psql_lists_sizes(counters, command):
    output = run_command("psql", "--no-psqlrc", counters.url, "--command", command).stdout
    assert " bytes " in output or " kB " in output or " MB " in output
