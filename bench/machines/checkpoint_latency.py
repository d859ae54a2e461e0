#!/usr/bin/python3
"""Runs the parcel mix at a fixed rate on a local cluster, and divides each second's p99 latency by
the median of the nearest seconds without checkpoints. The ratios of those seconds are the control:
they show the machine's own noise. Also reports the workers' largest memory and files in each sixth
of the run. If --directory exists, it only summarizes the run that is stored there."""

import argparse
import bisect
import contextlib
import json
import re
import statistics
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from cold_shard import run_command
from machine import Report
from usage import Counters, read_machine_counters

PERIOD_COUNT = 6
TOLERATED_FACTOR = 1.1
BASELINE_SECONDS_PER_SIDE = 20
SECOND_LINE = re.compile(r" *\d+ +\d+ +[\d.]+ +([\d.]+) ")
FILE_PATTERNS = {"log_mb": "log/*.log", "redo_mb": "shards/*.redo", "temporary_mb": "shards/*.tmp",
                 "data_mb": "shards/*.db"}


def read_worker_sizes(worker: Any) -> Counters:
    status = Path(f"/proc/{worker['pid']}/status").read_text()
    sizes = {"memory_mb": int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) * 1024 / 1e6}
    for name, pattern in FILE_PATTERNS.items():
        sizes[name] = 0
        for path in Path(worker["data_directory"]).glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                sizes[name] += path.stat().st_size / 1e6
    return sizes


def read_step_count(worker: Any) -> int:
    with urllib.request.urlopen(worker["metrics_url"] + "/metrics") as response:
        return int(re.findall(rb"\nkintsugi_checkpoint_steps_total (\d+)", response.read())[0])


def find_maxima(samples: list[Counters]) -> Counters:
    return {name: round(max(sample[name] for sample in samples), 2) for name in samples[0]}


def run_traffic(arguments: argparse.Namespace) -> None:
    """Stores each second's p99_ms, checkpoint step_count, stolen_cores and largest sizes."""
    nodes = json.loads((arguments.directory / "cluster.json").read_text())["nodes"]
    workers = [node for node in nodes if node["role"] == "worker"]
    step_count = sum(map(read_step_count, workers))
    stolen_seconds = read_machine_counters()["stolen_cores"]
    with subprocess.Popen(
            [arguments.binary, "bench", "--dir", arguments.directory, f"--rate={arguments.rate}",
             f"--duration={arguments.seconds}", "--warmup=20", "--no-verify-placements"],
            stdout=subprocess.PIPE, text=True) as process, \
            (arguments.directory / "seconds.jsonl").open("w", buffering=1) as output:
        assert process.stdout is not None
        for match in filter(None, map(SECOND_LINE.match, process.stdout)):
            previous_count, step_count = step_count, sum(map(read_step_count, workers))
            previous_stolen_seconds = stolen_seconds
            stolen_seconds = read_machine_counters()["stolen_cores"]
            second = {"p99_ms": float(match[1]), "step_count": step_count - previous_count,
                      "stolen_cores": stolen_seconds - previous_stolen_seconds,
                      **find_maxima(list(map(read_worker_sizes, workers)))}
            print(json.dumps(second), file=output)
    if process.returncode != 0:
        raise RuntimeError(f"kintsugi bench exited with {process.returncode}")


def summarize_ratios(ratios: list[float]) -> Report:
    if len(ratios) < 2:
        return {"second_count": len(ratios)}
    quantiles = statistics.quantiles(ratios, n=100, method="inclusive")
    return {"second_count": len(ratios),
            **{f"percentile_{rank}": round(quantiles[rank - 1], 2) for rank in [50, 90, 99]},
            "maximum": round(max(ratios), 2),
            "share_over_limit": round(statistics.fmean(
                ratio > TOLERATED_FACTOR for ratio in ratios), 3)}


def summarize_seconds(seconds: list[Counters]) -> Report:
    control_indexes = [index for index, second in enumerate(seconds) if not second["step_count"]]
    if len(control_indexes) < 2:
        raise SystemExit("checkpoints ran in every second, so there is no control: lower --rate")
    ratios: dict[bool, list[float]] = {False: [], True: []}
    for index, second in enumerate(seconds):
        earlier = control_indexes[:bisect.bisect_left(control_indexes, index)]
        later = control_indexes[bisect.bisect_right(control_indexes, index):]
        neighbors = earlier[-BASELINE_SECONDS_PER_SIDE:] + later[:BASELINE_SECONDS_PER_SIDE]
        baseline_ms = statistics.median(seconds[neighbor]["p99_ms"] for neighbor in neighbors)
        ratios[second["step_count"] != 0].append(second["p99_ms"] / baseline_ms)
    bounds = [len(seconds) * index // PERIOD_COUNT for index in range(PERIOD_COUNT + 1)]
    return {"without_checkpoints": summarize_ratios(ratios[False]),
            "with_checkpoints": summarize_ratios(ratios[True]),
            "period_maxima": [find_maxima(seconds[start:end])
                              for start, end in zip(bounds, bounds[1:])]}


def run_cluster(arguments: argparse.Namespace) -> None:
    directory_option = ["--dir", arguments.directory]
    try:
        run_command(arguments.binary, "cluster", "start", *directory_option,
                    f"--workers={arguments.workers}")
        run_command(arguments.binary, "bench", *directory_option, "--load", "--duration=0",
                    f"--parcels={arguments.parcels}", f"--shards={arguments.shards}")
        run_traffic(arguments)
    finally:
        run_command(arguments.binary, "cluster", "stop", *directory_option)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    for name, default in [("seconds", 1800), ("rate", 15_000), ("parcels", 200_000),
                          ("shards", 12), ("workers", 3)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("binary", type=Path)
    arguments = parser.parse_args()
    if not arguments.directory.exists():
        run_cluster(arguments)
    lines = (arguments.directory / "seconds.jsonl").read_text().splitlines()
    print(json.dumps(summarize_seconds(list(map(json.loads, lines)))))


if __name__ == "__main__":
    main()
