"""The parcel mix at half of saturation while a zone or two racks fail.

The system needs --racks=6,--zones=3,default_placement_count=3."""

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql


def measure_loss(run: Run, option: str, is_zone: bool) -> Figures:
    """The primary fails too. All clients use the surviving coordinators."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    primary = run_sql(system.urls[0], "SELECT node_name FROM kintsugi.nodes WHERE is_primary")
    nodes = {node["name"]: node for node in system.read_nodes()}
    if is_zone:
        title, victims = f"{option} zone", [nodes[primary]["zone"]]
    else:
        # Only two of five voters may fail, so one of the racks must have no voter.
        racks = run_sql(system.urls[0], "SELECT rack FROM kintsugi.nodes WHERE role = 'worker' "
                        "GROUP BY rack ORDER BY bool_or(is_voter), rack").split()
        title, victims = f"{option} two racks", [primary, racks[0], racks[-1]]
    urls = [f"--url={node['url']}" for name, node in nodes.items()
            if "url" in node and name not in victims and node.get("zone") not in victims]
    load = f"--rate={run.rate}" if run.rate else "--saturation-fraction=0.5"
    report = run.run_bench(title.replace(" ", "-"), load, *urls, f"--{option}", *victims)
    return summarize_incident(title, report)


SCENARIOS: Scenarios = {
    "pause-zone": lambda run: measure_loss(run, "pause", is_zone=True),
    "kill-zone": lambda run: measure_loss(run, "kill", is_zone=True),
    "pause-two-racks": lambda run: measure_loss(run, "pause", is_zone=False),
    "kill-two-racks": lambda run: measure_loss(run, "kill", is_zone=False),
}
