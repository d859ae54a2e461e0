"""Each workload creates its own tables, and yields a sequence of statements on them."""

import re

import edge_values as edge
from calls import CallGenerator, quote
from constraint_workload import generate_constraint_workload
from expressions import COLUMN_TYPES, COMPARISONS
from grouping_sets import GroupingSetGenerator
from index_queries import IndexQueryGenerator
from large_workload import generate_large_workload
from nested_workload import generate_nested_workload
from object_workload import generate_object_workload
from queries import QueryGenerator
from search_workload import generate_inverted_index_workload, generate_text_search_workload
from skipped_row_workload import generate_skipped_row_workload
from statement import Statement
from tables import TABLE_KINDS, Table, create_index, distribute_table, generate_key_constraints


def generate_call_workload(random, prefix, signatures):
    """Single calls and casts, on constants or parameters."""
    generator = CallGenerator(random, signatures)
    for _ in range(500):
        call = generator.generate()
        parameters, operands = [], None
        # Constants may be folded by the compiler; parameters are evaluated by SQLite.
        if random.random() < 0.5 and all(argument.type != "unknown" for argument in call.arguments):
            parameters = [(0, argument.text) for argument in call.arguments]
            operands = [f"${number}::{argument.type}"
                        for number, argument in enumerate(call.arguments, 1)]
        select = "SELECT * FROM" if call.kind == "set" and random.random() < 0.7 else "SELECT"
        yield Statement("call", f"{select} {call.render(operands)}", is_ordered=True,
                        parameters=parameters, is_binary=random.random() < 0.2)


def generate_edge_value_workload(random, prefix, signatures):
    """Stores the edge values of one type, and sorts, groups, joins and looks them up."""
    type_name = random.choice([name for name in edge.VALUES if name != "json"])
    declared_type = random.choice([type_name, *edge.TYPES_WITH_MODIFIERS.get(type_name, [])])
    values = edge.VALUES[type_name]
    name = f"{prefix}_0"
    key = random.choice(["id", "v"])
    is_unique = key == "v" and random.random() < 0.5
    yield Statement("schema", f"CREATE TABLE {name} (id integer, v {declared_type})")
    yield from distribute_table(name, random.choice(TABLE_KINDS), key, random.random() < 0.15)
    if is_unique or random.random() < 0.5:
        yield Statement("schema", f"CREATE {'UNIQUE ' if is_unique else ''}INDEX ON {name} (v)")
    for row_id in range(30):
        value = random.choice(values if key == "v" else [*values, None])
        if random.random() < 0.5:
            yield Statement("write", f"INSERT INTO {name} VALUES ({row_id}, {quote(value)})")
        else:
            yield Statement("write", f"INSERT INTO {name} VALUES ($1, $2) RETURNING v",
                            parameters=[(0, str(row_id)), (0, value)])
    for _ in range(60):
        first, second = quote(random.choice(values)), quote(random.choice(values))
        operator = random.choice(COMPARISONS)
        aggregate = random.choice(["sum", "avg", "stddev", "var_pop", "array_agg", "jsonb_agg"])
        sql = random.choice([
            f"SELECT * FROM {name} ORDER BY v {random.choice(['', 'DESC'])}, id",
            f"SELECT * FROM {name} WHERE v {operator} {first} ORDER BY id",
            f"SELECT * FROM {name} WHERE v {operator} {first}::{type_name} ORDER BY v, id LIMIT 5",
            f"SELECT id FROM {name} WHERE v IN ({first}, {second}) ORDER BY 1",
            f"SELECT id FROM {name} WHERE v BETWEEN {first} AND {second} ORDER BY 1",
            f"SELECT min(id), count(*) FROM {name} GROUP BY v ORDER BY 1",
            f"SELECT count(DISTINCT v), count(v) FROM {name}",
            f"SELECT {aggregate}(v ORDER BY id) FROM {name} WHERE id % 9 = {random.randrange(9)}",
            f"SELECT count(*) FROM (SELECT v FROM {name} UNION SELECT {first}) s",
            f"SELECT count(*) FROM {name} a JOIN {name} b ON a.v {operator} b.v",
            f"SELECT id FROM {name} WHERE v IN (SELECT v FROM {name} WHERE id < 5) ORDER BY 1",
            f"SELECT id, rank() OVER (ORDER BY v), count(*) OVER (PARTITION BY v) FROM {name} "
            "ORDER BY 1",
            f"SELECT id, v::text, to_jsonb(v) FROM {name} ORDER BY 1"])
        yield Statement("edge value", sql, is_ordered=True, is_binary=random.random() < 0.2)
    for _ in range(5):
        items = ", ".join(quote(random.choice(values)) for _ in range(8))
        condition = random.choice([f"IN ({items})", f"= ANY (ARRAY[{items}]::{type_name}[])"])
        yield Statement("edge value", f"SELECT id FROM {name} WHERE v {condition}")
    yield Statement("schema", f"DROP TABLE {name}")


