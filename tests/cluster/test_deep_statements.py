"""Very long chains and deep nesting end with a result or an error, and never with a crash."""

import psycopg
import pytest


def join(template, count, separator=", "):
    return separator.join(template.format(index, index + 1) for index in range(count))


def nest(prefix, innermost, suffix, count):
    return prefix * count + innermost + suffix * count


def generate_chains(count):
    for link in [" + 1", "::int", " IS NULL", " AND v > 0", " OR v = 1 AND id = 2", " || 'a'",
                 ' COLLATE "C"', " UNION SELECT 1", " EXCEPT SELECT 1 case", " JOIN t USING (id)"]:
        yield "SELECT v FROM t" + ("" if "JOIN" in link else " WHERE v = 1") + link * count
    for prefix, suffix in [("(", ")"), ("NOT ", ""), ("- ", ""), ("ARRAY[", "]"), ("(SELECT ", ")"),
                           ("CASE WHEN v = 1 THEN ", " END"), ("ROW(", ")"), ("coalesce(v, ", ")")]:
        yield f"SELECT {nest(prefix, 'v', suffix, count)} FROM t"
    yield "SELECT FROM " + join("(SELECT) s{}", count)
    yield f"SELECT FROM ROWS FROM ({join('generate_series({}, {})', count)})"
    yield f"SELECT FROM unnest({join('ARRAY[{}]', count)})"
    yield (f"SELECT rank() OVER w{count} FROM t WINDOW w0 AS (), "
           + join("w{1} AS (w{0})", count))
    for body in ["SELECT v + 1 AS v FROM w{0}", "SELECT (SELECT v FROM w{0}) AS v",
                 "SELECT v" + " + 1" * 100 + " AS v FROM w{0}"]:
        length = min(count, 1500)
        yield (f"WITH w0 AS (SELECT v FROM t), {join('w{1} AS (' + body + ')', length)} "
               f"SELECT FROM w{length} WHERE v > 0")
    yield f"(SELECT 1 ORDER BY 1) ORDER BY 1{' + 1' * count}"
    yield f"CREATE TABLE checked{count} (v int CHECK (v{' + 1' * count} > 0))"
    for text, type_name in [
            (nest("[", "", "]", count), "jsonb"), (nest("{", "", "}", count), "int[]"),
            (nest('{"a":', "1", "}", count), "json"), ("int" + "[]" * count, "regtype"),
            (f"numeric(1{'+1' * count})", "regtype")]:
        yield f"SELECT '{text}'::{type_name}"
    yield f"SELECT jsonb_set('{{}}', string_to_array(repeat('a', {count}), NULL), '1')"
    yield (f"WITH RECURSIVE r(n, j) AS (SELECT 1, '1'::jsonb UNION ALL SELECT n + 1, "
           f"jsonb_build_array(j) FROM r WHERE n < {min(count, 3000)}) "
           "SELECT bool_and(j @> j) FROM r")
    for operator, pattern in [
            ("~", nest("(", "a", ")", count)), ("~", nest("(?:b|", "a", ")?", count)),
            ("LIKE", "%a" * count), ("SIMILAR TO", nest("(", "a", ")", count))]:
        yield f"SELECT repeat('a', {count}) {operator} '{pattern}'"


def generate_lists(count):
    values = join("v + {}", count)
    for expression in [
            f"coalesce({values})", f"greatest({values})", f"ARRAY[{values}]", f"id IN ({values})",
            f"({values}) < ({values})", f"({values}) IS DISTINCT FROM ({values})",
            f"(id, v) IN ({join('({}, v)', count)})", "(ARRAY[v])" + "[1]" * count,
            "('[]'::jsonb)" + "[v]" * count, f"CASE v {join('WHEN {} THEN {}', count, ' ')} END",
            join("EXISTS (SELECT FROM t u WHERE u.v = t.v + {})", count, " AND "),
            join("v IN (SELECT {})", count, " OR "), f"ARRAY[{join('(SELECT t.v + {})', count)}]",
            f"ARRAY[{join('sum(v) OVER (ORDER BY v + {})', count)}]",
            f"ARRAY[{join('generate_series({}, {})', count)}]",
            f"array_agg(v ORDER BY {values})", f"rank() OVER (PARTITION BY {values})"]:
        yield f"SELECT {expression} FROM t"
    yield "SELECT FROM t WHERE " + join("v NOT IN (SELECT v + {} FROM t)", count, " AND ")


@pytest.mark.parametrize("count", [120, 480, 50000])
def test_no_statement_overflows_a_stack(module_cluster, count):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int)")
        connection.execute("SELECT create_distributed_table('t', 'id')")
        connection.execute("INSERT INTO t VALUES (1, 1)")
        for statement in [*generate_chains(count), *generate_lists(min(count, 3000))]:
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                assert error.sqlstate not in (None, "XX000"), f"{statement[:200]}: {error}"[:500]
        assert connection.execute("SELECT v FROM t").fetchall() == [(1,)]
