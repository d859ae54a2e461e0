"""Generates deeply nested statements over integers, to exercise the distributed planner.

Every table and query has the columns k and v, and k is the distribution column. No expression can
fail, and no result depends on the plan.
"""

import itertools

TABLES = ["t0", "t1", "t2", "t3"]
SET_OPERATIONS = ["UNION ALL"] * 3 + ["UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL"]
AGGREGATES = ["count(*)", "sum({})", "max({})", "min({})", "count(DISTINCT {})", "sum(DISTINCT {})"]


class ShapeGenerator:
    def __init__(self, random, tables=TABLES):
        self._random = random
        self._tables = tables
        self._aliases = (f"r{number}" for number in itertools.count())
        self._common_tables = []

    def _chance(self, probability):
        return self._random.random() < probability

    def _generate_constant(self):
        return str(self._random.choice([1, 1, 1, 2, 3, 4]))

    def _generate_column(self, aliases):
        return f"{self._random.choice(aliases)}.{'k' if self._chance(0.7) else 'v'}"

    def _generate_value(self, depth, aliases, outer):
        if depth > 0 and self._chance(0.15):
            query = self.generate_query(depth - 1, aliases + outer)
            name = self._random.choice(["max(k)", "min(v)", "count(*)"])
            return f"(SELECT {name}::int FROM ({query}) {next(self._aliases)})"
        column = self._generate_column(outer if outer and self._chance(0.25) else aliases)
        return self._random.choice([column] * 8 + [f"({column} + 1)", f"coalesce({column}, 1)",
                                                   self._generate_constant()])

    def _generate_condition(self, depth, aliases, outer):
        column = self._generate_column(aliases)
        if outer and self._chance(0.5):
            return f"{column} = {self._generate_column(outer)}"
        if depth > 0 and self._chance(0.4):
            query = self.generate_query(depth - 1, aliases + outer if self._chance(0.5) else [])
            rows = f"(SELECT {self._random.choice('kkv')} FROM ({query}) {next(self._aliases)})"
            return self._random.choice([f"{column} IN {rows}"] * 3 + [
                f"{column} NOT IN {rows}", f"EXISTS ({query})", f"NOT EXISTS ({query})",
                f"({column} IN {rows} OR {column} = 2)", f"{column} >= ALL {rows}"])
        return self._random.choice([f"{column} = {self._generate_constant()}"] * 4 + [
            f"{column} IN (1, 3)", f"{column} > 1", f"{column} IS NULL",
            f"{column} = {self._generate_value(depth, aliases, outer)}",
            f"({column} = 1 OR {self._generate_column(aliases)} = 2)"])

    def _generate_where(self, depth, aliases, outer):
        conditions = [self._generate_condition(depth, aliases, outer)
                      for _ in range(self._random.choice([0, 1, 1, 1, 2]))]
        return f" WHERE {' AND '.join(conditions)}" if conditions else ""

    def _generate_item(self, depth, lateral, outer):
        alias = next(self._aliases)
        if depth > 0 and self._chance(0.45):
            visible = lateral if self._chance(0.4) else []
            query = self.generate_query(depth - 1, visible + outer)
            return f"{'LATERAL ' if visible else ''}({query}) {alias}", alias
        if self._chance(0.06):
            return f"(VALUES (1, 2), (3, 1), (NULL, 4)) {alias} (k, v)", alias
        return f"{self._random.choice(self._tables + self._common_tables * 3)} {alias}", alias

    def _generate_source(self, depth, outer):
        source, alias = self._generate_item(depth, [], outer)
        aliases = [alias]
        for _ in range(self._random.choice([0, 0, 0, 1, 1, 2])):
            kind = self._random.choice(["INNER"] * 4 + ["LEFT"] * 3 + ["RIGHT", "FULL"])
            item, alias = self._generate_item(depth, aliases if kind in ("INNER", "LEFT") else [],
                                              outer)
            condition = f"{self._generate_column(aliases)} = {self._generate_column([alias])}"
            aliases = aliases + [alias]
            if kind != "FULL" and self._chance(0.25):
                extra = self._generate_condition(depth, aliases, outer)
                condition = extra if self._chance(0.4) else f"{condition} AND {extra}"
            source += f" {kind} JOIN {item} ON {condition}"
        return source, aliases

    def generate_query(self, depth, outer):
        if depth > 0 and self._chance(0.15):
            left, right = (self.generate_query(depth - 1, outer) for _ in range(2))
            return f"({left}) {self._random.choice(SET_OPERATIONS)} ({right})"
        source, aliases = self._generate_source(depth, outer)
        rest = f"FROM {source}{self._generate_where(depth, aliases, outer)}"
        key, column = self._generate_column(aliases), self._generate_column(aliases)
        aggregate = self._random.choice(AGGREGATES).format(column)
        first, second = (self._generate_value(depth, aliases, outer) for _ in range(2))
        query = self._random.choice([f"SELECT {first} AS k, {second} AS v {rest}"] * 6 + [
            f"SELECT DISTINCT {first} AS k, {second} AS v {rest}",
            f"SELECT {key} AS k, {aggregate}::int AS v {rest} GROUP BY {key}",
            f"SELECT {key} AS k, {aggregate}::int AS v {rest} GROUP BY 1 HAVING count(*) > 1",
            f"SELECT max({key}) AS k, {aggregate}::int AS v {rest}",
            f"SELECT {first} AS k, (rank() OVER (PARTITION BY {key} ORDER BY {column}))::int AS v "
            + rest])
        limit = self._random.choice(["LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 1"])
        return f"{query} ORDER BY 1, 2 {limit}" if self._chance(0.15) else query

    def _generate_with(self, depth):
        self._common_tables = []
        if not self._chance(0.2):
            return ""
        query = self.generate_query(depth - 1, [])
        self._common_tables = ["w"]
        return f"WITH w AS ({query}) "

    def generate_select(self, depth):
        return f"{self._generate_with(depth)}({self.generate_query(depth, [])})"

    def generate_write(self, depth, table):
        prefix = self._generate_with(depth)
        returning = self._random.choice(["", " RETURNING t.k, t.v"])
        if self._chance(0.33):
            return f"{prefix}INSERT INTO {table} AS t ({self.generate_query(depth, [])}){returning}"
        where = self._generate_where(depth, ["t"], [])
        item = ""
        if self._chance(0.4):
            item, alias = self._generate_item(depth, [], [])
            where += f" {'AND' if where else 'WHERE'} {self._generate_column(['t'])} = {alias}.k"
        if self._chance(0.5):
            return f"{prefix}DELETE FROM {table} t {item and 'USING'} {item}{where}{returning}"
        value = self._generate_value(depth, ["t"], [])
        source = item and f" FROM {item}"
        return f"{prefix}UPDATE {table} t SET v = {value}{source}{where}{returning}"
