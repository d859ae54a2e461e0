"""Generates single calls and casts with edge-case arguments, from PostgreSQL's own signatures."""

from dataclasses import dataclass

import edge_values as edge

FUNCTION_NAMES = """
abs acos acosh age array_append array_cat array_dims array_length array_lower array_ndims
array_position array_positions array_prepend array_remove array_replace array_to_json
array_to_string array_upper ascii asin asinh atan atan2 atanh bit_length btrim cardinality cbrt ceil
ceiling char_length character_length chr concat concat_ws convert_from convert_to cos cosh cot
date_bin date_part date_trunc decode degrees div encode exp extract factorial floor format gcd
generate_series generate_subscripts get_byte initcap isfinite json_array_elements
json_array_elements_text json_array_length json_build_array json_build_object json_each
json_each_text json_extract_path json_extract_path_text json_object_keys json_strip_nulls
json_typeof jsonb_array_elements jsonb_array_elements_text jsonb_array_length jsonb_build_array
jsonb_build_object jsonb_each jsonb_each_text jsonb_extract_path jsonb_extract_path_text
jsonb_insert jsonb_object_keys jsonb_pretty jsonb_set jsonb_strip_nulls jsonb_typeof justify_days
justify_hours justify_interval lcm left length like_escape ln log log10 lower lpad ltrim make_date
make_interval make_time make_timestamp make_timestamptz md5 min_scale mod num_nonnulls num_nulls
octet_length overlay pi position pow power quote_ident quote_literal quote_nullable radians
regexp_count regexp_like regexp_match regexp_matches regexp_replace regexp_split_to_array
regexp_split_to_table regexp_substr repeat replace reverse right round rpad rtrim scale set_byte
sha224 sha256 sha384 sha512 sign similar_to_escape sin sinh split_part sqrt starts_with
string_to_array string_to_table strpos substr substring tan tanh timezone to_char to_date to_hex
to_json to_jsonb to_timestamp translate trim_array trim_scale trunc unnest upper width_bucket
pg_size_pretty date int4 int8 float8 text
""".split()

SIGNATURE_QUERY = """
SELECT name, kind, is_variadic,
       ARRAY(SELECT typname::text FROM unnest(types) WITH ORDINALITY u(type, n)
             JOIN pg_type t ON t.oid = type ORDER BY n)
FROM (SELECT proname::text, CASE WHEN proretset THEN 'set' ELSE 'function' END, provariadic <> 0,
             proargtypes::oid[] FROM pg_proc WHERE proname = ANY (%s)
      UNION ALL
      SELECT oprname::text, 'operator', false, ARRAY[oprleft, oprright] FROM pg_operator
     ) s(name, kind, is_variadic, types)
ORDER BY 1, 4
"""

ARRAY_TYPES = [name for name in edge.VALUES if name.startswith("_")]
SCALAR_TYPES = [name for name in edge.VALUES if name not in ARRAY_TYPES]
POLYMORPHIC_ARRAYS = {"anyarray", "anycompatiblearray"}
POLYMORPHIC_ELEMENTS = {"anyelement", "anynonarray", "anycompatible"}
KNOWN_TYPES = {*edge.VALUES, *POLYMORPHIC_ARRAYS, *POLYMORPHIC_ELEMENTS, "any"}

# Values for the argument at an index, in place of the edge values of the type that follows it.
ARGUMENT_VALUES = [
    ("extract date_part date_trunc", 0, "text", edge.UNITS),
    ("date_trunc", 2, "text", edge.ZONE_ARGUMENTS),
    ("timezone", 0, "text", edge.ZONE_ARGUMENTS),
    ("make_timestamptz", 6, "text", edge.TIME_ZONES),
    ("~~ !~~ ~~* !~~* like_escape", 1, "text", edge.LIKE_PATTERNS),
    ("~ !~ ~* !~* substring regexp_count regexp_like regexp_match regexp_matches regexp_replace "
     "regexp_split_to_array regexp_split_to_table regexp_substr", 1, "text", edge.REGEXES),
    ("regexp_like regexp_match regexp_matches regexp_split_to_array regexp_split_to_table", 2,
     "text", edge.REGEX_FLAGS),
    ("regexp_replace", 2, "text", ["", "X", "<\\&>", "\\2\\1", "\\\\"]),
    ("regexp_replace", 3, "text", edge.REGEX_FLAGS),
    ("similar_to_escape", 0, "text", edge.SIMILAR_PATTERNS),
    ("format", 0, "text", edge.FORMAT_STRINGS),
    ("encode decode", 1, "text", edge.ENCODINGS),
    ("convert_to convert_from", 1, "name", ["UTF8"]),
    # These bound the size of the result.
    ("repeat lpad rpad", 1, "int4", edge.SMALL_INTEGERS),
    ("factorial", 0, "int8", edge.SMALL_INTEGERS),
    ("^ pow power", 1, "numeric", edge.SMALL_INTEGERS + ["0.5", "-1.25", "NaN", "Infinity"]),
]
SERIES_VALUES = {
    "int4": edge.SMALL_INTEGERS,
    "int8": edge.SMALL_INTEGERS,
    "numeric": ["0", "1.50", "-2", "0.25", "10", "NaN"],
    "timestamp": ["2024-01-31", "2024-03-09 02:30", "2024-04-01"],
    "timestamptz": ["2024-01-31", "2024-03-09 02:30", "2024-04-01"],
    "interval": ["1 mon", "1 day", "-36 hours", "0"],
}


