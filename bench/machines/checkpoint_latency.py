#!/usr/bin/python3
"""Runs the parcel mix at a fixed rate on a local cluster, and compares each second's p99 latency
with and without checkpoints. The seconds without them are the control: they show the machine's own
noise. Also reports the workers' largest memory and files in each sixth of the run."""

import argparse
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


def run_traffic(arguments: argparse.Namespace) -> list[Counters]:
    """Returns each second's p99_ms, checkpoint step_count, stolen_cores and largest sizes."""
    nodes = json.loads((arguments.directory / "cluster.json").read_text())["nodes"]
    workers = [node for node in nodes if node["role"] == "worker"]
    seconds = []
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
            seconds.append({"p99_ms": float(match[1]), "step_count": step_count - previous_count,
                            "stolen_cores": stolen_seconds - previous_stolen_seconds,
                            **find_maxima(list(map(read_worker_sizes, workers)))})
            print(json.dumps(seconds[-1]), file=output)
    if process.returncode != 0:
        raise RuntimeError(f"kintsugi bench exited with {process.returncode}")
    return seconds


def summarize_latencies(latencies_ms: list[float], limit_ms: float) -> Report:
    if len(latencies_ms) < 2:
        return {"second_count": len(latencies_ms)}
    quantiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    return {"second_count": len(latencies_ms),
            **{f"percentile_{rank}_ms": round(quantiles[rank - 1], 2) for rank in [50, 90, 99]},
            "worst_ms": max(latencies_ms),
            "share_over_limit": round(statistics.fmean(
                latency_ms > limit_ms for latency_ms in latencies_ms), 3)}


def summarize_seconds(seconds: list[Counters]) -> Report:
    control_ms = [second["p99_ms"] for second in seconds if not second["step_count"]]
    checkpoint_ms = [second["p99_ms"] for second in seconds if second["step_count"]]
    limit_ms = TOLERATED_FACTOR * statistics.median(control_ms or checkpoint_ms)
    bounds = [len(seconds) * index // PERIOD_COUNT for index in range(PERIOD_COUNT + 1)]
    return {"limit_ms": round(limit_ms, 2),
            "without_checkpoints": summarize_latencies(control_ms, limit_ms),
            "with_checkpoints": summarize_latencies(checkpoint_ms, limit_ms),
            "period_maxima": [find_maxima(seconds[start:end])
                              for start, end in zip(bounds, bounds[1:])]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for a new cluster")
    for name, default in [("seconds", 1800), ("rate", 15_000), ("parcels", 200_000),
                          ("shards", 12), ("workers", 3)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("binary", type=Path)
    arguments = parser.parse_args()
    directory_option = ["--dir", arguments.directory]
    try:
        run_command(arguments.binary, "cluster", "start", *directory_option,
                    f"--workers={arguments.workers}")
        run_command(arguments.binary, "bench", *directory_option, "--load", "--duration=0",
                    f"--parcels={arguments.parcels}", f"--shards={arguments.shards}")
        print(json.dumps(summarize_seconds(run_traffic(arguments))))
    finally:
        run_command(arguments.binary, "cluster", "stop", *directory_option)


if __name__ == "__main__":
    main()
