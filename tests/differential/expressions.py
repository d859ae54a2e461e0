"""Generates typed expressions over table columns.

These expressions never fail, and equal results have equal text. Otherwise the outcome would depend
on the plan: on which row fails first, or on whether 1.0 or 1.00 represents a group. Failures and
edge values are the job of calls.py.
"""

import re

from calls import quote

COLUMN_TYPES = {
    "bool": ["boolean"],
    "int": ["smallint", "integer", "integer", "bigint"],
    "numeric": ["numeric(12,2)"],
    "float": ["double precision", "real"],
    "text": ["text", "text", "varchar(20)"],
    "char": ["char(4)"],
    "date": ["date"],
    "timestamptz": ["timestamptz", "timestamp"],
    "interval": ["interval"],
    "jsonb": ["jsonb"],
    "array": ["integer[]"],
    "uuid": ["uuid"],
}
COMMON_TYPES = ["int"] * 6 + ["text"] * 3 + ["numeric"] * 2 + list(COLUMN_TYPES)
CAST_NAMES = {"int": "integer", "float": "float8", "char": "char(4)", "array": "integer[]"}
VALUES = {
    "bool": ["true", "false"],
    "int": ["0", "1", "2", "3", "4", "5", "-1", "-3", "10"],
    "numeric": ["0.00", "1.00", "1.50", "-2.25", "9.99", "10.00", "100.10"],
    "float": ["0", "1", "-1.5", "0.25", "2.5", "64"],
    "text": ["", "a", "A", "ab", "a ", "b", "é", "10", "9", "09", "it's"],
    "char": ["a", "ab", "B", "", "abcd"],
    "date": ["2024-02-29", "2024-03-10", "1999-12-31", "2024-03-01"],
    "timestamptz": ["2024-03-10 12:00", "2024-02-29 00:00", "1999-12-31 23:59:59.5"],
    "interval": ["0", "1 day", "2 days 03:00", "-10 days", "1 mon 1 day", "00:30"],
    "jsonb": ["null", "9", "10", '"a"', "[1, 2]", '{"a": 1}', '{"a": "b", "c": [1]}'],
    "array": ["{}", "{1}", "{1,2}", "{200}", "{2,NULL}", "{-1,3,5}"],
    "uuid": ["00000000-0000-0000-0000-000000000001", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
}

# <T> is an expression of type T; all <any> of a template have one type; <op> is a comparison.
TEMPLATES = {
    "bool": ["(<any> <op> <any>)"] * 8 + [
        "(<bool> AND <bool>)", "(<bool> OR <bool>)", "(NOT <bool>)", "(<any> IS NULL)",
        "(<any> IS NOT NULL)", "(<any> IS DISTINCT FROM <any>)", "(<bool> IS NOT TRUE)",
        "(<any> IS NOT DISTINCT FROM <any>)", "(<any> IN (<any>, <any>))", "(<int> IN (1, 2, 5))",
        "(<any> NOT IN (<any>, <any>))", "(<any> BETWEEN <any> AND <any>)", "(<text> LIKE 'a%')",
        "(<text> NOT ILIKE '_')", "(<text> ~ '^[a-z]')", "(<int> <op> ANY (<array>::int[]))",
        "(<int> <op> ALL (<array>::int[]))", "(<int> <op> <numeric>)", "(<float> <op> <numeric>)",
        "(<date> <op> <timestamptz>)", "(<char> <op> <text>)", "(<jsonb> ? 'a')",
        "(<array> && <array>)", "((<int>, <text>) <op> (<int>, <text>))",
        "(<int> NOT BETWEEN SYMMETRIC <int> AND <int>)"],
    "int": ["(<int> + <int>)", "(<int> - <int>)", "((<int> % 7) * (<int> % 5))", "(<int> / 2)",
            "(<int> % NULLIF(<int>, 0))", "abs(<int>)", "(- <int>)", "length(<text>)",
            "cardinality(<array>)", "(<array>)[1]", "(<bool>)::int", "(<numeric>)::bigint",
            "extract(day FROM <date>)::int", "position('a' IN <text>)"],
    "numeric": ["(<numeric> + <numeric>)", "(<numeric> - <int>)", "round(<numeric> / 3, 2)",
                "(<int>)::numeric(12,2)", "abs(<numeric>)", "(<numeric> * 2)"],
    "float": ["(<float> + <float>)", "(<float> - <int>)", "abs(<float>)", "(<float> / 2)"],
    "text": ["(<text> || <text>)", "upper(<text>)", "substring(<text> FROM 2)", "(<int>)::text",
             "(<numeric>)::text", "trim(BOTH 'a' FROM <text>)", "concat(<text>, <int>, <bool>)",
             "(<jsonb> ->> 'a')", "(<char>)::text", "to_char(<date>, 'YYYY-MM')",
             "(<text> || <int>)"],
    "char": ["(<text>)::char(4)"],
    "date": ["(<date> + (<int>)::int)", "(<timestamptz>)::date"],
    "timestamptz": ["(<timestamptz> + <interval>)", "date_trunc('month', <timestamptz>)",
                    "(<date>)::timestamptz", "(<timestamptz> AT TIME ZONE 'Asia/Tokyo')"],
    "interval": ["(<interval> + <interval>)", "make_interval(mins => (<int>)::int)"],
    "jsonb": ["(<jsonb> -> 'a')", "to_jsonb(<int>)", "jsonb_build_object('a', <text>)",
              "(<jsonb> || <jsonb>)"],
    "array": ["ARRAY[(<int>)::int, (<int>)::int]", "(<array> || <array>)", "(<array>)[2:3]"],
    "uuid": [],
}
# <same> has the type of the result.
GENERIC_TEMPLATES = ["COALESCE(<same>, <same>)", "NULLIF(<same>, <same>)",
                     "GREATEST(<same>, <same>)", "LEAST(<same>, <same>)",
                     "CASE WHEN <bool> THEN <same> ELSE <same> END",
                     "CASE <any> WHEN <any> THEN <same> END"]
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]


