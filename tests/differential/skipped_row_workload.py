"""Failing and volatile expressions under the constructs that skip rows.

An expression fails on the rows whose n is 0. Each statement keeps it from those rows in a way that
no plan of PostgreSQL undoes, so the statement must succeed. After a statement that calls nextval,
the sequence shows how often it did.
"""

from statement import Statement
from tables import TABLE_KINDS, distribute_table

ROW_COUNT = 12
# Of each group g, the rows with the largest n are not 0. The other values of n are distinct.
ZERO_COUNT = 3
VOLATILE_ZERO = "floor(random())::int"
TEXT_OID = 25


class SkippedRowGenerator:
    def __init__(self, random, tables, sequence):
        self._random = random
        self._tables = tables
        self._next_value = f"nextval('{sequence}')"

    def _choose_table(self):
        return self._random.choice(self._tables)

    def _generate_failing_value(self, alias):
        """Returns an integer expression that fails if the row's n is 0."""
        value = self._random.choice([
            f"60 / {alias}.n", f"60 % {alias}.n", f"{alias}.code::int",
            f"ln({alias}.n)::int", f"length(chr({alias}.n))",
            f"(SELECT 60 / {alias}.n)",
            f"(SELECT z.k + 0 FROM {self._choose_table()} z WHERE z.n = {alias}.n)"])
        return f"({value} + {VOLATILE_ZERO})" if self._random.random() < 0.2 else f"({value})"

    def _generate_guarded_value(self, alias):
        """Returns an integer expression that skips its failing part if the row's n is 0."""
        value, n = self._generate_failing_value(alias), f"{alias}.n"
        return self._random.choice([
            f"CASE WHEN {n} <> 0 THEN {value} END", f"CASE {n} WHEN 0 THEN 0 ELSE {value} END",
            f"CASE WHEN {n} = 0 THEN 0 WHEN {value} > 1 THEN 1 END",
            f"coalesce(nullif({n} = 0, false)::int, {value})",
            f"({n} <> 0 AND {value} > 1)::int", f"({n} = 0 OR {value} > 1)::int",
            f"({n} + {VOLATILE_ZERO} <> 0 AND {value} > 1)::int",
            f"({n} BETWEEN 1 AND {value})::int",
            f"(({n}, {value}) = (1, 1))::int",
            f"(({n}, {value}) IS DISTINCT FROM (1, 1))::int",
            f"(({n} <> 0 AND {value} > 1) IS NOT FALSE)::int",
            f"CASE WHEN {n} + {VOLATILE_ZERO} > 0 THEN {value} END",
            f"(SELECT {value} WHERE {n} <> 0)",
            f"(EXISTS (SELECT {value}))::int"])

    def _generate_fenced_rows(self, table):
        """Returns a query without failing rows, into which PostgreSQL moves no condition."""
        count = self._random.randint(1, ROW_COUNT - ZERO_COUNT)
        columns = "k, g, n, code"
        return self._random.choice([
            f"SELECT {columns} FROM {table} ORDER BY n DESC LIMIT {count}",
            f"SELECT {columns} FROM {table} ORDER BY n OFFSET {ZERO_COUNT}",
            f"SELECT {columns} FROM {table} ORDER BY n LIMIT {count} OFFSET {ZERO_COUNT}",
            f"SELECT {columns} FROM {table} ORDER BY n DESC FETCH FIRST {count} ROWS WITH TIES",
            f"SELECT {columns} FROM {table} WHERE n <> 0 OFFSET 0",
            f"SELECT {columns} FROM {table} WHERE n <> 0 LIMIT 100",
            f"SELECT {columns} FROM {table} LIMIT 0",
            f"SELECT DISTINCT {columns} FROM {table} ORDER BY n DESC LIMIT {count}",
            f"SELECT DISTINCT ON (g) {columns} FROM {table} ORDER BY g, n DESC",
            f"SELECT max(k) AS k, g, max(n) AS n, min(code) AS code FROM {table} GROUP BY g",
            f"SELECT {columns} FROM {table} EXCEPT SELECT {columns} FROM {table} WHERE n = 0",
            f"WITH m AS MATERIALIZED (SELECT {columns} FROM {table} WHERE n <> 0) TABLE m"])

    def _generate_filtered_rows(self, table):
        """Returns a query without failing rows, whose conditions PostgreSQL may reorder."""
        columns = "r.k, r.g, r.n, r.code"
        other = self._choose_table()
        return self._random.choice([
            f"SELECT {columns} FROM {table} r WHERE n <> 0",
            f"SELECT {columns} FROM {table} r WHERE n <> 0 AND random() < 2",
            f"SELECT {columns} FROM {table} r WHERE n IN (SELECT k FROM {other})",
            f"SELECT {columns} FROM {table} r WHERE EXISTS (SELECT FROM {other} WHERE k = r.n)",
            f"SELECT {columns} FROM {table} r JOIN {other} o ON o.k = r.n",
            f"SELECT {columns} FROM {table} r GROUP BY 1, 2, 3, 4 HAVING max(n) > 0",
            f"SELECT {columns} FROM (SELECT *, rank() OVER (ORDER BY n) FROM {table}) r "
            "WHERE rank > 1",
            f"SELECT {columns} FROM {table} r, generate_series(1, least(r.n, 1))",
            f"SELECT {columns} FROM {table} r INTERSECT SELECT {columns} FROM {table} r "
            "WHERE n <> 0",
            f"SELECT {columns} FROM {other} o, LATERAL (SELECT * FROM {table} WHERE g = o.k "
            "ORDER BY n DESC LIMIT 1) r"])

    def _generate_rows(self, is_fenced):
        table = self._choose_table()
        if not is_fenced and self._random.random() < 0.5:
            return self._generate_filtered_rows(table)
        rows = self._generate_fenced_rows(table)
        return self._random.choice([
            *[rows] * 5, f"SELECT * FROM ({rows}) s", f"WITH w AS ({rows}) SELECT * FROM w",
            f"({rows}) UNION ALL ({self._generate_fenced_rows(self._choose_table())})",
            f"SELECT * FROM ({rows}) s ORDER BY k"])

    def _generate_reader(self, source, value):
        """Returns a query that evaluates `value` only on the rows of `source`, which is named s."""
        other = self._choose_table()
        return self._random.choice([
            f"SELECT s.k, {value} FROM {source}", f"SELECT DISTINCT {value} FROM {source}",
            f"SELECT s.k FROM {source} ORDER BY {value}, s.k LIMIT 3",
            f"SELECT sum({value}), count(DISTINCT {value}) FROM {source}",
            f"SELECT {value}, count(*) FROM {source} GROUP BY 1",
            f"SELECT s.g, max({value}) FROM {source} GROUP BY ROLLUP (s.g)",
            f"SELECT s.k, sum({value}) OVER (PARTITION BY s.g) FROM {source}",
            f"SELECT s.k, generate_series(0, {value} % 2) FROM {source}",
            f"SELECT s.k, {value} FROM {source} JOIN {other} u ON u.k = s.k",
            f"SELECT u.k, {value} FROM {other} u LEFT JOIN {source} ON u.g = s.g",
            f"SELECT u.k, {value} FROM {other} u FULL JOIN {source} ON u.k = s.k",
            f"SELECT u.k FROM {other} u WHERE u.k NOT IN (SELECT {value} FROM {source})",
            f"SELECT u.k, (SELECT max({value}) FROM {source} WHERE s.g = u.g) FROM {other} u",
            f"SELECT s.k, lag({value}, 1, {value}) OVER (ORDER BY s.k, s.n) FROM {source}",
            f"SELECT array_agg(s.k ORDER BY {value}, s.k) FROM {source}",
            f"SELECT DISTINCT ON ({value}) s.k FROM {source} ORDER BY {value}, s.k",
            f"SELECT u.k, u.k > ALL (SELECT {value} FROM {source}) FROM {other} u",
            f"SELECT (SELECT count(*) FROM {other} u WHERE u.k = {value}) FROM {source}",
            f"SELECT k FROM {other} ORDER BY k LIMIT (SELECT max({value}) FROM {source})",
            f"WITH RECURSIVE c (v, i) AS (SELECT {value}, 0 FROM {source} UNION "
            "SELECT v, i + 1 FROM c WHERE i < 1) TABLE c",
            f"SELECT {value} FROM {source} UNION SELECT k FROM {other}"])

    def _generate_condition_reader(self, source, value):
        other = self._choose_table()
        return self._random.choice([
            f"SELECT s.k FROM {source} WHERE {value} > 1",
            f"SELECT count(*) FROM {source} WHERE {value} > 1 OR s.g = 1",
            f"SELECT s.k, u.k FROM {source} JOIN {other} u ON u.k = {value}",
            f"SELECT s.k, u.k FROM {other} u LEFT JOIN {source} ON u.k = s.k AND {value} > 1",
            f"SELECT s.k, u.k FROM {source} LEFT JOIN {other} u ON u.n = {value}",
            f"SELECT s.k, v FROM {source}, generate_series(0, {value} % 2) v",
            f"SELECT s.k, l.* FROM {source}, LATERAL (SELECT count(*) FROM {other} u "
            f"WHERE u.k < {value}) l",
            f"SELECT * FROM (SELECT s.k, {value} AS v FROM {source}) q WHERE v > 1",
            f"SELECT s.k FROM {source} WHERE {value} IN (SELECT k FROM {other})",
            f"SELECT u.k FROM {other} u WHERE EXISTS (SELECT FROM {source} WHERE {value} = u.k)"])

    def _generate_unread_value(self):
        """Returns a query whose failing expression is in a part that is not read."""
        table, other = self._choose_table(), self._choose_table()
        value = self._generate_failing_value("s")
        stable_value = value.replace(VOLATILE_ZERO, "0")
        return self._random.choice([
            f"SELECT sum({value}) FILTER (WHERE s.n <> 0) FROM {table} s",
            f"SELECT s.g, count(DISTINCT {value}) FILTER (WHERE n <> 0) FROM {table} s GROUP BY 1",
            f"SELECT s.k, sum({stable_value}) FILTER (WHERE s.n <> 0) OVER () FROM {table} s",
            f"SELECT first_value({stable_value}) OVER (ORDER BY s.n DESC) FROM {table} s",
            f"SELECT k FROM (SELECT s.k, {stable_value} FROM {table} s) q",
            f"SELECT * FROM (SELECT s.k, s.n, {stable_value} FROM {table} s) q WHERE n <> 0",
            f"SELECT {value} FROM {table} s LIMIT 0", f"SELECT {value} FROM {table} s WHERE false",
            f"SELECT count({value}) FROM {table} s WHERE now() IS NULL",
            f"SELECT k FROM {other} u WHERE EXISTS (SELECT {value} FROM {table} s WHERE s.k = u.k)",
            f"WITH w AS (SELECT {value} FROM {table} s) SELECT count(*) FROM {other}",
            f"SELECT CASE WHEN k < 0 THEN (SELECT sum({value}) FROM {table} s) END FROM {other}",
            f"SELECT (SELECT sum({value}) FROM {table} s) FROM {other} WHERE k < 0",
            f"SELECT coalesce(k, (SELECT sum({value}) FROM {table} s)) FROM {other}",
            f"SELECT k > 0 OR k IN (SELECT {value} FROM {table} s) FROM {other}",
            f"SELECT k FROM {other} u WHERE k > 0 OR EXISTS (SELECT FROM {table} s "
            f"WHERE {value} > 0 AND s.g = u.g)",
            f"SELECT CASE WHEN u.k < 0 THEN (SELECT sum({value}) FROM {table} s WHERE s.g = u.g) "
            f"END FROM {other} u",
            f"SELECT * FROM {other} u JOIN (SELECT k, {value} FROM {table} s) q USING (k) LIMIT 0",
            f"SELECT * FROM {other} u JOIN (SELECT sum({value}) FROM {table} s) q ON now() IS NULL",
            f"WITH w AS MATERIALIZED (SELECT {value} FROM {table} s) "
            f"SELECT k FROM {other} WHERE k > 0 OR EXISTS (TABLE w)",
            f"SELECT g FROM (SELECT s.g, sum({stable_value}) FROM {table} s GROUP BY 1) q",
            f"SELECT k FROM (SELECT s.k, sum({stable_value}) OVER () FROM {table} s) q",
            f"SELECT k FROM (SELECT s.k, {stable_value} FROM {table} s ORDER BY 1 LIMIT 20) q",
            f"SELECT 1 UNION ALL SELECT {value} FROM {table} s LIMIT 1",
            f"SELECT {value} FROM (SELECT * FROM {table} ORDER BY n DESC) s LIMIT 3",
            f"SELECT 60 / s.n + {VOLATILE_ZERO} FROM {table} s ORDER BY s.n DESC LIMIT 3",
            # Each shard of a table would evaluate its own first rows.
            f"SELECT s.k, generate_series(0, {value}) FROM (SELECT * FROM {table} OFFSET 0) s "
            "ORDER BY s.n DESC LIMIT 2",
            f"SELECT s.k, {stable_value} FROM {table} s GROUP BY s.k HAVING max(s.n) > 0"])

    def generate_query(self):
        value = self._generate_failing_value("s")
        return self._random.choice([
            lambda: self._generate_reader(f"({self._generate_rows(False)}) s", value),
            lambda: self._generate_reader(f"({self._generate_rows(False)}) s", value),
            lambda: self._generate_condition_reader(f"({self._generate_rows(True)}) s", value),
            lambda: self._random.choice([self._generate_reader, self._generate_condition_reader])(
                f"{self._choose_table()} s", self._generate_guarded_value("s")),
            self._generate_unread_value])()

    def generate_write(self, table):
        value, source = self._generate_failing_value("s"), f"({self._generate_rows(False)}) s"
        return self._random.choice([
            f"INSERT INTO {table} (k, g) SELECT 100 + row_number() OVER (ORDER BY s.k, s.n), "
            f"{value} FROM {source} RETURNING k, g",
            f"UPDATE {table} s SET g = {value} WHERE s.n <> 0 RETURNING k, g",
            f"UPDATE {table} s SET g = {value} WHERE s.n IN (SELECT n FROM {source}) RETURNING g",
            f"UPDATE {table} s SET g = {value} FROM {self._choose_table()} u WHERE u.k = s.n "
            "RETURNING s.k, s.g",
            f"DELETE FROM {table} s WHERE s.n <> 0 RETURNING k, {value}",
            f"INSERT INTO {table} AS s SELECT * FROM {table} ON CONFLICT (k) DO UPDATE "
            f"SET g = {value} WHERE s.n <> 0 RETURNING k, g",
            f"MERGE INTO {table} s USING {self._choose_table()} u ON u.k = s.k "
            f"WHEN MATCHED AND s.n = 0 THEN DELETE WHEN MATCHED AND {value} > 1 "
            f"THEN UPDATE SET g = {value}"])

    def generate_guarded_lookup(self):
        """Returns a query whose key, the parameter, need not be a number."""
        table, other = self._choose_table(), self._choose_table()
        guard = "$1 ~ '^[0-9]+$'"
        key = self._random.choice(["s.k = $1::int", "s.k IN (1, $1::int)", "s.n = $1::int",
                                   "s.k = ANY (ARRAY[$1]::int[])", "s.k = $1::int + 1"])
        lookup = f"(SELECT max(s.n) FROM {table} s WHERE {key})"
        return self._random.choice([
            f"SELECT * FROM {table} s WHERE {guard} AND {key}",
            f"SELECT count(*) FROM {table} s WHERE s.g = 1 OR ({guard} AND {key})",
            f"SELECT * FROM {table} s JOIN {other} u ON u.k = s.k WHERE {guard} AND {key}",
            f"SELECT * FROM {other} u LEFT JOIN {table} s ON {guard} AND {key}",
            f"SELECT * FROM {other} WHERE k IN (SELECT k FROM {table} s WHERE {guard} AND {key})",
            f"SELECT k FROM {table} s WHERE {guard} AND {key} UNION ALL SELECT k FROM {other}",
            f"SELECT CASE WHEN {guard} THEN {lookup} END", f"SELECT NOT {guard} OR {lookup} > 1",
            f"SELECT k, CASE WHEN {guard} THEN {lookup} END FROM {other}"])

    def generate_counted_query(self):
        """Returns a query whose result, or the sequence, shows the number of evaluations."""
        table, other = self._choose_table(), self._choose_table()
        source = f"({self._generate_rows(False)}) s"
        correlation = self._random.choice(["s.k IS NOT NULL", "s.n IS NOT NULL", "s.k > 0"])
        draw = self._random.choice([
            "random()", f"(SELECT random() WHERE {correlation})", "(SELECT random())",
            f"(SELECT random() FROM {other} WHERE {correlation} ORDER BY 1 LIMIT 1)",
            f"(SELECT sum(random()) FROM {other} WHERE k = s.k)",
            f"(SELECT max(r) FROM (SELECT random() FROM {other} WHERE {correlation}) q (r))"])
        call = self._next_value
        return self._random.choice([
            f"SELECT count(DISTINCT {draw}) FROM {self._random.choice([source, table + ' s'])}",
            f"SELECT count(DISTINCT r), bool_and(r = r) FROM (SELECT {draw} AS r FROM {source}) q",
            f"SELECT {call} > 0 FROM {source}", f"SELECT {call} FROM {source} LIMIT 2",
            f"SELECT k, {call} FROM {table} ORDER BY n DESC LIMIT 2 OFFSET 1",
            f"SELECT CASE WHEN s.g = 1 THEN {call} > 0 END FROM {source}",
            f"SELECT (SELECT {call}) FROM {source}", f"SELECT max((SELECT {call})) FROM {source}",
            f"SELECT {call} FROM {source} ORDER BY {call}",
            f"SELECT count(*) FROM (SELECT {call} FROM {source}) q",
            f"WITH w AS (SELECT {call} FROM {source}) SELECT * FROM w LIMIT 1"])


