"""Generates tables' keys and indexes, in every shape that changes SQLite's plans."""

from dataclasses import dataclass, field

from statement import Statement

TABLE_KINDS = ["plain", "distributed", "distributed", "reference"]
# Immutable expressions of a column that have its type.
INDEX_EXPRESSIONS = {
    "int": ["({} + k)", "({} % 2)", "abs({})", "COALESCE({}, 0)"],
    "text": ["lower({})", "({} || 'a')", "COALESCE({}, 'a')"],
    "numeric": ["abs({})", "({} * 2)"],
    "float": ["abs({})"],
    "bool": ["({} IS TRUE)", "(NOT {})"],
    "jsonb": ["({} -> 'a')"],
}


@dataclass
class Index:
    keys: list  # (SQL, type), where the SQL has an @ before each column.
    predicate: str = ""

    def list_keys(self, alias):
        return [(sql.replace("@", f"{alias}."), type_name) for sql, type_name in self.keys]


@dataclass
class Table:
    name: str
    columns: list  # (name, type). The first two, k and id, are unique together and not NULL.
    indexes: list = field(default_factory=list)  # With those of constraints.
    has_primary_key: bool = False

    def list_columns(self, alias):
        return [(f"{alias}.{name}", type_name) for name, type_name in self.columns]


def distribute_table(name, kind, column, has_own_shard_count=False):
    if kind == "distributed":
        options = ", shard_count => 3" if has_own_shard_count else ""
        yield Statement("schema", f"SELECT create_distributed_table('{name}', '{column}'{options})",
                        is_kintsugi_only=True)
    elif kind == "reference":
        yield Statement("schema", f"SELECT create_reference_table('{name}')", is_kintsugi_only=True)


def generate_key_constraints(random, table):
    """Returns constraints that make (k, id) unique, with or without a primary key."""
    def add_constraint(keyword, columns):
        columns = random.sample(columns, len(columns))
        table.has_primary_key |= keyword == "PRIMARY KEY"
        table.indexes.append(Index([(f"@{name}", type_name) for name, type_name in columns]))
        return f"{keyword} ({', '.join(name for name, _ in columns)})"

    if random.random() < 0.6:
        return [add_constraint("PRIMARY KEY", table.columns[:2])]
    constraints = [add_constraint("UNIQUE", table.columns[:2])]
    if random.random() < 0.3:
        constraints.append(add_constraint("PRIMARY KEY", table.columns[:3]))
    return constraints


def generate_index_key(random, table):
    name, type_name = random.choice(table.columns)
    if type_name in INDEX_EXPRESSIONS and random.random() < 0.25:
        template = random.choice(INDEX_EXPRESSIONS[type_name])
        return template.replace(" k)", " @k)").format(f"@{name}"), type_name
    return f"@{name}", type_name


def create_index(random, table, expressions):
    index = Index([generate_index_key(random, table) for _ in range(random.randint(1, 3))])
    is_unique = random.random() < 0.15
    if is_unique:
        index.keys += [("@k", "int"), ("@id", "int")]
    if random.random() < 0.15:
        index.keys.append(random.choice(index.keys))
    random.shuffle(index.keys)
    if random.random() < 0.25:
        name, type_name = random.choice(table.columns)
        is_immutable = type_name != "timestamptz"
        value = expressions.generate_value(type_name) if is_immutable else "NULL"
        index.predicate = random.choice([
            "@id > 1", f"@{name} IS NOT NULL", f"@{name} IS NULL", f"@{name} = {value}",
            f"@{name} <> {value}", f"(@{name} = {value} OR @id = 1)", "@k IN (1, 2)"])
    table.indexes.append(index)
    directions = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
    keys = ", ".join(sql + random.choice(directions) for sql, _ in index.keys)
    # PostgreSQL ignores the comment.
    is_global = (is_unique or table.has_primary_key) and len(table.indexes) % 3 == 0
    method = "/* kintsugi: global */ USING btree " if is_global else ""
    sql = (f"CREATE {'UNIQUE ' if is_unique else ''}INDEX ON {table.name} {method}({keys})"
           f"{index.predicate and ' WHERE '}{index.predicate}")
    return Statement("schema", sql.replace("@", ""))
