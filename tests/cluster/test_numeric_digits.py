"""Inexact numeric functions have PostgreSQL's last digit, also where that is a rounding error."""

import decimal
import os
import random
from decimal import Decimal

import psycopg
import pytest

from sql_outcomes import get_outcome

CALL_COUNT = int(os.environ.get("KINTSUGI_NUMERIC_CALLS", "150"))


def generate_number(generator, max_exponent=12):
    digit_count = generator.choice([1, 2, 5, 17, 40])
    return Decimal(generator.randrange(1, 10 ** digit_count)).scaleb(
        generator.randint(-max_exponent, max_exponent) - digit_count)


def generate_ordinary_call(generator):
    large, other = (generate_number(generator, generator.choice([3, 200])) for _ in range(2))
    small = generate_number(generator, 3) * generator.choice([1, -1])
    return generator.choice([
        f"exp({small:f}::numeric)", f"ln({large:f}::numeric)", f"log({large:f}::numeric)",
        f"log({large:f}, {other:f})", f"power({large:f}::numeric, {small:f})",
        f"({small:f})::numeric ^ ({generator.randint(-40, 40)})",
        f"pow({1 + small.scaleb(-12):f}, {generator.randint(-10 ** 10, 10 ** 10)})",
        f"pow({small.scaleb(-12) - 1:f}, {generator.randint(-10 ** 10, 10 ** 10)})"])


def generate_tied_root(generator):
    """The exact result ends in 5, one digit after the scale."""
    root, exponent = Decimal(generator.randrange(5, 2000, 10)) / 10, generator.randint(4, 30)
    return f"power({root * root:.{2 * exponent}f}, {exponent}.5)"


def generate_tied_power(generator):
    exponent = generator.randint(17, 90)
    if generator.random() < 0.5:
        base = Decimal(generator.randrange(5, 2000, 10)) / 10
        return f"power({base:.{exponent - 1}f}, {exponent})"
    bit_count, shift = generator.randint(1, 6), generator.randint(0, 1)
    scale = max((bit_count - shift) * exponent - 1, 1)
    return f"power({Decimal(2 ** bit_count).scaleb(-shift):.{scale}f}, -{exponent})"


def generate_near_tie(generator):
    """The first two terms of the series end in 5, one digit after the scale."""
    position = generator.randint(8, 40)
    offset = Decimal(generator.randrange(-99, 100, 2)).scaleb(-position)
    return generator.choice([f"exp({offset:.{2 * position}f})",
                             f"ln({1 + offset:.{2 * position}f})"])


@pytest.mark.parametrize("generate_call", [generate_ordinary_call, generate_tied_root,
                                           generate_tied_power, generate_near_tie])
def test_last_digit_is_that_of_postgres(module_cluster, postgres_url, generate_call):
    generator = random.Random(0)
    with decimal.localcontext(prec=100):
        calls = {generate_call(generator) for _ in range(CALL_COUNT)}
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        outcomes = [(call, *(get_outcome(side, f"SELECT {call}")[0]
                             for side in (kintsugi, postgres)))
                    for call in sorted(calls, key=len)]
    differences = [outcome for outcome in outcomes if outcome[1] != outcome[2]]
    assert not differences, f"{len(differences)} of {len(calls)} differ: {differences[0]}"


def test_floating_point_aggregates_in_a_given_order_are_those_of_postgres(module_cluster,
                                                                          postgres_url):
    calls = ", ".join(f"{name}(value::{type_name} ORDER BY id {direction})"
                      for name in ("sum", "avg", "variance", "stddev_pop")
                      for type_name in ("float8", "float4") for direction in ("ASC", "DESC"))
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("CREATE TABLE samples (id int PRIMARY KEY, value float8); INSERT INTO "
                         "samples SELECT n, 1 / n::float8 FROM generate_series(1, 1000) n")
        kintsugi.execute("SELECT create_distributed_table('samples', 'id', shard_count => 4)")
        actual, expected = (side.execute(f"SELECT {calls} FROM samples").fetchone()
                            for side in (kintsugi, postgres))
        assert actual == expected
        # Without an order, PostgreSQL has no single answer for the same rows.
        first_sum = postgres.execute("SELECT sum(value) FROM samples").fetchone()
        postgres.execute("UPDATE samples SET value = value WHERE id < 500")
        assert postgres.execute("SELECT sum(value) FROM samples").fetchone() != first_sum
