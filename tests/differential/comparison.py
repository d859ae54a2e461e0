"""Runs the workload of a seed on Kintsugi and on PostgreSQL, and compares every outcome."""

import math
import re
import struct
from collections import Counter
from dataclasses import dataclass, field
from random import Random

import psycopg
from psycopg import pq

import edge_values as edge
from calls import load_signatures
from statement import Statement
from workloads import SUITES

# The statement is not supported and was not applied. The summary reports how often and why.
REFUSAL = "0A000"
FLOAT_FORMATS = {700: ">f", 701: ">d"}
ARRAY_OIDS = {1000, 1007, 1009, 1016, 1022, 1182, 1185, 1231, 3807}


@dataclass
class Outcome:
    sqlstate: str | None = None
    message: str = field(default="", compare=False)
    command_tag: bytes | None = None
    columns: list = field(default_factory=list)  # (name, type OID)
    rows: list = field(default_factory=list)


@dataclass
class Report:
    statement_counts: Counter = field(default_factory=Counter)  # By category.
    refused_counts: Counter = field(default_factory=Counter)  # By category.
    refusal_reasons: Counter = field(default_factory=Counter)
    error_count: int = 0  # Statements on which both systems reported the same error.
    differences: list = field(default_factory=list)

    def merge(self, other):
        self.statement_counts += other.statement_counts
        self.refused_counts += other.refused_counts
        self.refusal_reasons += other.refusal_reasons
        self.error_count += other.error_count
        self.differences += other.differences

    def format_summary(self):
        counts = {**self.statement_counts, "total": self.statement_counts.total()}
        refused = Counter({**self.refused_counts, "total": self.refused_counts.total()})
        lines = [f"{category:14} {count:8} statements, {refused[category] / count:6.2%} refused"
                 for category, count in counts.items()]
        lines += [f"{count:8} refused: {reason}"
                  for reason, count in self.refusal_reasons.most_common(20)]
        lines.append(f"{self.error_count} equal errors, {len(self.differences)} differences")
        return "\n".join(lines)


def normalize_binary(type_oid, value):
    """Clears the bits that carry no meaning: a NaN's sign, and an array's may-have-NULLs flag."""
    if value and type_oid in FLOAT_FORMATS:
        return b"NaN" if math.isnan(struct.unpack(FLOAT_FORMATS[type_oid], value)[0]) else value
    return value[:4] + value[8:] if value and type_oid in ARRAY_OIDS else value


def execute_statement(connection, statement):
    sql = statement.sql.encode()
    if statement.parameters or statement.is_binary:
        values = [None if text is None else text.encode() for _, text in statement.parameters]
        types = [type_oid for type_oid, _ in statement.parameters]
        result = connection.pgconn.exec_params(sql, values, types,
                                               result_format=int(statement.is_binary))
    else:
        result = connection.pgconn.exec_(sql)
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE) or b"08006"
        message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or result.error_message
        return Outcome(sqlstate.decode(), message.decode(errors="replace"))
    columns = [(result.fname(index), result.ftype(index)) for index in range(result.nfields)]
    rows = [[result.get_value(row, index) for index in range(result.nfields)]
            for row in range(result.ntuples)]
    if statement.is_binary:
        rows = [[normalize_binary(type_oid, value) for (_, type_oid), value in zip(columns, row)]
                for row in rows]
    if not statement.is_ordered:
        rows.sort(key=repr)
    return Outcome(command_tag=result.command_status, columns=columns, rows=rows)


def is_same_outcome(statement, actual, expected):
    if statement.has_unordered_errors and actual.sqlstate and expected.sqlstate:
        return actual.sqlstate[:2] == expected.sqlstate[:2]
    return actual == expected


def describe_difference(seed, statement, actual, expected):
    def describe(outcome, other):
        if outcome.sqlstate:
            return f"{outcome.sqlstate} {outcome.message}"
        rows = [row for row in outcome.rows if outcome.rows.count(row) > other.rows.count(row)]
        columns = outcome.columns if outcome.columns != other.columns else ""
        return f"{outcome.command_tag} {columns} {(rows or outcome.rows)[:5]}"

    return (f"seed {seed}: {statement.sql} {statement.parameters or ''}\n"
            f"  PostgreSQL: {describe(expected, actual)}\n"
            f"  Kintsugi:   {describe(actual, expected)}")


def generate_statements(seed, signatures, suite="general"):
    random = Random(seed)
    yield Statement("schema", f"SET TIME ZONE '{random.choice(edge.TIME_ZONES)}'")
    workloads = SUITES[suite]
    yield from workloads[seed % len(workloads)](random, f"s{seed}", signatures)


def compare_statements(seed, statements, kintsugi, postgres):
    """Stops after a difference that may have left the two databases with different rows."""
    report = Report()
    for statement in statements:
        actual = execute_statement(kintsugi, statement)
        if statement.is_kintsugi_only:
            assert not actual.sqlstate, f"seed {seed}: {statement.sql}: {actual.message}"
            continue
        report.statement_counts[statement.category] += 1
        if actual.sqlstate == REFUSAL:
            report.refused_counts[statement.category] += 1
            report.refusal_reasons[re.sub(r'".*"|\(.*\)|\d+', "*", actual.message)] += 1
            if postgres.pgconn.transaction_status == pq.TransactionStatus.INTRANS:
                # The refusal aborted Kintsugi's transaction.
                postgres.pgconn.exec_(b"SELECT 1 / 0")
            continue
        expected = execute_statement(postgres, statement)
        if is_same_outcome(statement, actual, expected):
            report.error_count += bool(actual.sqlstate)
            continue
        report.differences.append(describe_difference(seed, statement, actual, expected))
        is_idle = postgres.pgconn.transaction_status == pq.TransactionStatus.IDLE
        if statement.category not in ("call", "query", "edge value") or not is_idle \
                or actual.sqlstate == "08006":
            break
    return report


def run_seed(seed, kintsugi_url, postgres_url, suite="general"):
    """Requires that no other seed runs on the cluster, where it could cause a deadlock."""
    with psycopg.connect(kintsugi_url, autocommit=True) as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        postgres.execute("SET jit = off")
        statements = generate_statements(seed, load_signatures(postgres), suite)
        return compare_statements(seed, statements, kintsugi, postgres)
