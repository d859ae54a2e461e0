"""Faults that similar systems have shipped. Each test ends by comparing the placements with each
other and with the acknowledged writes."""

import contextlib
import itertools
import resource
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts, get_balance,
                      get_placement_nodes)
from harness import wait_until
from node_proxy import NodeProxy
from process_status import read_stat_fields
from single_shard import (Repeater, SLOW_REPAIR, assert_incremented_once_per_write,
                          create_one_shard, increment_balance, read_from_each_placement,
                          start_repair, wait_for_phase)


def test_two_coordinators_that_reach_different_placements_do_not_diverge(start_cluster):
    cluster = start_cluster(workers=2, racks=2, request_timeout_ms=2000)
    with contextlib.ExitStack() as stack:
        proxies = {}
        for name in cluster.get_node_names("worker"):
            proxies[name] = stack.enter_context(contextlib.closing(NodeProxy(cluster, name)))
            cluster.wait_for_redundancy()
        create_one_shard(cluster, padding_row_count=1)
        first, second = get_placement_nodes(cluster, 1)
        writers = [Repeater(cluster, increment_balance, index, {"40001", "08007"})
                   for index in range(2)]
        with writers[0], writers[1]:
            writers[1].wait_for_successes()
            proxies[first].blocked_names = {"coordinator-2", second}
            proxies[second].blocked_names = {"coordinator-1", first}
            wait_until(lambda: len(get_placement_nodes(cluster, 1)) == 1)
            [survivor] = get_placement_nodes(cluster, 1)
            connected, isolated = writers if survivor == first else reversed(writers)
            connected.wait_for_successes()
            isolated_count = isolated.success_count
            wait_until(lambda: isolated.unknown_count > 0)
            assert isolated.success_count == isolated_count
            assert get_placement_nodes(cluster, 1) == [survivor]
            for proxy in proxies.values():
                proxy.blocked_names = set()
            isolated.wait_for_successes()
            cluster.wait_for_redundancy()
        assert_incremented_once_per_write(cluster, *writers)


def test_a_race_for_a_unique_key_has_one_winner(cluster):
    def insert_keys(index):
        won_ids = []
        with cluster.connect(index) as connection:
            for account_id in range(100, 400):
                barrier.wait(timeout=30)
                with contextlib.suppress(errors.UniqueViolation):
                    connection.execute("INSERT INTO accounts VALUES (%s, %s)", [account_id, index])
                    won_ids.append((account_id, index))
        return won_ids

    create_one_shard(cluster, padding_row_count=1)
    placements = get_placement_nodes(cluster, 1)
    barrier = threading.Barrier(3)
    with ThreadPoolExecutor() as pool:
        winners = sorted(itertools.chain(*pool.map(insert_keys, range(3))))
    assert [account_id for account_id, _ in winners] == list(range(100, 400))
    assert get_placement_nodes(cluster, 1) == placements
    assert read_from_each_placement(
        cluster, "SELECT * FROM accounts WHERE id >= 100 ORDER BY id") == winners


def test_a_statement_prepared_during_an_outage_reaches_the_new_placement(start_cluster):
    def execute_prepared(connection):
        connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [1],
                           prepare=True)

    cluster = start_cluster(**SLOW_REPAIR)
    follower, _ = start_repair(cluster, create_one_shard(cluster))
    with Repeater(cluster, execute_prepared) as writer:
        writer.wait_for_successes()
        assert len(get_placement_nodes(cluster, 1)) == 1
        cluster.wait_for_redundancy(follower)
        writer.wait_for_successes()
    assert_incremented_once_per_write(cluster, writer)


