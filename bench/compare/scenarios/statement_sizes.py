"""Small and large statements of each shape, on a schema other than the parcel workload's."""

from dataclasses import dataclass
from pathlib import Path

from system_run import Figures, Run, Scenarios
from systems import run_sql

PROCESS_COUNT = 3  # One pgbench for each coordinator.
INVOICES_PER_ACCOUNT = 100
SCHEMA = """
CREATE TABLE invoices (account text, number bigint, amount numeric(12, 2) NOT NULL,
    issued_on date NOT NULL DEFAULT '2027-01-01', memo text, PRIMARY KEY (account, number));
SELECT create_distributed_table('invoices', 'account', shard_count => {shard_count});
INSERT INTO invoices SELECT (n % {account_count})::text, n / {account_count}, n % 99991 * 0.01,
    date '2020-01-01' + n % 2000, md5(n::text) FROM generate_series(0, {row_count} - 1) AS n;
CREATE TABLE stock (item_id integer PRIMARY KEY, quantity integer NOT NULL, label text);
INSERT INTO stock SELECT n, 0, md5(n::text) FROM generate_series(0, {account_count} - 1) AS n;
CREATE TABLE tariffs (tariff_id integer PRIMARY KEY, price integer NOT NULL);
SELECT create_distributed_table('tariffs', 'tariff_id', shard_count => {shard_count});
INSERT INTO tariffs SELECT n, n % 97 FROM generate_series(1, 1000) AS n;
VACUUM ANALYZE invoices, stock, tariffs
"""
# Low account numbers are drawn far more often than high ones.
VARIABLES = """\\set account random_exponential(0, {account_count} - 1, 10)
\\set first_account random(0, {account_count} - 50)
\\set number random(1000, 9000000000000000000)
"""


@dataclass
class Case:
    label: str
    statements: list[str]
    protocol: str = "prepared"
    client_count: int = 36


def make_read(row_count: int) -> str:
    numbers = ", ".join(map(str, range(row_count)))
    return f"SELECT * FROM invoices WHERE account = :account::text AND number IN ({numbers})"


def make_insert(row_count: int, first_offset: int = 0) -> str:
    rows = [f"(:account::text, :number::bigint + {first_offset + index}, {index}.25, 'freight')"
            for index in range(row_count)]
    return f"INSERT INTO invoices (account, number, amount, memo) VALUES {', '.join(rows)}"


def make_update(account_count: int) -> str:
    accounts = [f"(:first_account + {offset})::text" for offset in range(account_count)]
    return ("UPDATE invoices SET amount = amount + 1 "
            f"WHERE account IN ({', '.join(accounts)}) AND number = 0")


def make_transaction(insert_count: int) -> list[str]:
    return ["BEGIN", *[make_insert(1, offset) for offset in range(insert_count)], "COMMIT"]


# `stock` is a plain table, so all its rows are on one shard.
STOCK_READ = "SELECT quantity, label FROM stock WHERE item_id = :account"
STOCK_UPDATE = "UPDATE stock SET quantity = quantity + 1 WHERE item_id = :account"
CASES = [
    Case("simple protocol, 1 row", [make_read(1)], "simple"),
    Case("simple protocol, 100 literals and rows", [make_read(100)], "simple"),
    Case("unnamed statement, 1 row", [make_read(1)], "extended"),
    Case("unnamed statement, 100 rows", [make_read(100)], "extended"),
    Case("insert of 10 rows with literals", [make_insert(10)], "simple"),
    Case("insert of 1,000 rows with literals", [make_insert(1000)], "simple", 9),
    Case("multi-shard update of 50 rows", [make_update(50)], client_count=9),
    Case("transaction of 1 insert", make_transaction(1)),
    Case("transaction of 20 inserts", make_transaction(20)),
    Case("cross-shard sum of 1,000 rows", ["SELECT sum(price) FROM tariffs"]),
    Case("one shard, 36 clients, 3 reads and 1 update", [STOCK_READ] * 3 + [STOCK_UPDATE]),
    Case("one shard, 150 clients, 3 reads and 1 update", [STOCK_READ] * 3 + [STOCK_UPDATE],
         client_count=150),
]
QUERIES = {
    "1,000 rows as a result": "SELECT * FROM tariffs",
    "COPY of 1,000 rows out": "COPY tariffs TO STDOUT",
    "COPY of all invoices out": "COPY invoices TO STDOUT (FORMAT csv)",
    "sum of all invoices in 2,000 groups": "SELECT issued_on, sum(amount) FROM invoices GROUP BY 1",
    "distinct count over all invoices": "SELECT count(DISTINCT amount) FROM invoices",
    "top 100 of all invoices": "SELECT * FROM invoices ORDER BY amount DESC, memo LIMIT 100",
    "all invoices, sorted": "SELECT * FROM invoices ORDER BY memo",
}


def measure_statement_sizes(run: Run) -> Figures:
    url = run.system.urls[0]
    account_count = run.parcel_count // INVOICES_PER_ACCOUNT
    schema = SCHEMA.format(shard_count=run.shard_count, account_count=account_count,
                           row_count=run.parcel_count)
    for statement in schema.split(";"):
        run_sql(url, statement)
    figures = {f"{label}, ms": 1000 * run.time_query(sql) for label, sql in QUERIES.items()}
    script = Path(f"{run.report_prefix}-case.sql")
    for case in CASES:
        script.write_text(VARIABLES.format(account_count=account_count)
                          + "".join(f"{statement};\n" for statement in case.statements))
        # pgbench's duration includes the logins, which must stay a small part of it.
        seconds = max(2, case.client_count // 25)
        figures[f"{case.label}, /s"] = run.run_pgbench_processes(
            PROCESS_COUNT, script, f"--protocol={case.protocol}", f"--time={seconds}",
            f"--client={case.client_count // PROCESS_COUNT}", "--jobs=3")
    run_sql(url, "DROP TABLE invoices, stock, tariffs")
    return figures


SCENARIOS: Scenarios = {"statement-sizes": measure_statement_sizes}
