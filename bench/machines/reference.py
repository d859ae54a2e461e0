"""The reference scenario: a rack loss on data that is much larger than memory."""

from data_set import fill_shards, load_parcels
from deployment import rebalance_cluster, start_cluster
from machine import Machine, Report
from memory_limit import limit_memory
from traffic import run_traffic

START_OPTIONS = {"racks": "6", "cache_size_bytes": str(128 << 20)}
CLIENT_OPTIONS = {"connections": "1024", "threads": "3", "no_verify_placements": "true"}
FAULT_OPTIONS = {"warmup": "15", "fault_at": "45", "duration": "60", "cut": "rack-1"}
SATURATION_OPTIONS = {"saturation_fraction": "0.65", "saturation_duration": "15"}


def run_reference_scenario(machine: Machine, shards: str = "240", parcels: str = "400000",
                           available_mb: str = "500", **options: str) -> Report | None:
    """Starts 6 racks, loads 240 shards of 270 MB unless they exist, leaves 500 MB of page cache,
    and cuts a rack off at 65% of saturation, or at `rate`. Then the rack returns. It needs 12
    workers with 2 cores, and disks of 6,000 operations/s and 250 MiB/s. `shards`, `parcels` and
    `available_mb` (empty for no limit) change its size. Other options go to `traffic`."""
    start_cluster(machine, **START_OPTIONS)
    if machine.is_client and not machine.query_rows(
            "SELECT 1 FROM pg_class WHERE relname = 'parcels'"):
        load_parcels(machine, shards=shards, parcels=parcels)
        fill_shards(machine, events="180")
    # The limit counts from the memory in use, so the workers' caches are filled first.
    run_traffic(machine, **CLIENT_OPTIONS, duration="15")
    limit_memory(machine, available_mb=available_mb)
    machine.barrier.gather_values()
    load_options = {} if "rate" in options else SATURATION_OPTIONS
    report = run_traffic(machine, **(CLIENT_OPTIONS | FAULT_OPTIONS | load_options | options))
    start_cluster(machine, **START_OPTIONS)
    rebalance_cluster(machine)
    return report
