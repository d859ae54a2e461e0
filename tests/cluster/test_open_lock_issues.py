"""Open differences between our row locks and those of PostgreSQL."""

import pytest

from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import get_sqlstate


@pytest.fixture
def sessions(module_cluster):
    with module_cluster.connect() as holder, module_cluster.connect() as waiter:
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int)")
        waiter.execute("SET lock_timeout = 300")
        yield holder, waiter
        holder.execute("ROLLBACK")
        holder.execute("DROP TABLE jobs")


@mark_open_bug("row-lock-differences", is_strict=True)
def test_an_outer_sort_locks_all_rows_of_a_subquery(sessions):
    holder, waiter = sessions
    holder.execute("INSERT INTO jobs SELECT generate_series(1, 3)")
    holder.execute("BEGIN")
    holder.execute("SELECT id FROM (SELECT id FROM jobs FOR UPDATE) j ORDER BY id DESC LIMIT 1")
    sqlstate = get_sqlstate(waiter, "UPDATE jobs SET state = 1 WHERE id = 1")
    expect_fixed(sqlstate is not None, "a row of the subquery is not locked")
    assert sqlstate == "55P03"


@mark_open_bug("row-lock-differences", is_strict=True)
def test_skip_locked_does_not_wait_for_a_large_result(sessions):
    holder, waiter = sessions
    holder.execute("INSERT INTO jobs SELECT generate_series(1, 31000)")
    holder.execute("BEGIN; UPDATE jobs SET state = 1 WHERE id = 1")
    sqlstate = get_sqlstate(waiter, "SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
    expect_fixed(sqlstate != "55P03", "SKIP LOCKED waited until lock_timeout")
    assert sqlstate is None
