"""Runs the SQL of docs/tutorial.md."""

import re

from harness import REPOSITORY, run_command


def test_the_tutorial_gives_the_results_that_it_states(cluster):
    page = (REPOSITORY / "docs" / "tutorial.md").read_text()
    *blocks, last_block = re.findall(r"(?s)```sql\n(.*?)```", page)

    def run_psql(script):
        return run_command("psql", "-XAt", "-v", "ON_ERROR_STOP=1", cluster.url,
                           input=script).stdout

    assert "Lyon|5000" in run_psql("".join(blocks))
    names = [node["name"] for node in cluster.nodes
             if node["role"] == "worker" and node["rack"] == "rack-1"]
    cluster.kill(*names)
    cluster.wait_for_redundancy(*names)
    count, *repairs, is_consistent = run_psql(last_block).splitlines()
    assert (count, is_consistent) == ("10002", "t") and repairs
