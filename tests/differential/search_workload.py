"""Full-text search, and queries that GIN indexes serve."""

import json

from calls import quote
from statement import Statement
from tables import TABLE_KINDS, distribute_table

WORDS = ["the", "a", "Running", "foxes", "fox", "dog", "generously", "Éclairs", "naïve", "or", "x"]
FRAGMENTS = [*WORDS, *" " * 8, *"--..//@_:~+&;,'<>\"e1", "42", "com", "1.5", "http://", "<b>",
             "</b>", "&amp;", "&#x1f;", "<!--", "-->", "<script>", "</script>", "<a href=", "..",
             "?", "\u0301", "日本", "example.com"]
LEXEMES = ["a", "ab", "b", "c", "'it''s'"]
CONFIGURATIONS = ["", "'english', ", "'simple', "]


def generate_text(random, fragments, separator=""):
    return separator.join(random.choices(fragments, k=random.randint(0, 9)))


def generate_vector(random):
    def generate_lexeme():
        positions = ",".join(f"{random.randint(1, 7)}{random.choice(['', '', 'A', 'b'])}"
                             for _ in range(random.choice([0, 1, 1, 1, 1, 2, 2, 3])))
        return random.choice(LEXEMES) + (positions and f":{positions}")

    return " ".join(generate_lexeme() for _ in range(random.randint(0, 6)))


def generate_query(random, words, depth=3):
    if depth == 0 or random.random() < 0.25:
        return random.choice(words) + random.choice(["", "", "", "", ":*", ":A", ":bD"])
    left, right = (generate_query(random, words, depth - 1) for _ in range(2))
    operator = random.choice(["&", "|", "<->", "<->", "<2>", "<0>"])
    return random.choice([f"!{left}", f"{left} {operator} {right}", f"({left} {operator} {right})"])


def generate_text_search_workload(random, prefix, signatures):
    for _ in range(500):
        configuration = random.choice(CONFIGURATIONS)
        text = quote(generate_text(random, FRAGMENTS))
        phrase = quote(generate_text(random, [*WORDS, *'"-():', "up-to-date"], " "))
        words = quote(generate_query(random, [*WORDS, "up-to-date", "'the fox'"]))
        vector, other = (f"{quote(generate_vector(random))}::tsvector" for _ in range(2))
        query = f"{quote(generate_query(random, LEXEMES))}::tsquery"
        syntax = quote(generate_text(random, [*LEXEMES, *" :,12A*!&()\\'", "<->"]))
        sql = random.choice([
            f"to_tsvector({configuration}{text})",
            f"to_tsvector({configuration}{text})",
            f"to_tsquery({configuration}{words})",
            f"plainto_tsquery({configuration}{phrase}), phraseto_tsquery({configuration}{phrase})",
            f"websearch_to_tsquery({configuration}{random.choice([phrase, text])})",
            f"{vector} @@ {query}, {query} @@ {other}",
            f"ts_rank({vector}, {query}), ts_rank({other}, {query}, {random.randrange(64)})",
            f"{vector} || {other}, {vector} < {other}, setweight({vector}, 'c'), strip({other})",
            f"length({vector}), array_to_tsvector(tsvector_to_array({vector}))",
            f"{query} <-> to_tsquery({words}), !! {query} || ''::tsquery, numnode({query})",
            f"{syntax}::{random.choice(['tsvector', 'tsquery'])}"])
        yield Statement("text search", f"SELECT {sql}", is_binary=random.random() < 0.2)


def generate_json(random, depth=2):
    if depth == 0 or random.random() < 0.3:
        return random.choice([1, 1.0, 2, "a", "b", "1", True, None])
    values = [generate_json(random, depth - 1) for _ in range(random.randint(0, 2))]
    return random.choice([values, dict(zip(random.sample("ab", 2), values))])


def generate_array(random, elements):
    return "'{" + ",".join(random.choices([*elements, "NULL"], k=random.randint(0, 3))) + "}'"