def test_nondeterministic_writes_leave_the_placements_identical(start_cluster):
    def write(connection):
        connection.execute("INSERT INTO samples (id, number) SELECT id, random() FROM accounts")
        connection.execute("UPDATE samples SET number = random(), token = gen_random_uuid(), "
                           "created_at = clock_timestamp() WHERE id = 1 AND serial_number IN "
                           "(SELECT serial_number FROM samples WHERE id = 1 LIMIT 2)")
        connection.execute("DELETE FROM samples WHERE id = 2 AND serial_number = "
                           "(SELECT serial_number FROM samples WHERE id = 2 LIMIT 1)")

    cluster = start_cluster(**SLOW_REPAIR)
    shard_id = create_one_shard(cluster)
    cluster.query("CREATE TABLE samples (id bigint, serial_number bigserial, number float8, token "
                  "uuid DEFAULT gen_random_uuid(), created_at timestamptz DEFAULT now())")
    cluster.query("SELECT create_distributed_table('samples', 'id', colocate_with => 'accounts')")
    cluster.query("CREATE INDEX ON samples (id, number)")
    with Repeater(cluster, write) as writer:
        writer.wait_for_successes()
        follower, _ = start_repair(cluster, shard_id)
        cluster.wait_for_redundancy(follower)
        writer.wait_for_successes()
    rows = read_from_each_placement(cluster, "SELECT token, * FROM samples ORDER BY serial_number")
    assert len({row[0] for row in rows}) == len(rows) == 9 * writer.success_count


def test_catch_up_replays_the_reference_rows_that_a_write_read(start_cluster):
    transfer_ids = itertools.count()
    expected_rows = []

    def change_and_read_rate(connection):
        transfer_id = next(transfer_ids)
        connection.execute("UPDATE rates SET rate = %s", [transfer_id * 3])
        connection.execute("INSERT INTO ledger SELECT a.id, %s, r.rate FROM accounts a, rates r "
                           "WHERE a.id = 1", [transfer_id])
        expected_rows.append((transfer_id, transfer_id * 3))

    cluster = start_cluster(**SLOW_REPAIR)
    shard_id = create_one_shard(cluster)
    cluster.query("CREATE TABLE rates (id int PRIMARY KEY, rate bigint)")
    cluster.query("SELECT create_reference_table('rates')")
    cluster.query("INSERT INTO rates VALUES (1, 0)")
    follower, _ = start_repair(cluster, shard_id)
    with Repeater(cluster, change_and_read_rate) as writer:
        writer.wait_for_successes()
        assert len(get_placement_nodes(cluster, 1)) == 1
        cluster.wait_for_redundancy(follower)
    assert read_from_each_placement(
        cluster, "SELECT transfer_id, amount FROM ledger ORDER BY 1") == expected_rows


def test_alter_and_truncate_loops_finish_during_many_repairs(start_cluster):
    def make_action(index):
        tables = ["ledger", "scratch"][::1 if index % 2 else -1]

        def change_schema(connection):
            connection.execute(f"ALTER TABLE scratch ADD COLUMN extra_{index} int DEFAULT 1")
            connection.execute(f"INSERT INTO scratch (id) VALUES ({index}), ({index + 10})")
            connection.execute(f"TRUNCATE {', '.join(tables)}")
            connection.execute(f"ALTER TABLE scratch DROP COLUMN extra_{index}")

        return change_schema

    cluster = start_cluster(repair_bytes_per_second=4 << 10, repair_grace_ms=200)
    create_accounts(cluster, account_count=20000, shard_count=48)
    cluster.query("CREATE TABLE scratch (id bigint)")
    cluster.query("SELECT create_distributed_table('scratch', 'id', colocate_with => 'accounts')")
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(Repeater(cluster, increment_balance))
        changers = [stack.enter_context(Repeater(cluster, make_action(index), index))
                    for index in range(3)]
        cluster.kill("rack-1")
        # The repairs are too slow to end before each loop has had a whole round beside them.
        wait_until(lambda: cluster.query("SELECT FROM kintsugi.repairs WHERE phase = 'copy'"))
        for changer in changers:
            changer.wait_for_successes(2)
        assert cluster.query("SELECT FROM kintsugi.shards WHERE active_placement_count < 2")
        cluster.query("SELECT kintsugi.set_repair_bandwidth(256 << 10)")
        cluster.wait_for_redundancy("rack-1")
    assert cluster.query("SELECT * FROM scratch") == []
    assert_incremented_once_per_write(cluster, writer)