def create_table(random, name):
    yield Statement("schema", f"CREATE TABLE {name} (k int PRIMARY KEY, g int, n int, code text)")
    yield from distribute_table(name, random.choice(TABLE_KINDS), "k", random.random() < 0.15)
    for keys in random.sample(["n", "g", "g, n DESC", "code"], random.randint(0, 2)):
        yield Statement("schema", f"CREATE INDEX ON {name} ({keys})")
    values = [0] * ZERO_COUNT + random.sample(range(1, ROW_COUNT + 1), ROW_COUNT - ZERO_COUNT)
    keys = random.sample(range(1, ROW_COUNT + 1), ROW_COUNT)
    rows = ", ".join(f"({k}, {index % 3}, {n}, '{n or 'none'}')"
                     for index, (k, n) in enumerate(zip(keys, values)))
    yield Statement("write", f"INSERT INTO {name} VALUES {rows}")


def generate_skipped_row_workload(random, prefix, signatures):
    tables, sequence = [f"{prefix}_{index}" for index in range(3)], f"{prefix}_sequence"
    for name in tables:
        yield from create_table(random, name)
    yield Statement("schema", f"CREATE SEQUENCE {sequence}")
    generator = SkippedRowGenerator(random, tables, sequence)
    for _ in range(250):
        draw = random.random()
        if draw < 0.65:
            yield Statement("query", generator.generate_query())
        elif draw < 0.75:
            yield Statement("query", generator.generate_guarded_lookup(),
                            parameters=[(TEXT_OID, random.choice(["3", "none"]))])
        elif draw < 0.9:
            yield Statement("query", generator.generate_counted_query())
            yield Statement("query", f"SELECT nextval('{sequence}'), setval('{sequence}', 1)")
        else:
            yield Statement("transaction", "BEGIN")
            yield Statement("write", generator.generate_write(random.choice(tables)))
            yield Statement("transaction", "ROLLBACK")
    yield Statement("schema", f"DROP SEQUENCE {sequence}")
    yield Statement("schema", f"DROP TABLE {', '.join(tables)}")
