"""The target size: 400 workers in 20 racks, 64,000 small shards and 120,000 operations/s."""

import json

from data_set import load_parcels
from deployment import VOTER_COUNT, rebalance_cluster, start_cluster
from machine import Machine, Report
from traffic import run_traffic

RACK_COUNT = 20
SHARDS_PER_WORKER = 160
PARCELS_PER_WORKER = 750
CACHE_SIZE_BYTES = 512 << 20
CLIENT_OPTIONS = {"connections": "1024", "threads": "1", "no_verify_placements": "true"}
SATURATION_OPTIONS = {"warmup": "4", "duration": "8", "schema_change_interval": "0"}
FAULT_OPTIONS = {"warmup": "4", "fault_at": "15", "duration": "20", "cut": "rack-1+primary",
                 "server_timeout_ms": "300", "restore_timeout": "90", "schema_change_interval": "0"}


def run_target_scenario(machine: Machine, workers: str = "400", rate: str = "120000",
                        repeats: str = "3", **options: str) -> Report | None:
    """Divides `workers` among the machines of --workers in 20 racks, and loads 160 shards for each
    unless they exist. `repeats` times, cuts a rack and the primary off at `rate`, brings them back,
    and measures saturation. Then measures saturation through 3, 6, 12, ... coordinators. Prints a
    line for each measurement. Options go to `traffic`."""
    start_options = {"racks": str(RACK_COUNT), "cache_size_bytes": str(CACHE_SIZE_BYTES),
                     "workers_per_machine": str(int(workers) // len(machine.worker_hosts))}

    def measure_traffic(traffic_options: dict[str, str]) -> None:
        traffic_options = CLIENT_OPTIONS | traffic_options | options
        if report := run_traffic(machine, **traffic_options):
            print(json.dumps({"step": "traffic", "options": traffic_options, **report}), flush=True)

    start_cluster(machine, **start_options)
    if machine.is_client and not machine.query_rows(
            "SELECT 1 FROM pg_class WHERE relname = 'parcels'"):
        load_parcels(machine, shards=str(SHARDS_PER_WORKER * int(workers)),
                     parcels=str(PARCELS_PER_WORKER * int(workers)))
    for _ in range(int(repeats)):
        measure_traffic({**FAULT_OPTIONS, "rate": rate})
        start_cluster(machine, **start_options)
        rebalance_cluster(machine)
        measure_traffic(SATURATION_OPTIONS)
    coordinator_count = VOTER_COUNT
    while coordinator_count < len(machine.urls):
        connection_count = int(CLIENT_OPTIONS["connections"]) * coordinator_count
        measure_traffic({**SATURATION_OPTIONS, "coordinators": str(coordinator_count),
                         "connections": str(connection_count // len(machine.urls))})
        coordinator_count *= 2
    return None
