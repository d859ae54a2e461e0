#!/usr/bin/python3
"""Measures several systems in turn, each freshly loaded, and prints every run's figures.

Example: compare.py --system kintsugi=build/kintsugi --system postgres=postgres peak kill-rack
"""

import argparse
import json
import os
import shutil
import sys
import traceback
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bulk_load import measure_load
from scenarios import find_scenarios
from system_run import Run
from systems import REPOSITORY, start_system

SCENARIOS = find_scenarios()


def parse_arguments() -> argparse.Namespace:
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS,
                        help="run in this order; a rack fault must be the last")
    parser.add_argument("--system", action="append", required=True, metavar="LABEL=SYSTEM",
                        help='"postgres", "replicated-postgres", a Kintsugi binary with '
                        '",KEY=VALUE" settings, or the '
                        "URLs of a running server, whose parcel tables are dropped")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--parcels", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--rate", type=int,
                        help="operations/s of open-loop scenarios; default: 65%% of saturation")
    parser.add_argument("--server-cores", default=",".join(cores[:(len(cores) + 1) // 2]),
                        help="default: the first half of this process's CPU affinity")
    parser.add_argument("--client-cores", default=",".join(cores[len(cores) // 2:]),
                        help="default: the second half")
    parser.add_argument("--load-generator", type=Path, default=REPOSITORY / "build/kintsugi",
                        help="the binary whose `bench` command drives every system")
    parser.add_argument("--port", type=int, default=5540)
    parser.add_argument("--output-directory", type=Path, default=Path("build/compare"),
                        help="receives figures.json, and each run's reports and server logs")
    return parser.parse_args()


def format_figure(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def measure_system(arguments: argparse.Namespace, specification: str,
                   run_name: str) -> Iterator[tuple[str, float]]:
    """Starts and loads a system, yields the figures of each scenario, and destroys the system."""
    system = start_system(specification, arguments.port, arguments.server_cores)
    run = Run(system, arguments.shards, arguments.parcels, arguments.seconds, arguments.rate,
              arguments.client_cores, arguments.load_generator.resolve(),
              arguments.output_directory.resolve() / run_name)
    try:
        for measure in [measure_load] + [SCENARIOS[name] for name in arguments.scenarios]:
            yield from measure(run).items()
    finally:
        log_directory = arguments.output_directory / f"{run_name}-logs"
        log_directory.mkdir(exist_ok=True)
        for log_file in system.list_log_files():
            shutil.copy(log_file, log_directory)
        system.destroy()


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    systems = dict(system.split("=", 1) for system in arguments.system)
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    failed_runs = []
    for round_number in range(1, arguments.rounds + 1):
        for label, specification in systems.items():
            run_name = f"{label}-{round_number}"
            try:
                for name, value in measure_system(arguments, specification, run_name):
                    results[name][label].append(value)
                    print(f"{run_name}, {name}: {format_figure(value)}", flush=True)
            except RuntimeError:
                traceback.print_exc()
                failed_runs.append(run_name)

    (arguments.output_directory / "figures.json").write_text(json.dumps(results, indent=2))
    print("\n| figure | " + " | ".join(systems) + " |\n|---|" + "---|" * len(systems))
    for name, values in results.items():
        cells = [" / ".join(map(format_figure, values[label])) or "-" for label in systems]
        print(f"| {name} | " + " | ".join(cells) + " |")
    if failed_runs:
        sys.exit(f"These runs failed, so their figures are incomplete: {', '.join(failed_runs)}. "
                 f"The server logs are in {arguments.output_directory}.")


if __name__ == "__main__":
    main()