def test_a_transaction_that_spans_a_cutover_is_on_both_placements(start_cluster):
    cluster = start_cluster(**SLOW_REPAIR)
    follower, _ = start_repair(cluster, create_one_shard(cluster))
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        add_to_balance(connection, 1, 1)
        assert len(get_placement_nodes(cluster, 1)) == 1
        cluster.wait_for_redundancy(follower)
        add_to_balance(connection, 2, 1)
        connection.execute("COMMIT")
    assert read_from_each_placement(
        cluster, f"SELECT id FROM accounts WHERE balance > {INITIAL_BALANCE} ORDER BY 1") == [
            (1,), (2,)]


CUTOVER_STEPS = [
    ("source", "repair.source_ready_for_cutover"),
    ("source", "repair.source_cutover_granted"),
    ("source", "repair.source_proposes_activation"),
    ("target", "repair.target_file_installed"),
    ("primary", "repair.cutover_locked"),
    ("primary", "repair.cutover_granted"),
    ("primary", "repair.activation_received"),
    ("primary", "repair.activated"),
]


def get_process_state(cluster, name):
    try:
        return read_stat_fields(f"/proc/{cluster.get_node(name)['pid']}")[0]
    except FileNotFoundError:
        return "X"


@contextlib.contextmanager
def resume_stopped_nodes(cluster):
    """Keeps resuming the nodes, each of which stops once at the probe of KINTSUGI_FAULT."""
    def resume_nodes():
        while not stop.wait(0.02):
            cluster.resume(*cluster.get_node_names())

    stop = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(resume_nodes)
        try:
            yield
        finally:
            stop.set()
        result.result()


def repair_until_probe(cluster, shard_id, probe):
    """Starts a repair of the shard, and returns the nodes that have stopped at the probe."""
    def find_stopped_nodes():
        return [name for name in cluster.get_node_names()
                if get_process_state(cluster, name) == "T"]

    assert not find_stopped_nodes()
    follower = get_placement_nodes(cluster, 1)[1]
    if probe == "repair.target_file_installed":
        # A placement that keeps its file would catch up from the log instead.
        cluster.kill(follower)
        shutil.rmtree(cluster.get_node(follower)["data_directory"])
        cluster.start_node(follower, fault=f"pause:{probe}")
    else:
        cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, follower])
    wait_until(find_stopped_nodes)
    return find_stopped_nodes()  # A scan is not atomic, so it can miss the node that stopped first.


@pytest.mark.parametrize("victim_role", ["source", "target", "primary"])
@pytest.mark.parametrize("stopped_role, probe", CUTOVER_STEPS)
def test_writes_resume_after_a_kill_between_cutover_steps(start_cluster, monkeypatch, stopped_role,
                                                          probe, victim_role):
    monkeypatch.setenv("KINTSUGI_FAULT", f"pause:{probe}")
    cluster = start_cluster(workers=2, racks=2, repair_grace_ms=200)
    monkeypatch.delenv("KINTSUGI_FAULT")
    shard_id = create_one_shard(cluster, padding_row_count=200)
    source, target = get_placement_nodes(cluster, 1)
    names = {"source": source, "target": target, "primary": cluster.get_primary_name()}
    coordinator = min(set(cluster.get_node_names("coordinator")) - {names["primary"]})
    with Repeater(cluster, increment_balance, coordinator, {"40001"}) as writer:
        writer.wait_for_successes()
        stopped_names = set(repair_until_probe(cluster, shard_id, probe))
        # A stopped primary has a successor after about 60 ms, which stops at the probe too.
        successor_names = cluster.get_node_names("coordinator") if stopped_role == "primary" else []
        assert names[stopped_role] in stopped_names
        assert stopped_names <= {names[stopped_role], *successor_names}
        cluster.kill(names[victim_role])
        with resume_stopped_nodes(cluster):
            # The source holds the only active placement, so writes need it back.
            if victim_role != "source":
                writer.wait_for_successes()
            cluster.start_node(names[victim_role])
            writer.wait_for_successes()
            cluster.wait_for_redundancy()
            writer.wait_for_successes()
    assert writer.longest_wait < 10
    assert_incremented_once_per_write(cluster, writer)


