"""Runs a check on the source files that have not passed it with the same inputs.

The inputs are those of the check itself, the compile command, and the content of each file that the
compiler read. BUILD_DIRECTORY must hold an up-to-date build of all targets, since Ninja's
dependency log lists those files.
"""

import argparse
import concurrent.futures
import functools
import hashlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "kintsugi-tidy")
CACHE_RETENTION_S = 14 * 24 * 3600


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


@functools.cache
def read_compile_commands(build_directory: Path) -> dict[Path, str]:
    return {Path(entry["file"]): entry["command"] for entry in
            json.loads((build_directory / "compile_commands.json").read_text())}


def read_dependencies(build_directory: Path) -> dict[Path, list[Path]]:
    """Maps each source file to the files that its compilation read, itself included."""
    log = subprocess.check_output(["ninja", "-t", "deps"], cwd=build_directory, text=True)
    path_lists = ([build_directory / line.strip() for line in record.splitlines()[1:]]
                  for record in log.split("\n\n"))
    return {paths[0].resolve(): paths for paths in path_lists if paths}


def compute_cache_keys(build_directory: Path, sources: list[Path],
                       check_inputs: list[str]) -> list[str]:
    commands = read_compile_commands(build_directory)
    dependencies = read_dependencies(build_directory)
    if unbuilt_sources := [str(source) for source in sources if source not in dependencies]:
        sys.exit(f"build_directory={build_directory} has not compiled {', '.join(unbuilt_sources)}")
    return [hashlib.sha256("\n".join([
        *check_inputs, commands[source].replace(os.getcwd(), ""),
        *map(hash_file, dependencies[source]),
    ]).encode()).hexdigest() for source in sources]


def prune_cache() -> None:
    for marker in CACHE_DIRECTORY.iterdir():
        if marker.stat().st_mtime < time.time() - CACHE_RETENTION_S:
            marker.unlink()


def run_check(description: str, check_inputs: list[str],
              check_source: Callable[[Path, Path], bool]) -> int:
    """Returns the exit code. check_source(build_directory, source) tells if source passes."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("sources", type=lambda name: Path(name).resolve(), nargs="+")
    arguments = parser.parse_args()

    def check_unless_cached(source: Path, cache_key: str) -> bool:
        marker = CACHE_DIRECTORY / cache_key
        if marker.exists() or check_source(arguments.build_directory, source):
            marker.touch()
        return marker.exists()

    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    cache_keys = compute_cache_keys(arguments.build_directory, arguments.sources, check_inputs)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_unless_cached, arguments.sources, cache_keys))
    prune_cache()
    return 0 if all(results) else 1
