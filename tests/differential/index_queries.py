"""Generates queries whose conditions, joins and sort keys are those of the tables' indexes.

A random expression almost never matches an index, so queries.py mostly causes table scans.
"""

import itertools

from calls import quote
from expressions import CAST_NAMES, COMPARISONS, VALUES
from statement import Statement

# Each equals one of expressions.VALUES, and has another text.
EQUAL_VALUES = {
    "numeric": ["1", "1.0", "1.5", "10", "0"], "float": ["-0"], "char": ["a ", "ab  "],
    "interval": ["24 hours", "31 days"], "jsonb": ["9.0", "[1.0, 2]"],
}


class IndexQueryGenerator:
    def __init__(self, random, tables):
        self._random = random
        self._tables = tables
        self._aliases = (f"i{number}" for number in itertools.count())

    def _chance(self, probability):
        return self._random.random() < probability

    def _choose_item(self):
        return self._random.choice(self._tables), next(self._aliases)

    def _choose_keys(self, table, alias):
        """Returns a prefix of the keys of an index."""
        keys = self._random.choice(table.indexes).list_keys(alias)
        return keys[:self._random.randint(1, len(keys))]

    def _generate_operand(self, type_name, scope):
        columns = [sql for sql, column_type in scope if column_type == type_name]
        if columns and self._chance(0.8):
            return self._random.choice(columns)
        value = self._random.choice([*VALUES[type_name], *EQUAL_VALUES.get(type_name, []), None])
        return f"{quote(value)}::{CAST_NAMES.get(type_name, type_name)}"

    def _generate_membership(self, scope, depth):
        """Compares columns of `scope` with the keys of an index, in any order."""
        table, alias = self._choose_item()
        keys = self._choose_keys(table, alias)
        self._random.shuffle(keys)
        operands = [self._generate_operand(type_name, scope) for _, type_name in keys]
        return self._render_membership(operands, [sql for sql, _ in keys], (table, alias), depth)

    def _generate_key_membership(self, keys, depth):
        table, alias = self._choose_item()
        keys = self._random.sample(keys, len(keys))
        items = [self._generate_operand(type_name, table.list_columns(alias))
                 for _, type_name in keys]
        return self._render_membership([sql for sql, _ in keys], items, (table, alias), depth)

    def _render_membership(self, operands, items, source, depth):
        table, alias = source
        query = f"SELECT {', '.join(items)} FROM {table.name} {alias}"
        if self._chance(0.3):
            query += f" WHERE {self.generate_condition(table, alias, [], depth - 1)}"
        if self._chance(0.2):
            positions = ", ".join(str(index + 1) for index in range(len(items)))
            query += f" ORDER BY {positions} LIMIT {self._random.choice([4, 4, 20000])} OFFSET 1"
        test = self._random.choice(["({}) IN ({})"] * 3 + ["({}) NOT IN ({})",
                                                           "(({}) IN ({})) IS NULL"])
        return f"({test.format(', '.join(operands), query)})"

    def _generate_scalar_subquery(self, type_name, scope, depth):
        table, alias = self._choose_item()
        item = self._generate_operand(type_name, table.list_columns(alias))
        condition = self.generate_condition(table, alias, scope, depth - 1)
        return (f"(SELECT {item} FROM {table.name} {alias} WHERE {condition} "
                f"ORDER BY 1{self._random.choice(['', ' DESC'])} LIMIT 1)")

    def _generate_key_test(self, key, scope, is_last):
        sql, type_name = key
        first, second = (self._generate_operand(type_name, scope) for _ in range(2))
        tests = [f"{sql} = {first}", f"{sql} = {first}", f"{first} = {sql}", f"{sql} IS NULL",
                 f"{sql} IN ({first}, {second})", f"({first} = {sql} OR {second} = {sql})",
                 f"{sql} IS NOT DISTINCT FROM {first}"]
        if is_last:
            operator = self._random.choice(COMPARISONS)
            tests += [f"{sql} {operator} {first}", f"{first} {operator} {sql}", f"{sql} > {first}",
                      f"{sql} BETWEEN {first} AND {second}", f"{sql} IS NOT NULL",
                      f"({sql} < {first} OR {first} = {sql})"]
        return f"({self._random.choice(tests)})"

    def _generate_join_equality(self, columns, outer_scope):
        """Equates any column, or an expression of it, with an outer one. May repeat it in an OR."""
        sql, type_name = self._random.choice(columns)
        if self._chance(0.3):
            sql = f"coalesce({sql}, {self._generate_operand(type_name, columns)})"
        operator = self._random.choice(["=", "=", "=", "IS NOT DISTINCT FROM"])
        operands = [sql, self._generate_operand(type_name, outer_scope)]
        arms = []
        for _ in range(self._random.choice([1, 1, 2, 3])):
            tests = [self._generate_key_test(self._random.choice(scope), [], True)
                     for scope in (columns, outer_scope) if self._chance(0.5)]
            tests.append(f"({f' {operator} '.join(self._random.sample(operands, 2))})")
            self._random.shuffle(tests)
            arms.append(" AND ".join(tests))
        return f"({' OR '.join(arms)})"

    def generate_condition(self, table, alias, outer_scope, depth=2):
        """Returns a condition that an index of `table` can serve, given the outer columns."""
        draw = self._random.random() if depth > 0 else 1
        columns = table.list_columns(alias)
        if outer_scope and self._chance(0.35):
            return self._generate_join_equality(columns, outer_scope)
        if draw < 0.25:
            left, right = (self.generate_condition(table, alias, outer_scope, depth - 1)
                           for _ in range(2))
            return f"({left} {self._random.choice(['OR', 'AND'])} {right})"
        if draw < 0.33:
            return self._generate_membership(columns, depth)
        if draw < 0.41:
            return self._generate_key_membership(self._choose_keys(table, alias), depth)
        if draw < 0.47:
            sql, type_name = self._random.choice(columns)
            return (f"({self._generate_scalar_subquery(type_name, columns, depth)} "
                    f"{self._random.choice(COMPARISONS)} {sql})")
        index = self._random.choice(table.indexes)
        keys = index.list_keys(alias)[:self._random.choice([1, 1, 2, 3])]
        tests = [self._generate_key_test(key, outer_scope, key is keys[-1]) for key in keys]
        if index.predicate and self._chance(0.7):
            tests.append(index.predicate.replace("@", f"{alias}."))
        return f"({' AND '.join(tests)})"

    def _render_item(self, table, alias):
        """Returns a FROM item with the table's columns and possibly another, and those columns."""
        columns = table.list_columns(alias)
        if self._chance(0.8):
            return f"{table.name} {alias}", columns
        type_name = self._random.choice(columns)[1]
        value = self._random.choice([self._generate_operand(type_name, columns),
                                     self._generate_operand(type_name, []),
                                     self._generate_scalar_subquery(type_name, columns, 1)])
        query = f"SELECT *, {value} AS extra FROM {table.name} {alias}"
        filtered = f"{query} WHERE {self.generate_condition(table, alias, [], 1)}"
        query = self._random.choice([query, filtered, f"{filtered} UNION ALL {query}",
                                     f"{query} EXCEPT {filtered}",
                                     query.replace("SELECT", "SELECT DISTINCT", 1)])
        return f"({query}) {alias}", [*columns, (f"{alias}.extra", type_name)]

    def _generate_source(self):
        """Returns the FROM and WHERE clauses, their (table, alias) items and their columns."""
        random = self._random
        items = [self._choose_item()]
        source, scope = self._render_item(*items[0])
        for _ in range(random.choice([0, 0, 1, 1, 2, 2])):
            table, alias = self._choose_item()
            other_table, other = random.choice(items)
            condition = random.choice([
                f"{alias}.k = {other}.k", f"{alias}.k = {other}.k AND {alias}.id = {other}.id",
                f"{alias}.k = {other}.k AND {self.generate_condition(table, alias, scope, 1)}",
                self.generate_condition(table, alias, scope, 1)])
            if self._chance(0.15):
                condition += f" AND {self.generate_condition(other_table, other, [], 1)}"
            item, columns = self._render_item(table, alias)
            source += f" {random.choice(['JOIN', 'LEFT JOIN'])} {item} ON {condition}"
            items.append((table, alias))
            scope = scope + columns
        conditions = [self.generate_condition(*random.choice(items), [])
                      for _ in range(random.choice([0, 1, 1, 1, 2]))]
        conditions += [f"{items[0][1]}.{name} = {random.randint(0, 3)}"
                       for name in random.choice([[], [], [], ["k"], ["k", "id"]])]
        conditions += [self._generate_key_test(column, [], True) for column in scope
                       if column[0].endswith(".extra") and self._chance(0.4)]
        return f"FROM {source} WHERE {' AND '.join(conditions) or 'true'}", items, scope

    def generate_statement(self):
        random = self._random
        source, items, scope = self._generate_source()
        keys = self._choose_keys(*random.choice(items))
        keys += random.sample(scope, random.choice([0, 0, 1, 2]))
        values = [sql for sql, _ in keys[random.choice([0, 0, len(keys) // 2]):]]
        group_by = ""
        if self._chance(0.25):
            sql, type_name = keys[-1]
            has_minimum = type_name not in ("bool", "jsonb", "uuid")
            function = random.choice(["min", "max", "count"]) if has_minimum else "count"
            if values[:-1]:
                group_by = f" GROUP BY {', '.join(map(str, range(1, len(values))))}"
            values[-1] = f"{function}({random.choice(['', '', 'DISTINCT '])}{sql})"
            if self._chance(0.2):
                values[-1] += f" FILTER (WHERE {self.generate_condition(*items[0], [], 0)})"
        directions = random.choice([[""], [" DESC"], ["", " DESC"], [" NULLS FIRST"],
                                    [" DESC NULLS LAST"]])
        order = ", ".join(f"{index + 1}{random.choice(directions)}" for index in range(len(values)))
        limit = random.choice(["", "", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 2",
                               " LIMIT 20000", " LIMIT 20000 OFFSET 1"])
        return Statement("query", f"SELECT {', '.join(values)} {source}{group_by} "
                                  f"ORDER BY {order}{limit}", is_ordered=True)
