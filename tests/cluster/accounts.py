"""Bank accounts for transaction tests: a schema, concurrent transfers and their checker."""

import collections
import itertools
import random
import threading
import time

import psycopg

INITIAL_BALANCE = 1000
NOT_APPLIED_SQLSTATES = {"40001", "40P01"}


def create_accounts(cluster, account_count, shard_count):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS ledger, accounts")
        connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
        connection.execute("CREATE TABLE ledger (id bigint, transfer_id bigint, amount bigint, "
                           "PRIMARY KEY (id, transfer_id))")
        connection.execute("SELECT create_distributed_table('accounts', 'id', "
                           f"shard_count => {shard_count}, colocate_with => 'none')")
        connection.execute(
            "SELECT create_distributed_table('ledger', 'id', colocate_with => 'accounts')")
        with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
            for account_id in range(1, account_count + 1):
                copy.write_row((account_id, INITIAL_BALANCE))


def get_shard_id(connection, account_id):
    return connection.execute("SELECT get_shard_id_for_distribution_column('accounts', "
                              f"{account_id})").fetchone()[0]


def find_accounts_on_distinct_shards(cluster, count):
    """Returns account ids in the order of their shard ids."""
    account_ids = {}
    with cluster.connect() as connection:
        for account_id in itertools.count(1):
            account_ids.setdefault(get_shard_id(connection, account_id), account_id)
            if len(account_ids) == count:
                return [account_ids[shard_id] for shard_id in sorted(account_ids)]


def get_placement_nodes(cluster, account_id, coordinator=0):
    """Returns the workers with an active placement of the account's shard, the leader first."""
    with cluster.connect(coordinator) as connection:
        rows = connection.execute(
            "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND state = 'active' "
            "ORDER BY is_leader DESC", [get_shard_id(connection, account_id)])
        return [node_name for node_name, in rows]


def add_to_balance(connection, account_id, amount):
    cursor = connection.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s",
                                [amount, account_id])
    assert cursor.rowcount == 1


def get_balance(connection, account_id):
    return connection.execute("SELECT balance FROM accounts WHERE id = %s",
                              [account_id]).fetchone()[0]


def find_violations(outcomes, balances, ledger_rows):
    """Checks final rows against `outcomes`, which maps each transfer id to "committed", "aborted"
    or "unknown". Returns a description of each violation."""
    violations = []
    amounts = collections.defaultdict(list)
    expected_balances = dict.fromkeys(balances, INITIAL_BALANCE)
    for account_id, transfer_id, amount in ledger_rows:
        amounts[transfer_id].append(amount)
        expected_balances[account_id] += amount
    for transfer_id, transfer_amounts in amounts.items():
        if len(transfer_amounts) != 2 or sum(transfer_amounts) != 0:
            violations.append(f"transfer {transfer_id} is partly applied: {transfer_amounts}")
        if outcomes.get(transfer_id, "aborted") == "aborted":
            violations.append(f"aborted transfer {transfer_id} is applied")
    violations += [f"committed transfer {transfer_id} is lost"
                   for transfer_id, outcome in outcomes.items()
                   if outcome == "committed" and transfer_id not in amounts]
    violations += [f"account {account_id} holds {balance}, not {expected_balances[account_id]}"
                   for account_id, balance in balances.items()
                   if balance != expected_balances[account_id]]
    return violations


class TransferLoad:
    """Clients that move money between accounts, half of the time between ten hot ones. A transfer
    locks its accounts in random order, and records itself in the ledger of each."""

    def __init__(self, cluster, account_count, client_count):
        self.outcomes = {}
        self._cluster = cluster
        self._urls = cluster.urls
        self._account_count = account_count
        self._transfer_ids = itertools.count(1)
        self._errors = []
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._run_client, args=[index], daemon=True)
                         for index in range(client_count)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self._stop.set()
        for thread in self._threads:
            thread.join(timeout=60)
        assert not any(thread.is_alive() for thread in self._threads), "a client is stuck"
        assert not self._errors, self._errors[:5]

    def count_outcomes(self):
        return collections.Counter(list(self.outcomes.values()))

    def wait_for_commits(self, commit_count, timeout=30):
        expected_count = self.count_outcomes()["committed"] + commit_count
        deadline = time.monotonic() + timeout
        while self.count_outcomes()["committed"] < expected_count:
            assert not self._errors, self._errors[:5]
            assert time.monotonic() < deadline, f"no {commit_count} commits within {timeout} s"
            time.sleep(0.05)

    def assert_consistent(self, coordinator=0):
        with self._cluster.connect(coordinator) as connection:
            # Waits for transactions that are still prepared.
            balances = dict(connection.execute("SELECT id, balance FROM accounts FOR UPDATE"))
            ledger = connection.execute("SELECT id, transfer_id, amount FROM ledger").fetchall()
        assert find_violations(self.outcomes, balances, ledger) == []
        assert sum(balances.values()) == self._account_count * INITIAL_BALANCE
        self._cluster.assert_placements_match(coordinator)

    def _run_client(self, index):
        generator = random.Random(index)
        for url in itertools.islice(itertools.cycle(self._urls), index, None):
            if self._stop.is_set():
                return
            try:
                with psycopg.connect(url, autocommit=True, connect_timeout=2) as connection:
                    # Moving on keeps clients on every coordinator after one has restarted.
                    for _ in range(generator.randint(1, 20)):
                        self._transfer(connection, generator)
            except Exception as error:
                sqlstate = getattr(error, "sqlstate", None)
                if not isinstance(error, psycopg.OperationalError) or sqlstate not in (
                        None, "08007", "57P01"):
                    self._errors.append(repr(error))
                    return
                time.sleep(0.05)

    def _transfer(self, connection, generator):
        last_account_id = 10 if generator.random() < 0.5 else self._account_count
        account_ids = generator.sample(range(1, last_account_id + 1), 2)
        amount = generator.randint(1, 100)
        transfer_id = next(self._transfer_ids)
        self.outcomes[transfer_id] = "aborted"
        try:
            connection.execute("BEGIN")
            for account_id, change in zip(account_ids, [-amount, amount]):
                add_to_balance(connection, account_id, change)
                connection.execute("INSERT INTO ledger VALUES (%s, %s, %s)",
                                   [account_id, transfer_id, change])
            self.outcomes[transfer_id] = "unknown"
            connection.execute("COMMIT")
        except psycopg.Error as error:
            if error.sqlstate not in NOT_APPLIED_SQLSTATES:
                raise
            self.outcomes[transfer_id] = "aborted"
            connection.execute("ROLLBACK")
            return
        self.outcomes[transfer_id] = "committed"
        if transfer_id % 8 == 0:
            for account_id in account_ids:
                self._assert_visible(connection, account_id, transfer_id)

    @staticmethod
    def _assert_visible(connection, account_id, transfer_id):
        rows = connection.execute("SELECT 1 FROM ledger WHERE id = %s AND transfer_id = %s",
                                  [account_id, transfer_id]).fetchall()
        assert rows, f"acknowledged transfer {transfer_id} is not visible on account {account_id}"
