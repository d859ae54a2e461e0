#!/usr/bin/python3
"""Measures several systems in turn, each freshly loaded, and prints every run's figures.

Example: compare.py --system kintsugi=build/kintsugi --system postgres=postgres peak kill-rack
"""

import argparse
import os
from collections import defaultdict
from pathlib import Path

from scenarios import SCENARIOS, Run, measure_load
from systems import start_system


def parse_arguments() -> argparse.Namespace:
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS,
                        help="run in this order; a rack fault must be the last")
    parser.add_argument("--system", action="append", required=True, metavar="LABEL=SYSTEM",
                        help='"postgres", a Kintsugi binary with ",KEY=VALUE" settings, or the '
                        "URLs of a running server, whose parcel tables are dropped")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--parcels", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--server-cores", default=f"0-{core_count // 2 - 1}")
    parser.add_argument("--client-cores", default=f"{core_count // 2}-{core_count - 1}")
    parser.add_argument("--port", type=int, default=5540)
    parser.add_argument("--output-directory", type=Path, default=Path("build/compare"),
                        help="receives the load generator's JSON reports")
    return parser.parse_args()


def format_figure(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    systems = dict(system.split("=", 1) for system in arguments.system)
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for round_number in range(1, arguments.rounds + 1):
        for label, specification in systems.items():
            system = start_system(specification, arguments.port, arguments.server_cores)
            run = Run(system, arguments.shards, arguments.parcels, arguments.seconds,
                      arguments.client_cores,
                      arguments.output_directory.resolve() / f"{label}-{round_number}")
            try:
                for measure in [measure_load] + [SCENARIOS[name] for name in arguments.scenarios]:
                    for name, value in measure(run).items():
                        results[name][label].append(value)
                        print(f"round {round_number}, {label}, {name}: {format_figure(value)}",
                              flush=True)
            finally:
                system.destroy()

    print("\n| figure | " + " | ".join(systems) + " |\n|---|" + "---|" * len(systems))
    for name, values in results.items():
        cells = [" / ".join(map(format_figure, values[label])) or "-" for label in systems]
        print(f"| {name} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
