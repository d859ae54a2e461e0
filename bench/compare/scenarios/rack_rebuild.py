"""Repair under load without a failover. It needs only URLs, so the servers may be remote."""

import shlex

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import run_sql


def measure_rack_rebuild(run: Run) -> Figures:
    """Deactivates every placement of one rack, whose workers keep running."""
    if not run.system.is_kintsugi:
        return {}
    url = run.system.urls[0]
    placements = run_sql(
        url, "SELECT shard_id, node_name FROM kintsugi.placements JOIN kintsugi.nodes "
        "USING (node_name) WHERE rack = "
        "(SELECT min(rack) FROM kintsugi.nodes WHERE role = 'worker')").splitlines()
    commands = ["--command=SELECT kintsugi.deactivate_placement({}, '{}')".format(*row.split("|"))
                for row in placements]
    return summarize_incident("rebuild", run.run_open_loop(
        "rebuild", "--fault-command", shlex.join(["psql", "-XAtq", *commands, url])))


SCENARIOS: Scenarios = {"rebuild-rack": measure_rack_rebuild}