class RelationalWorkload:
    """Queries and writes on three tables with random columns, constraints and indexes."""

    query_generator_type = QueryGenerator
    table_kinds = TABLE_KINDS

    def __init__(self, random, prefix, index_query_share):
        self._index_query_share = index_query_share
        self._random = random
        self._prefix = prefix
        self._tables = []
        self._queries = self.query_generator_type(random, self._tables)
        self._index_queries = IndexQueryGenerator(random, self._tables)
        self._expressions = self._queries.expressions

    def _create_table(self, name, kind):
        random = self._random
        columns = [(f"c{index}", self._expressions.choose_type()) for index in range(5)]
        definitions = [f"k {random.choice(['integer', 'integer', 'bigint'])}", "id integer"]
        for column, type_name in columns:
            definition = f"{column} {random.choice(COLUMN_TYPES[type_name])}"
            if random.random() < 0.2:
                definition += f" DEFAULT {self._expressions.generate_value(type_name)}"
            if random.random() < 0.05:
                definition += " NOT NULL"
            if random.random() < 0.05:
                definition += f" CHECK ({column} <> {self._expressions.generate_value(type_name)})"
            definitions.append(definition)
        table = Table(name, [("k", "int"), ("id", "int"), *columns])
        random.shuffle(definitions)
        definitions += generate_key_constraints(random, table)
        yield Statement("schema", f"CREATE TABLE {name} ({', '.join(definitions)})")
        yield from distribute_table(name, kind, "k", random.random() < 0.15)
        for _ in range(random.randint(0, 5)):
            yield create_index(random, table, self._expressions)
        self._tables.append(table)

    def _generate_query(self):
        uses_indexes = self._random.random() < self._index_query_share
        return (self._index_queries if uses_indexes else self._queries).generate_statement()

    def _add_column(self, table):
        type_name = self._expressions.choose_type()
        yield Statement("schema", f"ALTER TABLE {table.name} ADD COLUMN c5 "
                                  f"{COLUMN_TYPES[type_name][0]} "
                                  f"DEFAULT {self._expressions.generate_value(type_name)}")
        table.columns.append(("c5", type_name))

    def _generate_returning(self, scope):
        expression = self._expressions.generate(self._expressions.choose_type(), scope)
        return self._random.choice(["", "", " RETURNING t.*", f" RETURNING t.id, {expression}"])

    def _generate_stored_value(self, type_name, scope):
        """Bounds values, so that repeated updates cannot make an expression overflow."""
        expression = self._queries.generate_expression(type_name, scope, 1)
        bound = {"int": "{} % 11", "numeric": "{} % 200", "text": "left({}, 5)",
                 "float": "round(LEAST(abs({}), 64))", "array": "({})[1:3]"}.get(type_name, "{}")
        if type_name in ("jsonb", "interval"):
            return self._expressions.generate_value(type_name)
        return bound.format(f"({expression})")

    def _generate_assignments(self, table, scope):
        columns = self._random.sample(table.columns[2:], self._random.randint(1, 2))
        return ", ".join(f"{name} = {self._generate_stored_value(type_name, scope)}"
                         for name, type_name in columns)

    def _generate_insert(self, table):
        random = self._random
        keys = random.sample([(k, row_id) for k in range(6) for row_id in range(4)],
                             random.choice([1, 1, 2, 4]))
        columns = [column for column in table.columns[2:] if random.random() < 0.9]
        rows = [", ".join([*map(str, key), *(self._expressions.generate_value(type_name)
                                             for _, type_name in columns)]) for key in keys]
        source = f"VALUES ({'), ('.join(rows)})"
        if random.random() < 0.15:
            other = random.choice(self._tables)
            scope = other.list_columns("s")
            items = [random.choice(["s.k", "5 - s.k"]), "s.id",
                     *(self._generate_stored_value(type_name, scope) for _, type_name in columns)]
            source = (f"SELECT {', '.join(items)} FROM {other.name} s"
                      f"{self._queries.generate_filter(scope, 's.k')}")
        scope = table.list_columns("t")
        conflict = random.choice(["", " ON CONFLICT DO NOTHING", " ON CONFLICT (k, id) DO UPDATE"])
        if conflict.endswith("UPDATE"):
            both = scope + table.list_columns("excluded")
            conflict += f" SET {self._generate_assignments(table, both)}"
            conflict += random.choice(["", f" WHERE {self._expressions.generate('bool', both)}"])
        names = ", ".join(["k", "id", *(name for name, _ in columns)])
        return (f"INSERT INTO {table.name} AS t ({names}) {source}{conflict}"
                f"{self._generate_returning(scope)}")

    def _generate_update_or_delete(self, table):
        random = self._random
        scope = table.list_columns("t")
        is_update = random.random() < 0.7
        source = ""
        if random.random() < 0.25:
            other = random.choice(self._tables)
            scope += other.list_columns("s")
            source = (f" {'FROM' if is_update else 'USING'} {other.name} s "
                      f"WHERE s.k = t.k AND s.id = {random.choice(['t.id', '1'])} "
                      f"AND {self._expressions.generate('bool', scope)}")
        elif random.random() < self._index_query_share:
            source = f" WHERE {self._index_queries.generate_condition(table, 't', [])}"
        condition = source or self._queries.generate_filter(scope, "t.k") or " WHERE t.id = 1"
        command = (f"UPDATE {table.name} t SET {self._generate_assignments(table, scope)}"
                   if is_update else f"DELETE FROM {table.name} t")
        return command + condition + self._generate_returning(scope)

    def _generate_write(self, insert_share=0.6):
        table = self._random.choice(self._tables)
        is_insert = self._random.random() < insert_share
        sql = self._generate_insert(table) if is_insert else self._generate_update_or_delete(table)
        if sql.endswith("RETURNING t.*") and self._random.random() < 0.3:
            sql = f"WITH w AS ({sql}) SELECT k, count(*) FROM w GROUP BY k"
        yield Statement("write", sql, has_unordered_errors=True)
        if not is_insert or " SELECT " in sql:
            yield Statement("table content", f"SELECT * FROM {table.name}")

    def _generate_transaction(self):
        yield Statement("transaction", "BEGIN")
        for _ in range(self._random.randint(1, 3)):
            yield from self._generate_write()
        yield self._generate_query()
        yield Statement("transaction", self._random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

    def generate(self):
        random = self._random
        common_kind = random.choice([None, None, *self.table_kinds[:3]])
        for index in range(3):
            yield from self._create_table(f"{self._prefix}_{index}",
                                          common_kind or random.choice(self.table_kinds))
        for _ in range(45):
            yield from self._generate_write(insert_share=1)
        for index in range(300):
            if index == 150:
                yield from self._add_column(random.choice(self._tables))
            draw = random.random()
            if draw < 0.75:
                yield self._generate_query()
            else:
                yield from self._generate_write() if draw < 0.98 else self._generate_transaction()
        for table in self._tables:
            yield Statement("table content", f"SELECT * FROM {table.name}")
        yield Statement("schema", f"DROP TABLE {', '.join(table.name for table in self._tables)}")


class GroupingSetWorkload(RelationalWorkload):
    query_generator_type = GroupingSetGenerator


class MergeWorkload(RelationalWorkload):
    """Has MERGE in place of UPDATE and DELETE, and of half the queries."""

    table_kinds = [kind for kind in TABLE_KINDS if kind != "reference"]

    def _generate_when_clause(self, table, source, key, is_matched, has_condition):
        scope = source.list_columns("s") + (table.list_columns("t") if is_matched else [])
        if is_matched:
            action = self._random.choice(
                ["DELETE", *[f"UPDATE SET {self._generate_assignments(table, scope)}"] * 3])
        else:
            values = [self._generate_stored_value(type_name, scope)
                      for _, type_name in table.columns[2:]]
            action = (f"INSERT ({', '.join(name for name, _ in table.columns)}) "
                      f"VALUES ({key}, s.id, {', '.join(values)})")
        condition = f" AND {self._queries.generate_expression('bool', scope, 1)}"
        return (f" WHEN {'' if is_matched else 'NOT '}MATCHED{condition if has_condition else ''} "
                f"THEN {action if self._random.random() < 0.9 else 'DO NOTHING'}")

    def _generate_update_or_delete(self, table):
        random = self._random
        source = random.choice(self._tables)
        key = random.choice(["s.k", "s.k", "5 - s.k"])
        condition = self._queries.generate_filter(source.list_columns("s"), "s.k")
        sql = (f"MERGE INTO {table.name} t USING (SELECT * FROM {source.name} s{condition}) "
               f"s ON t.k = {key} AND t.id = s.id")
        for is_matched in random.choice([[True], [False], [True, False], [False, True]]):
            for _ in range(random.choice([0, 0, 1, 2])):
                sql += self._generate_when_clause(table, source, key, is_matched, True)
            sql += self._generate_when_clause(table, source, key, is_matched, random.random() < 0.4)
        return sql

    def _generate_query(self):
        table = self._random.choice(self._tables)
        if self._random.random() < 0.5:
            return Statement("table content", f"SELECT * FROM {table.name}")
        return Statement("write", self._generate_update_or_delete(table), has_unordered_errors=True)


def generate_grouping_set_workload(random, prefix, signatures):
    return GroupingSetWorkload(random, prefix, index_query_share=0).generate()


def generate_merge_workload(random, prefix, signatures):
    return MergeWorkload(random, prefix, index_query_share=0).generate()


def generate_relational_workload(random, prefix, signatures):
    return RelationalWorkload(random, prefix, index_query_share=0.1).generate()


def generate_index_workload(random, prefix, signatures):
    return RelationalWorkload(random, prefix, index_query_share=0.9).generate()


def add_splits(workload):
    """Returns a workload that also splits the shards of its tables, outside transactions."""
    def generate_with_splits(random, prefix, signatures):
        table_names, is_in_transaction = [], False
        for statement in workload(random, prefix, signatures):
            if table_names and not is_in_transaction and random.random() < 0.04:
                name = random.choice(table_names)
                # A shard of one key cannot be halved, so the two calls have different keys.
                yield Statement("schema", random.choice([
                    f"SELECT isolate_tenant_to_new_shard('{name}', 1, 'CASCADE')",
                    "SELECT kintsugi.split_shard(get_shard_id_for_distribution_column("
                    f"'{name}', {random.choice([0, 2, 3])}))"]), is_kintsugi_only=True)
            yield statement
            table_names += re.findall(r"create_distributed_table\('(\w+)'", statement.sql)
            if statement.sql in ("BEGIN", "COMMIT", "ROLLBACK"):
                is_in_transaction = statement.sql == "BEGIN"

    return generate_with_splits


# A seed selects one workload of a suite by its remainder.
SUITES = {
    "evaluation": [generate_nested_workload, generate_large_workload, generate_nested_workload],
    "features": [generate_object_workload, generate_text_search_workload,
                 generate_inverted_index_workload],
    "grouping": [generate_grouping_set_workload],
    "merge": [generate_merge_workload],
    "general": [generate_call_workload, generate_edge_value_workload, generate_relational_workload,
                generate_index_workload, generate_constraint_workload, generate_relational_workload,
                generate_index_workload],
    "skipping": [generate_skipped_row_workload],
    "splits": [add_splits(generate_index_workload), add_splits(generate_constraint_workload)],
}