def quote(text):
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


@dataclass
class Argument:
    type: str  # "unknown" for a literal without a cast.
    text: str | None

    def render(self):
        return quote(self.text) + ("" if self.type == "unknown" else f"::{self.type}")


@dataclass
class Call:
    name: str  # Of a function or operator, or the target type of a cast.
    kind: str  # "function", "set", "operator" or "cast".
    arguments: list[Argument]

    def render(self, operands=None):
        """Returns the expression. operands replaces the text of the arguments."""
        operands = operands or [argument.render() for argument in self.arguments]
        if self.kind == "cast":
            return f"CAST({operands[0]} AS {self.name})"
        if self.kind == "operator":
            return " ".join([*operands[:-1], self.name, operands[-1]])
        return f'"{self.name}"({", ".join(operands)})'


def load_signatures(postgres_connection):
    """Maps each name to those of its (kind, is_variadic, types) that use only tested types."""
    signatures = {}
    for name, *signature in postgres_connection.execute(SIGNATURE_QUERY, [FUNCTION_NAMES]):
        if KNOWN_TYPES.issuperset(signature[2]):
            signatures.setdefault(name, []).append(signature)
    return signatures


class CallGenerator:
    def __init__(self, random, signatures):
        self._random = random
        self._signatures = signatures
        self._names = list(signatures)
        self._weights = [len(overloads) ** 0.7 for overloads in signatures.values()]

    def generate(self):
        return self._generate_cast() if self._random.random() < 0.2 else self._generate_call()

    def _choose_value(self, values):
        return None if self._random.random() < 0.03 else self._random.choice(values)

    def _generate_cast(self):
        random = self._random
        target = random.choice(list(edge.VALUES))
        if random.random() < 0.5:
            source = random.choice(list(edge.VALUES))
            is_parsed = source in ("text", "varchar", "bpchar", "name")
            text = self._choose_value(edge.VALUES[target if is_parsed else source])
        else:
            source = random.choice(["unknown", "text"])
            text = random.choice(edge.VALUES[target] + edge.INPUTS.get(target, []) + ["", "x"])
        name = random.choice([target, *edge.TYPES_WITH_MODIFIERS.get(target, [])])
        return Call(name, "cast", [Argument(source, text)])

    def _instantiate_types(self, declared_types, is_variadic):
        random = self._random
        if is_variadic:
            repeated = declared_types[-1].removeprefix("_")
            declared_types = declared_types[:-1] + [repeated] * random.randint(1, 4)
        array_type = random.choice(ARRAY_TYPES + ["_int4", "_text"] * 3)
        has_array = not POLYMORPHIC_ARRAYS.isdisjoint(declared_types)
        element_type = array_type[1:] if has_array else random.choice(SCALAR_TYPES)
        substitutions = {**dict.fromkeys(POLYMORPHIC_ARRAYS, array_type),
                         **dict.fromkeys(POLYMORPHIC_ELEMENTS, element_type)}
        return [random.choice(list(edge.VALUES)) if name == "any" else substitutions.get(name, name)
                for name in declared_types]

    def _list_values(self, name, types, index):
        if name == "generate_series":
            return SERIES_VALUES[types[index]]
        if name == "to_char" and index == 1:
            is_number = types[0] in ("int4", "int8", "float4", "float8", "numeric")
            return edge.NUMBER_TEMPLATES if is_number else edge.DATE_TEMPLATES
        for names, special_index, special_type, values in ARGUMENT_VALUES:
            if (special_index, special_type) == (index, types[index]) and name in names.split():
                return values
        if types[index] == "int4" and name[0].isalpha() and self._random.random() < 0.8:
            return edge.SMALL_INTEGERS
        return edge.VALUES[types[index]]

    def _generate_call(self):
        random = self._random
        [name] = random.choices(self._names, self._weights)
        kind, is_variadic, declared_types = random.choice(self._signatures[name])
        types = self._instantiate_types(declared_types, is_variadic)
        arguments = [Argument(type_name, self._choose_value(self._list_values(name, types, index)))
                     for index, type_name in enumerate(types)]
        if name in ("to_date", "to_timestamp") and len(types) == 2:
            arguments = [Argument("text", text) for text in random.choice(edge.DATE_READINGS)]
        if arguments and random.random() < 0.25:
            self._perturb_type(name, random.choice(arguments))
        return Call(name, kind, arguments)

    def _perturb_type(self, name, argument):
        """Exercises overload resolution with an untyped or differently typed argument."""
        if self._random.random() < 0.5:
            argument.type = "unknown"
        else:
            argument.type = self._random.choice(SCALAR_TYPES)
            values = edge.VALUES[argument.type]
            is_size_bounded = name in ("generate_series", "repeat", "lpad", "rpad", "factorial")
            argument.text = None if is_size_bounded else self._random.choice(values)
