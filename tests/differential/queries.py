"""Generates SELECT statements whose result does not depend on the plan."""

import itertools

from expressions import ExpressionGenerator
from statement import Statement

# The result type and the call, whose placeholders are those of expressions.TEMPLATES.
AGGREGATES = [
    ("int", "count(*)"), ("int", "count(<any>)"), ("int", "sum((<int>)::int)"), ("int",
                                                                                 "min(<int>)"),
    ("int", "max(<int>)"), ("numeric", "sum(<numeric>)"), ("numeric", "min(<numeric>)"),
    ("numeric", "max(<numeric>)"), ("float", "sum(<float>)"), ("float", "max(<float>)"),
    ("text", "min(<text>)"), ("text", "max(<text>)"), ("char", "max(<char>)"),
    ("date", "min(<date>)"), ("timestamptz", "max(<timestamptz>)"), ("array", "max(<array>)"),
    ("interval", "sum(<interval>)"), ("interval", "min(<interval>)"), ("bool", "bool_and(<bool>)"),
    ("bool", "bool_or(<bool>)"), ("int", "bit_or(<int>)"),
    # Their display scale varies, so they take no part in further expressions.
    (None, "avg(<int>)"), (None, "avg(<numeric>)"), (None, "stddev(<int>)"), (None, "sum(<int>)"),
    (None, "var_pop(<numeric>)"), (None, "avg(<float>)"), (None, "avg(<interval>)")]
