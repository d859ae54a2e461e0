"""Nested statements with expressions that the compiler may repeat, share, fold or move.

They extend those of plan_shapes.py, so no expression can fail and no result depends on the plan.
A volatile call has a fixed value.
"""

from plan_shapes import ShapeGenerator
from statement import Statement
from tables import TABLE_KINDS, distribute_table

VOLATILE_ZERO = "floor(random())::int"


class EvaluationShapeGenerator(ShapeGenerator):
    def _generate_lookup(self, aliases):
        """Returns the FROM and WHERE of a subquery, often correlated, and its table's alias."""
        alias = next(self._aliases)
        table = self._random.choice(self._tables + self._common_tables)
        value = self._generate_column(aliases) if self._chance(0.7) else self._generate_constant()
        return f"FROM {table} {alias} WHERE {self._generate_column([alias])} = {value}", alias

    def _generate_scalar(self, aliases):
        source, alias = self._generate_lookup(aliases)
        inner, outer = self._generate_column([alias]), self._generate_column(aliases)
        return self._random.choice([
            f"(SELECT count(*)::int {source})", f"(SELECT max({inner}) {source})",
            f"(SELECT {inner} {source} ORDER BY 1 LIMIT 1)",
            f"(SELECT min({inner} + {VOLATILE_ZERO}) {source})",
            f"(SELECT sum(CASE WHEN 1 = {self._generate_constant()} THEN {outer} "
            f"ELSE {inner} END)::int {source})",
            f"(SELECT count(*) FILTER (WHERE {outer} > 1 AND (true OR {inner} > 1))::int "
            f"{source})"])

    def _generate_row_subquery(self, aliases):
        source, alias = self._generate_lookup(aliases)
        return self._random.choice([
            f"(SELECT {alias}.k, {alias}.v {source} ORDER BY 1, 2 LIMIT 1)",
            f"(SELECT {alias}.v, {alias}.k {source} ORDER BY 1 DESC, 2 LIMIT 1 OFFSET 1)",
            f"(SELECT count(*)::int, max({alias}.v) {source})"])

    def _generate_value(self, depth, aliases, outer):
        if not self._chance(0.25 if depth > 0 else 0.05):
            return super()._generate_value(depth, aliases, outer)
        column = self._generate_column(aliases)
        if depth == 0:
            return f"({column} + {VOLATILE_ZERO})"
        scalar = self._generate_scalar(aliases + outer)
        return self._random.choice([
            scalar, scalar, f"nullif({scalar}, {column})", f"({column} + {VOLATILE_ZERO})",
            f"CASE {scalar} WHEN 1 THEN {column} WHEN {self._generate_scalar(aliases)} THEN 2 END",
            f"length(format_type(({scalar} * 0 + 16)::oid, NULL))"])

    def _generate_condition(self, depth, aliases, outer):
        if depth == 0 or not self._chance(0.35):
            return super()._generate_condition(depth, aliases, outer)
        visible = aliases + outer
        first, second = (self._generate_column(aliases) for _ in range(2))
        scalar, other = (self._generate_scalar(visible) for _ in range(2))
        operator = self._random.choice(["=", "<=", ">", "<>"])
        source, alias = self._generate_lookup(visible)
        return self._random.choice([
            f"{scalar} BETWEEN 1 AND {other}", f"{scalar} BETWEEN {first} AND {second}",
            f"({first}, {other}) {operator} {self._generate_row_subquery(visible)}",
            f"({first}, {second}) {operator} {self._generate_row_subquery(visible)}",
            f"({scalar}, {first}) {operator} (2, {other})", f"{scalar} IN ({first}, {other})",
            f"({first}, {second}) IN (SELECT {alias}.k, {alias}.v {source})",
            "random() < 2", f"{first} = 1 + {VOLATILE_ZERO}",
            f"{first} + {VOLATILE_ZERO} > ANY (ARRAY[1, {second}])"])

    def _generate_item(self, depth, lateral, outer):
        if not self._chance(0.25):
            return super()._generate_item(depth, lateral, outer)
        alias, left, right = (next(self._aliases) for _ in range(3))
        first, second = (self._random.choice(self._tables + self._common_tables) for _ in range(2))
        column, kept = self._random.choice("kkv"), self._random.choice([left, right])
        filtered = f"(SELECT * FROM {first} WHERE {column} = {self._generate_constant()}) {left}"
        sides = self._random.sample([filtered, f"{second} {right}"], 2)
        query = self._random.choice([
            f"SELECT {kept}.k, {kept}.v FROM {' FULL JOIN '.join(sides)} "
            f"ON {left}.{column} = {right}.{column}",
            f"SELECT k, v FROM {first} ORDER BY 1, 2 LIMIT (SELECT count(*) FROM {second})",
            f"SELECT k, lag(v + 1, 1, -k) OVER (ORDER BY k, v) + "
            f"(rank() OVER (PARTITION BY k ORDER BY v))::int * 0 AS v FROM {first}",
            f"SELECT n AS k, 1 AS v FROM generate_series(1, 3 + {VOLATILE_ZERO}) n"])
        return f"({query}) {alias}", alias

    def generate_shared_lookup(self, table):
        self._common_tables = []
        source, alias = self._generate_lookup(["t"])
        shared = (f"WITH x AS (SELECT {alias}.k + {self._random.choice([0, VOLATILE_ZERO])} AS k, "
                  f"{alias}.v {source} ORDER BY 1, 2 LIMIT 3)")
        self._common_tables = ["x", "x"]
        reader, reader_alias = self._generate_lookup(["x"])
        rows = (f"{shared} SELECT x.k, (SELECT max({reader_alias}.v) {reader}) AS v FROM x "
                "WHERE x.k <= (SELECT max(k) FROM x)")
        self._common_tables = []
        join = self._random.choice(["INNER", "LEFT"])
        return self._random.choice([
            f"SELECT k, (SELECT sum(k + v) FROM ({rows}) s) FROM {table} t",
            f"SELECT t.k, s.* FROM {table} t {join} JOIN LATERAL ({rows}) s ON s.k <> t.v",
            f"SELECT k FROM {table} t WHERE (k, v) IN ({rows} ORDER BY 1, 2 LIMIT 2)",
            f"SELECT k, lag({self._generate_scalar(['t'])}) OVER (ORDER BY k, v) FROM {table} t"])

    def generate_row_update(self, table):
        prefix = self._generate_with(1)
        return (f"{prefix}UPDATE {table} t SET (v, w) = {self._generate_row_subquery(['t'])}"
                f"{self._generate_where(1, ['t'], [])} RETURNING t.k, t.v, t.w")

    def generate_several_writes(self):
        """Every write, and the result, reads one WITH query and the tables as they were."""
        self._common_tables = []
        entries = [f"w AS ({self.generate_query(1, [])})"]
        self._common_tables = ["w"]
        for index, table in enumerate(self._random.sample(self._tables, 2)):
            membership = f"{self._generate_column(['t'])} IN (SELECT k FROM w)"
            write = self._random.choice([
                f"INSERT INTO {table} AS t (k, v, w) SELECT k, v, v FROM w WHERE k > 0 "
                "ORDER BY 1, 2 LIMIT 3",
                f"UPDATE {table} t SET v = {self._generate_scalar(['t'])} WHERE {membership}",
                f"DELETE FROM {table} t WHERE {membership} AND t.v = 1"])
            entries.append(f"w{index} AS ({write} RETURNING t.k, t.v)")
        self._common_tables = ["w", "w0", "w1"]
        return f"WITH {', '.join(entries)} ({self.generate_query(1, [])})"


