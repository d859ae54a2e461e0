"""A statement outside a block runs again after it has lost a leader."""

import os
from pathlib import Path
from unittest import mock

from accounts import create_accounts, find_accounts_on_distinct_shards, get_placement_nodes
from background_session import open_sessions
from harness import run_command


def test_a_step_of_the_wall_clock_does_not_end_a_statement_s_retries(start_cluster, tmp_path):
    library, step_path = tmp_path / "stepping_clock.so", tmp_path / "step"
    run_command("cc", "-shared", "-fPIC", f'-DSTEP_PATH="{step_path}"', "-o", library,
                Path(__file__).with_name("stepping_clock.c"))
    cluster = start_cluster(coordinators=1, workers=2, racks=2, balance_leaders=False)
    cluster.terminate("coordinator-1")
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.start_node("coordinator-1")
    create_accounts(cluster, account_count=20, shard_count=2)
    first_id, second_id = find_accounts_on_distinct_shards(cluster, 2)
    leader = get_placement_nodes(cluster, first_id)[0]
    with open_sessions(cluster, 2) as (holder, writer):
        holder.execute(f"BEGIN; UPDATE accounts SET balance = 0 WHERE id = {second_id}")
        update = writer.start_statement(
            f"UPDATE accounts SET balance = 1 WHERE id IN ({first_id}, {second_id})")
        step_path.touch()
        cluster.kill(leader)
        holder.execute("ROLLBACK")
        assert update.result(20) == "UPDATE 2"