SET_OPERATIONS = ["UNION", "UNION ALL", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
JOINS = ["JOIN"] * 4 + ["LEFT JOIN"] * 3 + ["RIGHT JOIN", "FULL JOIN"]
DIRECTIONS = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
FRAMES = ["", "", " ROWS BETWEEN 1 PRECEDING AND CURRENT ROW",
          " ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
          " ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING"]
MAX_NESTING = 2


class QueryGenerator:
    def __init__(self, random, tables):
        self._random = random
        self._tables = tables
        self._aliases = (f"r{number}" for number in itertools.count())
        self._nesting = 0
        self.expressions = ExpressionGenerator(random)
        self.expressions.generate_subquery = self._generate_subquery

    def _chance(self, probability):
        return self._random.random() < probability

    def _choose_types(self):
        return [self.expressions.choose_type() for _ in range(self._random.randint(1, 3))]

    def generate_expression(self, type_name, scope, depth=2):
        return self.expressions.generate(type_name, scope, depth, self._nesting < MAX_NESTING)

    def generate_statement(self):
        generate = self._random.choice([self._generate_plain_query] * 6 + [
            self._generate_window_query, self._generate_distinct_on, self._generate_aggregate_list,
            self._generate_cte, self._generate_point_query, self._generate_set_calls])
        statement = generate()
        statement.is_binary = self._chance(0.1)
        return statement

    def _generate_order(self, column_count):
        positions = self._random.sample(range(1, column_count + 1), column_count)
        keys = ", ".join(f"{position}{self._random.choice(DIRECTIONS)}" for position in positions)
        limit = self._random.choice(["", "", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 4"])
        return f" ORDER BY {keys}{limit}"

    def _generate_plain_query(self):
        types = self._choose_types()
        is_ordered = self._chance(0.5)
        order = self._generate_order(len(types)) if is_ordered else ""
        return Statement("query", self.generate_query(types) + order, is_ordered)

    def generate_query(self, types, outer_scope=()):
        """Returns a query with columns x0, x1, ... of those types, in no particular order."""
        if self._nesting < MAX_NESTING and self._chance(0.12):
            left, right = (self._generate_nested(types, outer_scope) for _ in range(2))
            return f"({left}) {self._random.choice(SET_OPERATIONS)} ({right})"
        source, scope = self._generate_source(outer_scope)
        if self._chance(0.3):
            return self._generate_grouping(types, source, scope)
        visible = [*scope, *outer_scope]
        items = ", ".join(f"{self.generate_expression(type_name, visible)} AS x{index}"
                          for index, type_name in enumerate(types))
        return f"SELECT {'DISTINCT ' if self._chance(0.15) else ''}{items} {source}"

    def _generate_nested(self, types, outer_scope=()):
        self._nesting += 1
        query = self.generate_query(types, outer_scope)
        self._nesting -= 1
        return query

    def _generate_subquery(self, type_name, scope):
        outer_scope = scope if self._chance(0.6) else ()
        if type_name != "bool":
            return f"({self._generate_nested([type_name], outer_scope)} ORDER BY 1 LIMIT 1)"
        operand_type = self.expressions.choose_type()
        query = self._generate_nested([operand_type], outer_scope)
        operand = self.expressions.generate(operand_type, scope, 1)
        return self._random.choice([f"EXISTS ({query})", f"(NOT EXISTS ({query}))",
                                    f"({operand} IN ({query}))", f"({operand} NOT IN ({query}))",
                                    f"({operand} > ALL ({query}))",
                                    f"({operand} <= ANY ({query}))"])

    def _generate_relation(self, lateral_scope):
        """Returns a FROM item and its columns, of which the first is an integer."""
        alias = next(self._aliases)
        if self._nesting < MAX_NESTING and self._chance(0.15):
            types = ["int", *self._choose_types()]
            is_lateral = bool(lateral_scope) and self._chance(0.3)
            query = self._generate_nested(types, lateral_scope if is_lateral else ())
            order = self._generate_order(len(types)) if self._chance(0.3) else ""
            return (f"{'LATERAL ' if is_lateral else ''}({query}{order}) {alias}",
                    [(f"{alias}.x{index}", type_name) for index, type_name in enumerate(types)])
        if self._chance(0.06):
            array = self.expressions.generate("array", lateral_scope, 0)
            source = self._random.choice(["generate_series(1, 3)", f"unnest({array})",
                                          "(VALUES (1), (2), (NULL))"])
            return f"{source} {alias}(n)", [(f"{alias}.n", "int")]
        table = self._random.choice(self._tables)
        return f"{table.name} {alias}", table.list_columns(alias)

    def generate_filter(self, scope, key):
        random = self._random
        conditions = []
        if self._chance(0.35):
            conditions.append(random.choice([
                f"{key} = {random.randint(0, 5)}", f"{key} = {random.randint(0, 5)}",
                f"{key} IN (1, {random.randint(0, 5)})", f"{key} = ANY ('{{0,3}}')",
                f"{key} = 2.0", f"{key} = '4'", f"({key} = 1 OR {key} = 5)"]))
        if self._chance(0.55):
            conditions.append(self.generate_expression("bool", scope))
        return f" WHERE {' AND '.join(conditions)}" if conditions else ""

    def _generate_source(self, outer_scope=()):
        source, scope = self._generate_relation([])
        key = scope[0][0]
        for _ in range(self._random.choice([0, 0, 0, 1, 1, 2] if self._nesting == 0 else [0, 0,
                                                                                          1])):
            join = self._random.choice(JOINS)
            relation, columns = self._generate_relation(scope if join in JOINS[:7] else [])
            left_integers = [sql for sql, type_name in scope if type_name == "int"]
            left = key if self._chance(0.7) else self._random.choice(left_integers)
            scope = scope + columns
            condition = f"{left} = {columns[0][0]}"
            if self._chance(0.3):
                condition += f" AND {self.expressions.generate('bool', scope, 1)}"
            source += f" {join} {relation} ON {condition}"
        return f"FROM {source}{self.generate_filter([*scope, *outer_scope], key)}", scope

    def _generate_aggregate(self, template, scope, allows_distinct=True):
        call = self.expressions.expand(template, None, scope, 1)
        if allows_distinct and "*)" not in template and self._chance(0.2):
            call = call.replace("(", "(DISTINCT ", 1)
        if self._chance(0.15):
            call += f" FILTER (WHERE {self.expressions.generate('bool', scope, 1)})"
        return call

    def _choose_group_keys(self, scope):
        keys = self._random.sample(scope, min(len(scope), self._random.choice([0, 1, 1, 2])))
        return keys + ([(f"({scope[0][0]} % 2)", "int")] if self._chance(0.15) else [])

    def _generate_group_by(self, keys):
        return f" GROUP BY {', '.join(keys)}" if keys else ""

    def _list_group_values(self, keys):
        return keys

    def _generate_grouping(self, types, source, scope):
        keys = self._choose_group_keys(scope)
        aggregates = [(self._generate_aggregate(template, scope), type_name)
                      for type_name, template in AGGREGATES
                      if type_name in (*types, "int") and self._chance(0.5)]
        grouped = self._list_group_values(keys) + aggregates
        items = ", ".join(f"{self.expressions.generate(type_name, grouped, 1)} AS x{index}"
                          for index, type_name in enumerate(types))
        group_by = self._generate_group_by([sql for sql, _ in keys])
        having = f" HAVING {self.expressions.generate('bool', grouped, 1)}"
        return f"SELECT {items} {source}{group_by}{having if self._chance(0.25) else ''}"

    def _generate_aggregate_list(self):
        source, scope = self._generate_source()
        keys = [sql for sql, _ in self._choose_group_keys(scope)]
        items = [self._generate_aggregate(template, scope)
                 for _, template in self._random.sample(AGGREGATES, 3)]
        value = self._random.choice([sql for sql, type_name in scope if type_name != "array"])
        order = f"ORDER BY {value}{self._random.choice(DIRECTIONS)}"
        items.append(self._random.choice([
            f"array_agg({value} {order})", f"array_agg(DISTINCT {value})",
            f"string_agg({value}::text, ',' {order})", f"jsonb_agg({value} {order})",
            f"json_agg({value} {order})", f"mode() WITHIN GROUP ({order})",
            f"percentile_disc(0.4) WITHIN GROUP ({order})",
            f"percentile_cont(0.75) WITHIN GROUP (ORDER BY {scope[0][0]} DESC)"]))
        group_by = self._generate_group_by(keys)
        return Statement("query", f"SELECT {', '.join(keys + items)} {source}{group_by}")

    def _generate_window_query(self):
        table = self._random.choice(self._tables)
        scope = table.list_columns("w")
        value, partition, sort_key = (self._random.choice(scope)[0] for _ in range(3))
        peers = (f"{f'PARTITION BY {partition} ' if self._chance(0.6) else ''}"
                 f"ORDER BY {sort_key}{self._random.choice(DIRECTIONS)}")
        total = f"{peers}, w.k, w.id"
        frame = self._random.choice(FRAMES)
        aggregate = self._generate_aggregate(self._random.choice(AGGREGATES)[1], scope, False)
        calls = [f"row_number() OVER ({total})", f"rank() OVER ({peers})",
                 f"dense_rank() OVER ({peers})", f"cume_dist() OVER ({peers})",
                 f"percent_rank() OVER ({peers})", f"ntile(3) OVER ({total})",
                 f"lag({value}) OVER ({total})", f"lead({value}, 2, {value}) OVER ({total})",
                 f"{aggregate} OVER ({peers} GROUPS 1 PRECEDING EXCLUDE TIES)",
                 f"{aggregate} OVER (ORDER BY w.k RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING)",
                 f"first_value({value}) OVER ({total}{frame})", f"{aggregate} OVER ({peers})",
                 f"nth_value({value}, 2) OVER ({total}{frame})",
                 f"{aggregate} OVER ({total}{frame})"]
        items = ", ".join(self._random.sample(calls, 2))
        condition = self.generate_filter(scope, "w.k")
        return Statement("query", f"SELECT w.k, w.id, {items} FROM {table.name} w{condition}")

    def _generate_distinct_on(self):
        source, scope = self._generate_source()
        key, value = (self._random.choice(scope)[0] for _ in range(2))
        order = f"{key}{self._random.choice(DIRECTIONS)}, {value}{self._random.choice(DIRECTIONS)}"
        return Statement("query", f"SELECT DISTINCT ON ({key}) {key}, {value} {source} "
                                  f"ORDER BY {order}", is_ordered=True)

    def _generate_set_calls(self):
        """The rows of set-returning calls follow their input row, so sorting those is enough."""
        random = self._random
        table = random.choice(self._tables)
        scope = table.list_columns("s")
        calls = random.sample([f"unnest({self.expressions.generate('array', scope, 1)})",
                               "generate_series(1, s.id)", "generate_series(2, 1, -1) + s.k"],
                              random.randint(1, 2))
        key = random.choice(scope)[0]
        distinct = random.choice(["", f"DISTINCT ON ({key}) "])
        order = f"{key}{random.choice(DIRECTIONS)}, s.id DESC, s.k"
        if self._chance(0.3):
            order += "".join(f", {index + 2}" for index in range(len(calls)))
        return Statement("query", f"SELECT {distinct}{key}, {', '.join(calls)} FROM {table.name} s"
                                  f"{self.generate_filter(scope, 's.k')} ORDER BY {order}"
                                  f"{random.choice(['', ' LIMIT 4 OFFSET 1'])}", is_ordered=True)

    def _generate_cte(self):
        table = self._random.choice(self._tables)
        if self._chance(0.2):
            return Statement("query",
                             "WITH RECURSIVE c(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM "
                             f"c WHERE n < 3) SELECT * FROM c JOIN {table.name} ON k = n")
        query = self._generate_nested(["int", *self._choose_types()])
        use = self._random.choice([f"c JOIN {table.name} t ON t.k = c.x0", "c",
                                   "c a JOIN c b USING (x0)"])
        keyword = self._random.choice(["", "MATERIALIZED ", "NOT MATERIALIZED "])
        condition = self.generate_filter([("x0", "int")], "x0")
        return Statement("query", f"WITH c AS {keyword}({query}) SELECT * FROM {use}{condition}")

    def _generate_point_query(self):
        """Unaliased expressions test column names, and parameters test type inference."""
        table = self._random.choice(self._tables)
        scope = table.list_columns(table.name)
        item = self.generate_expression(self.expressions.choose_type(), scope)
        parameters = [(self._random.choice([0, 20, 21, 23, 1700]), str(self._random.randint(0, 5))),
                      (0, "{0,1,2}")]
        return Statement("query", f"SELECT *, {item} FROM {table.name} WHERE k = $1 "
                                  "AND id = ANY ($2)", parameters=parameters)