class ExpressionGenerator:
    def __init__(self, random):
        self.random = random
        # Set by the query generator: (type, scope) -> a subquery expression of that type.
        self.generate_subquery = None

    def choose_type(self):
        return self.random.choice(COMMON_TYPES)

    def generate_value(self, type_name):
        """Returns a literal without a cast."""
        is_null = self.random.random() < 0.12
        return quote(None if is_null else self.random.choice(VALUES[type_name]))

    def generate_literal(self, type_name):
        if type_name in ("int", "numeric", "bool") and self.random.random() < 0.9:
            return f"({self.random.choice(VALUES[type_name])})"
        return f"{self.generate_value(type_name)}::{CAST_NAMES.get(type_name, type_name)}"

    def generate(self, type_name, scope, depth=2, allows_subquery=False):
        """scope lists the (SQL, type) of the columns that the expression may use."""
        random = self.random
        if allows_subquery and random.random() < (0.15 if type_name == "bool" else 0.05):
            return self.generate_subquery(type_name, scope)
        if depth <= 0 or (type_name != "bool" and random.random() < 0.45):
            columns = [sql for sql, column_type in scope if column_type == type_name]
            if columns and random.random() < 0.75:
                return random.choice(columns)
            return self.generate_literal(type_name)
        is_generic = not TEMPLATES[type_name] or random.random() < 0.15
        template = random.choice(GENERIC_TEMPLATES if is_generic else TEMPLATES[type_name])
        return self.expand(template, type_name, scope, depth - 1, allows_subquery)

    def expand(self, template, type_name, scope, depth, allows_subquery=False):
        aliases = {"same": type_name,
                   "any": self.random.choice(scope)[1] if scope else self.choose_type()}

        def replace(match):
            if match[1] == "op":
                return self.random.choice(COMPARISONS)
            return self.generate(aliases.get(match[1], match[1]), scope, depth, allows_subquery)

        return re.sub(r"<(\w+)>", replace, template)
