"""The step that checks and describes where the placements are."""

import math
from collections import Counter, defaultdict

from machine import Machine, Report


def check_placements(machine: Machine) -> Report | None:
    """Fails unless every shard is active on two machines. Reports the fraction of the pairs of
    workers, and of machines, that share a shard: the chance that a second failure loses data."""
    if not machine.is_client:
        return None
    machine.wait_for_redundancy()
    hosts = {name: address.rsplit(":", 1)[0] for name, address in machine.query_rows(
        "SELECT node_name, address FROM kintsugi.nodes WHERE role = 'worker' AND is_up")}
    shards = defaultdict(list)
    for shard_id, name in machine.query_rows(
            "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active'"):
        shards[shard_id].append(name)
    worker_pairs = {frozenset(names) for names in shards.values()}
    machine_pairs = {frozenset(hosts[name] for name in pair) for pair in worker_pairs}
    for pair in machine_pairs:
        if len(pair) != 2:
            raise RuntimeError(f"a shard is active on {sorted(pair)}, expected two machines")
    counts = Counter(hosts[name] for names in shards.values() for name in names).values()
    return {
        "placements_per_machine": [min(counts), max(counts)],
        "sharing_worker_pair_fraction": round(len(worker_pairs) / math.comb(len(hosts), 2), 4),
        "sharing_machine_pair_fraction": round(
            len(machine_pairs) / math.comb(len(set(hosts.values())), 2), 4),
    }