def create_table(random, name, has_primary_key):
    identity = ", id serial, PRIMARY KEY (k, id)" if has_primary_key else ""
    yield Statement("schema", f"CREATE TABLE {name} (k int, v int, w int, "
                              f"note text DEFAULT 'none'{identity})")
    yield from distribute_table(name, random.choice(TABLE_KINDS + ["distributed"]), "k",
                                random.random() < 0.15)
    for keys in random.sample(["k", "v", "k, v", "v DESC, k"], random.randint(0, 2)):
        yield Statement("schema", f"CREATE INDEX ON {name} ({keys})")
    keys = [1, 1, 2, 3, 4, 5] + ([] if has_primary_key else ["NULL"])
    rows = ", ".join(f"({random.choice(keys)}, {random.choice([1, 2, 3, 4, 'NULL'])})"
                     for _ in range(random.randint(2, 8)))
    yield Statement("write", f"INSERT INTO {name} VALUES {rows}")


def generate_nested_workload(random, prefix, signatures):
    tables = [f"{prefix}_{index}" for index in range(4)]
    for index, name in enumerate(tables):
        yield from create_table(random, name, has_primary_key=index < 2)
    generator = EvaluationShapeGenerator(random, tables)
    for _ in range(200):
        if random.random() < 0.75:
            sql = (generator.generate_select(random.choice([1, 1, 2])) if random.random() < 0.9
                   else generator.generate_shared_lookup(random.choice(tables)))
            # A parameter makes the server plan the statement without a literal template.
            is_prepared = random.random() < 0.3
            yield Statement("query", sql, parameters=[(23, "0")] if is_prepared else [])
            continue
        table = random.choice(tables)
        sql = random.choice([lambda: generator.generate_write(1, table),
                             lambda: generator.generate_row_update(table),
                             generator.generate_several_writes])()
        yield Statement("transaction", "BEGIN")
        yield Statement("write", sql, has_unordered_errors=True)
        yield Statement("table content", " UNION ALL ".join(
            f"SELECT '{name}', k, v, w FROM {name}" for name in tables))
        # Only these bound the number of rows that they add.
        may_commit = " w0 AS " in sql or " SET (v, w) " in sql
        yield Statement("transaction", "COMMIT" if may_commit and random.random() < 0.3
                        else "ROLLBACK")
    yield Statement("schema", f"DROP TABLE {', '.join(tables)}")
