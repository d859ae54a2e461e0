#!/usr/bin/python3
"""Runs a benchmark on separate machines. Start it on every machine, with the same arguments but for
--host. The machines go through the steps in lockstep, and --client prints a line of JSON for each.
KINTSUGI_SECRET holds the cluster's secret and password: at least 16 letters and digits."""

import argparse
import inspect
import json
import os
import textwrap
import time
from collections.abc import Callable
from pathlib import Path

from data_set import fill_shards, load_parcels
from deployment import erase_cluster, rebalance_cluster, start_cluster, stop_cluster
from detection import compare_false_suspicion, compare_faults
from hardware import measure_hardware
from machine import Machine, Report
from main_job import run_main_job
from memory_limit import limit_memory
from noise import run_noise
from placements import check_placements
from reference import run_reference_scenario
from target import run_target_scenario
from traffic import run_traffic

STEPS: dict[str, Callable[..., Report | None]] = {
    "hardware": measure_hardware, "start": start_cluster, "load": load_parcels,
    "fill": fill_shards, "placements": check_placements, "traffic": run_traffic,
    "rebalance": rebalance_cluster, "stop": stop_cluster, "erase": erase_cluster,
    "limit-memory": limit_memory, "reference": run_reference_scenario,
    "faults": compare_faults, "false-suspicion": compare_false_suspicion,
    "target": run_target_scenario, "noise": run_noise, "main-job": run_main_job,
}


def parse_step(text: str) -> tuple[str, dict[str, str]]:
    name, *options = text.split(",")
    if name not in STEPS:
        raise argparse.ArgumentTypeError(f"step {name} is not one of {', '.join(STEPS)}")
    return name, dict(option.split("=", 1) for option in options)


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="steps:\n" + "\n".join(
            f"  {name}\n{textwrap.indent(inspect.getdoc(step) or '', '    ')}"
            for name, step in STEPS.items()))
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--client", dest="client_hosts", required=True, metavar="HOST,...",
                        type=lambda text: text.split(","),
                        help="the machines that generate the load; the first prints the reports")
    for role in ["coordinator", "worker"]:
        parser.add_argument(f"--{role}s", dest=f"{role}_hosts", required=True, metavar="HOST,...",
                            type=lambda text: text.split(","))
    parser.add_argument("--port", type=int, default=7400, help="the first of 500 ports")
    parser.add_argument("--binary", type=resolve_path, default=Path("build/kintsugi"))
    parser.add_argument("--directory", type=resolve_path, required=True,
                        help="for the data and logs of this machine's nodes")
    parser.add_argument("--output-directory", type=Path, default=Path("build/machines"),
                        help="for the reports of the load generator")
    parser.add_argument("steps", nargs="+", type=parse_step, metavar="STEP[,KEY=VALUE...]")
    return parser.parse_args()


def main() -> None:
    arguments = vars(parse_arguments())
    steps = arguments.pop("steps")
    if "KINTSUGI_SECRET" not in os.environ:
        raise SystemExit("KINTSUGI_SECRET is not set")
    machine = Machine(secret=os.environ["KINTSUGI_SECRET"], **arguments)
    for directory in [machine.directory, machine.output_directory]:
        directory.mkdir(parents=True, exist_ok=True)
    for name, options in steps:
        start_time = time.monotonic()
        report = STEPS[name](machine, **options) or {}
        machine.barrier.gather_values()
        if machine.is_client:
            print(json.dumps({"step": name, "options": options,
                              "step_seconds": round(time.monotonic() - start_time, 1), **report}),
                  flush=True)


if __name__ == "__main__":
    main()
