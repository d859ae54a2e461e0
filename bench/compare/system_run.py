"""The clients with which a scenario drives one system."""

import json
import re
import statistics
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from systems import REPOSITORY, System, run_command

WORKLOAD = REPOSITORY / "workloads" / "parcel"


@dataclass
class Run:
    """One system in one round."""

    system: System
    shard_count: int
    parcel_count: int
    seconds: int
    rate: int | None
    client_cores: str
    load_generator: Path
    report_prefix: Path

    def run_bench(self, name: str, *arguments: object) -> Any:
        """Runs `kintsugi bench` and returns its report. `arguments` may include --duration."""
        has_duration = any(str(argument).startswith("--duration") for argument in arguments)
        report_file = Path(f"{self.report_prefix}-{name}.json")
        run_command(self.load_generator, "bench", *self.system.bench_arguments,
                    "--json", report_file, *([] if has_duration else ["--duration", self.seconds]),
                    *arguments, cores=self.client_cores)
        return json.loads(report_file.read_text())

    def run_open_loop(self, name: str, *arguments: object) -> Any:
        """Calls run_bench() at `rate` operations/s, or at 65% of saturation if that is None."""
        load = f"--rate={self.rate}" if self.rate else "--saturation-fraction=0.65"
        return self.run_bench(name, load, *arguments)

    def run_pgbench(self, script: Path, *arguments: object, url_index: int = 0) -> float:
        """Returns transactions per second."""
        output = run_command(
            "pgbench", "--no-vacuum", f"--define=parcel_count={self.parcel_count}",
            f"--file={script}", f"--time={max(self.seconds // 5, 2)}", "--protocol=prepared",
            "--max-tries=10", *arguments, self.system.urls[url_index % len(self.system.urls)],
            cores=self.client_cores)
        return float(re.findall(r"tps = ([0-9.]+)", output)[0])

    def run_pgbench_processes(self, process_count: int, script: Path, *arguments: object) -> float:
        """Returns the total rate of concurrent run_pgbench() calls, spread over the URLs."""
        with ThreadPoolExecutor(process_count) as executor:
            futures = [executor.submit(self.run_pgbench, script, *arguments, url_index=index)
                       for index in range(process_count)]
        return sum(future.result() for future in futures)

    def time_psql(self, sql: str) -> float:
        """Returns the seconds that `sql` takes, without the start of psql and its login."""
        output = run_command("psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--output=/dev/null",
                             "--command=\\timing on", "--command", sql, self.system.urls[0],
                             cores=self.client_cores)
        return float(re.findall(r"Time: ([0-9.]+) ms", output)[0]) / 1000

    def time_query(self, sql: str) -> float:
        """Returns the median of five time_psql() calls, each in a new session."""
        return statistics.median(self.time_psql(sql) for _ in range(5))


Figures = dict[str, float]
Scenarios = dict[str, Callable[[Run], Figures]]