COLUMN_GENERATORS = {
    "tags": lambda random: generate_array(random, ["1", "1.0", "2", "3"]),
    "data": lambda random: quote(json.dumps(generate_json(random))),
    "words": lambda random: quote(generate_vector(random)),
    "title": lambda random: quote(" ".join(random.choices(WORDS, k=3))),
}
INDEX_KEYS = ["(tags)", "(data)", "(k, data jsonb_path_ops)", "((data -> 'a'))", "(words, tags)",
              "(title gin_trgm_ops)", "(to_tsvector('english', title))", "(words) WHERE id > 2"]


def generate_search_condition(random):
    tags, data = (COLUMN_GENERATORS[name](random) for name in ("tags", "data"))
    word = random.choice(WORDS)
    pattern = f"%{word[random.randrange(3):]}{random.choice(['', '_', ' %', '% fox'])}%"
    return random.choice([
        f"tags {random.choice(['@>', '&&', '<@', '='])} {tags}", f"{tags} <@ tags",
        f"data @> {data}", f"data -> 'a' @> {data}", f"data ? '{random.choice('ab1')}'",
        f"data {random.choice(['?|', '?&'])} {generate_array(random, 'ab')}",
        f"words @@ {quote(generate_query(random, LEXEMES, 2))}",
        f"title {random.choice(['LIKE', 'ILIKE', 'NOT LIKE'])} '{pattern}'",
        f"to_tsvector('english', title) @@ plainto_tsquery('{word}')"]) + random.choice(
            ["", "", " AND id > 2", f" AND k = {random.randrange(4)}", f" AND tags && {tags}"])


def generate_inverted_index_workload(random, prefix, signatures):
    name = f"{prefix}_0"
    key = random.choice(["UNIQUE (k, id)", "PRIMARY KEY (k, id)", "PRIMARY KEY (id, k)"])
    for extension in ("pg_trgm", "btree_gin"):
        yield Statement("schema", f"CREATE EXTENSION IF NOT EXISTS {extension}")
    yield Statement("schema", f"CREATE TABLE {name} (k int, id int, tags numeric[], data jsonb, "
                              f"words tsvector, title text, {key})")
    yield from distribute_table(name, random.choice(TABLE_KINDS), "k")
    index_keys = random.sample(INDEX_KEYS, 6)
    for number in range(400):
        if number % 20 == 0 and index_keys:
            yield Statement("schema", f"CREATE INDEX ON {name} USING gin {index_keys.pop()}")
        values = {column: generate(random) if random.random() < 0.9 else "NULL"
                  for column, generate in COLUMN_GENERATORS.items()}
        column = random.choice(list(values))
        condition = generate_search_condition(random)
        upsert = (f"INSERT INTO {name} VALUES ({random.randrange(4)}, {random.randrange(12)}, "
                  f"{', '.join(values.values())}) ON CONFLICT (k, id) DO ")
        writes = [upsert + "NOTHING", upsert + f"UPDATE SET {column} = excluded.{column}"]
        if number > 60:
            writes += [f"UPDATE {name} SET {column} = {values[column]} WHERE {condition}",
                       f"UPDATE {name} SET id = id + 100 * {number} WHERE id < 12 AND {condition}",
                       f"DELETE FROM {name} WHERE id % 4 = {number % 4} AND {condition}"]
        if number < 60 or random.random() < 0.3:
            is_undone = random.random() < 0.1
            yield from [Statement("transaction", "BEGIN")] * is_undone
            yield Statement("write", random.choice(writes) + " RETURNING k, id")
            yield Statement("search", f"SELECT k, id FROM {name} WHERE {condition}")
            yield from [Statement("transaction", "ROLLBACK")] * is_undone
            continue
        yield Statement("search", random.choice([
            f"SELECT * FROM {name} WHERE {condition}",
            f"SELECT count(*) FROM {name} WHERE {condition}",
            f"SELECT a.k, a.id, b.id FROM {name} a LEFT JOIN (SELECT k, id FROM {name} "
            f"WHERE {condition}) b ON a.k = b.k AND a.id = b.id",
            f"SELECT n, EXISTS (SELECT FROM {name} WHERE k = n AND {condition}) "
            "FROM generate_series(0, 3) n"]))
    yield Statement("schema", f"DROP TABLE {name}")