def test_a_long_read_neither_tears_nor_stalls_a_repair(start_cluster):
    def move_money(connection):
        connection.execute("UPDATE accounts SET balance = balance + 3 - 2 * id WHERE id IN (1, 2)")
        connection.execute("UPDATE padding SET content = md5(content) || content "
                           "WHERE id = (SELECT balance FROM accounts WHERE id = 1)")

    cluster = start_cluster(**SLOW_REPAIR)
    shard_id = create_one_shard(cluster)
    query = "SELECT a.id, a.balance, p.id, repeat(p.content, 4) FROM accounts a, padding p " \
            "WHERE a.id = p.id"
    with cluster.connect() as connection, connection.cursor().copy(
            f"COPY (SELECT g, q.* FROM ({query}) q, generate_series(1, 3000) g) TO STDOUT") as copy:
        rows = copy.rows()
        balances = {next(rows)[2]}
        with Repeater(cluster, move_money) as writer:
            writer.wait_for_successes()
            follower, _ = start_repair(cluster, shard_id)
            cluster.wait_for_redundancy(follower)
        later_balances = [row[2] for row in rows]
    assert len(later_balances) == 10 * 3000 - 1
    assert balances.union(later_balances) == {str(INITIAL_BALANCE)}
    assert writer.longest_wait < 2
    assert_incremented_once_per_write(cluster, writer)


def test_a_counter_rises_once_per_write_if_io_fails_after_the_file_is_installed(start_cluster):
    cluster = start_cluster(workers=2, racks=2, **SLOW_REPAIR)
    shard_id = create_one_shard(cluster, padding_row_count=1000)
    with Repeater(cluster, increment_balance) as writer:
        writer.wait_for_successes()
        [target] = repair_until_probe(cluster, shard_id, "repair.target_file_installed")
        # Every later write of the target to a file fails.
        resource.prlimit(cluster.get_node(target)["pid"], resource.RLIMIT_FSIZE, (0, 0))
        cluster.resume(target)
        wait_for_phase(cluster, shard_id, "abandoned")
        writer.wait_for_successes()
        assert target not in get_placement_nodes(cluster, 1)
        cluster.restart(target)
        cluster.wait_for_redundancy()
        writer.wait_for_successes()
    assert_incremented_once_per_write(cluster, writer)


def test_an_unacknowledged_write_at_a_reused_lsn_does_not_return(start_cluster):
    cluster = start_cluster(workers=2, racks=2, failure_timeout_ms=2000)
    create_one_shard(cluster, padding_row_count=1)
    cluster.assert_placements_match()
    leader, follower = get_placement_nodes(cluster, 1)
    with contextlib.closing(NodeProxy(cluster, follower)) as proxy:
        cluster.wait_for_redundancy()
        assert get_placement_nodes(cluster, 1) == [leader, follower]
        with cluster.connect() as connection:
            add_to_balance(connection, 3, 1)
            # Only the leader logs this write, and its client gives up.
            proxy.blocked_names = {leader}
            connection.execute("SET statement_timeout = 100")
            with pytest.raises(errors.TransactionResolutionUnknown):
                add_to_balance(connection, 1, 1)
            cluster.kill(leader)
            connection.execute("RESET statement_timeout")
            add_to_balance(connection, 2, 1)
            assert get_balance(connection, 1) == INITIAL_BALANCE
        proxy.blocked_names = set()
        cluster.start_node(leader)
        cluster.wait_for_redundancy()
        assert read_from_each_placement(
            cluster, f"SELECT id FROM accounts WHERE balance > {INITIAL_BALANCE} ORDER BY 1") == [
                (2,), (3,)]
