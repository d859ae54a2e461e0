"""Each session's sequence values, currval and lastval equal those of PostgreSQL."""

import random
from contextlib import ExitStack

import psycopg
import pytest

from sql_outcomes import get_outcome

NEXT = "SELECT nextval('s')"
CURRENT = "SELECT currval('s'), lastval()"
CREATE_CACHED = "CREATE SEQUENCE s CACHE 10"


def render_draw(value_count):
    return f"SELECT nextval('s') FROM generate_series(1, {value_count})"


# A step is a statement of session 0, or a pair of a session's index and a statement.
SCRIPTS = {
    "failed_draw": ["CREATE SEQUENCE s MAXVALUE 3", render_draw(5), CURRENT],
    "failed_draw_of_cached_values":
        ["CREATE SEQUENCE s MAXVALUE 3 CACHE 5", NEXT, render_draw(5), CURRENT],
    "failed_draw_after_restart":
        ["CREATE SEQUENCE s MAXVALUE 3", "BEGIN", "ALTER SEQUENCE s RESTART", render_draw(5),
         "ROLLBACK", CURRENT],
    "failed_draw_after_alter":
        ["CREATE SEQUENCE s MAXVALUE 3", "BEGIN", "ALTER SEQUENCE s NO CYCLE", render_draw(5),
         "ROLLBACK", CURRENT],
    "alter_without_a_change":
        [CREATE_CACHED, NEXT, (1, NEXT), "ALTER SEQUENCE s NO CYCLE", NEXT, (1, NEXT)],
    "change_and_its_reverse":
        [CREATE_CACHED, (1, NEXT), "ALTER SEQUENCE s CYCLE", "ALTER SEQUENCE s NO CYCLE",
         (1, NEXT)],
    "owned_by": [CREATE_CACHED, NEXT, (1, NEXT), "ALTER SEQUENCE s OWNED BY NONE", NEXT, (1, NEXT)],
    "comment": [CREATE_CACHED, NEXT, (1, NEXT), "COMMENT ON SEQUENCE s IS 'x'", NEXT, (1, NEXT)],
    "wrap": ["CREATE SEQUENCE s MAXVALUE 8 CACHE 5 CYCLE", render_draw(9), (1, NEXT), NEXT],
    "draw_in_the_creating_transaction":
        ["BEGIN", CREATE_CACHED, NEXT, "COMMIT", (1, NEXT), NEXT],
    "draw_in_the_altering_transaction":
        [CREATE_CACHED, "BEGIN", "ALTER SEQUENCE s CACHE 4", NEXT, "COMMIT", (1, NEXT), NEXT],
    "rolled_back_restart":
        [CREATE_CACHED, NEXT, "BEGIN", "ALTER SEQUENCE s RESTART", NEXT, "ROLLBACK",
         (1, "ALTER SEQUENCE s NO CYCLE"), NEXT],
    "savepoints":
        ["BEGIN", CREATE_CACHED, NEXT, "SAVEPOINT p", NEXT, "ROLLBACK TO p", NEXT,
         "ALTER SEQUENCE s RESTART 50", NEXT, "ROLLBACK TO p", "COMMIT", NEXT, (1, NEXT)],
    "setval_in_the_creating_transaction":
        ["BEGIN", CREATE_CACHED, NEXT, "SELECT setval('s', 40)", NEXT, "COMMIT", (1, NEXT), NEXT],
}


def compare_script(cluster, postgres_url, steps):
    with ExitStack() as stack:
        sides = [[stack.enter_context(cluster.connect(index)) for index in range(2)],
                 [stack.enter_context(psycopg.connect(postgres_url, autocommit=True))
                  for _ in range(2)]]
        for sessions in sides:
            sessions[0].execute("DROP SEQUENCE IF EXISTS s")
        for step_index, step in enumerate(steps):
            session_index, statement = (0, step) if isinstance(step, str) else step
            actual, expected = (get_outcome(sessions[session_index], statement, is_ordered=True)[0]
                                for sessions in sides)
            assert actual == expected, steps[:step_index + 1]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_outcomes_of_postgres(module_cluster, postgres_url, name):
    compare_script(module_cluster, postgres_url, SCRIPTS[name])


@pytest.mark.parametrize("seed", range(10))
def test_random_script_has_the_outcomes_of_postgres(module_cluster, postgres_url, seed):
    generator = random.Random(seed)

    def choose_option():
        return generator.choice([f"CACHE {generator.randint(1, 7)}", "CYCLE", "NO CYCLE", "RESTART",
                                 "OWNED BY NONE"])

    steps = [f"CREATE SEQUENCE s INCREMENT {generator.choice([1, 3, -2])} MINVALUE 1 MAXVALUE 40 "
             f"CACHE {generator.randint(1, 7)} {generator.choice(['CYCLE', ''])}"]
    for _ in range(60):
        statement = generator.choice([NEXT, NEXT, render_draw(generator.randint(0, 20)), CURRENT,
                                      f"ALTER SEQUENCE s {choose_option()}", "DISCARD SEQUENCES"])
        steps.append((generator.randrange(2), statement))
    compare_script(module_cluster, postgres_url, steps)
