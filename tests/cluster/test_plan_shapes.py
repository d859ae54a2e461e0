"""Compares generated statements with PostgreSQL. $KINTSUGI_SHAPE_SEEDS lengthens the run."""

import os
from random import Random

import psycopg
import pytest

from plan_shapes import TABLES, ShapeGenerator
from sql_outcomes import distribute_table, get_outcome

SEED_COUNT = int(os.environ.get("KINTSUGI_SHAPE_SEEDS", "12"))
STATEMENTS_PER_SEED = 250


def create_tables(random, kintsugi, postgres):
    for table in TABLES:
        has_primary_key = table in TABLES[:2]
        keys = [1, 1, 2, 3, 4, 5] + ([] if has_primary_key else ["NULL"])
        rows = ", ".join(f"({random.choice(keys)}, {random.choice([1, 2, 3, 4, 'NULL'])})"
                         for _ in range(random.randint(2, 8)))
        for connection in (kintsugi, postgres):
            connection.execute(f"DROP TABLE IF EXISTS {table}")
            identity = ", id serial, PRIMARY KEY (k, id)" if has_primary_key else ""
            connection.execute(f"CREATE TABLE {table} (k int, v int{identity})")
        distribute_table(kintsugi, table, random.choice("cccccdpr"), "k")
        for connection in (kintsugi, postgres):
            connection.execute(f"INSERT INTO {table} VALUES {rows}")


def get_write_outcome(connection, statement, table):
    with connection.transaction(force_rollback=True):
        outcome, message = get_outcome(connection, statement)
        return (outcome, get_outcome(connection, f"SELECT k, v FROM {table}")[0]), message


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_nested_statements_give_the_outcomes_of_postgres(module_cluster, postgres_url, seed):
    random = Random(seed)
    generator = ShapeGenerator(random)
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        postgres.execute("SET jit = off")
        create_tables(random, kintsugi, postgres)
        for _ in range(STATEMENTS_PER_SEED):
            depth, table = random.choice([1, 2, 2, 3]), random.choice(TABLES)
            if random.random() < 0.75:
                statement = generator.generate_select(depth)
                outcomes = [get_outcome(side, statement) for side in (kintsugi, postgres)]
            else:
                statement = generator.generate_write(min(depth, 2), table)
                outcomes = [get_write_outcome(side, statement, table)
                            for side in (kintsugi, postgres)]
            (actual, message), (expected, postgres_message) = outcomes
            assert not postgres_message or b"not-null" in postgres_message, statement
            assert actual == expected, f"{statement}\n expected {expected}\n got {actual} {message}"
