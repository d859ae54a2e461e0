#!/usr/bin/python3
"""Plots latency and repair progress from a `kintsugi bench --json` report. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_file", type=Path)
    parser.add_argument("image_file", type=Path)
    arguments = parser.parse_args()
    report = json.loads(arguments.report_file.read_text())
    seconds = report["seconds"]
    start_times = [second["second"] - report["fault_time_seconds"] for second in seconds]

    figure, (latency, repair) = pyplot.subplots(2, sharex=True, figsize=(8, 5),
                                                height_ratios=[2, 1], layout="constrained")
    for key, label in [("max_ms", "slowest"), ("p99_ms", "p99"), ("p50_ms", "median")]:
        latency.plot([time + 0.5 for time in start_times],
                     [second["all"][key] for second in seconds], marker=".", label=label)
    latency.set(yscale="log", ylabel="latency in each second, ms",
                title=f"A rack is lost at {report['offered_rate']:,.0f} operations/s")
    latency.legend()
    repair.bar(start_times, [second["degraded_shard_count"] for second in seconds], width=1,
               align="edge")
    repair.set(ylabel="shards with one copy", xlabel="seconds since the loss")
    for axes in (latency, repair):
        axes.axvline(0, color="black", linestyle=":")
    figure.savefig(arguments.image_file, dpi=100)


if __name__ == "__main__":
    main()
