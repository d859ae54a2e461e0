"""Runs `kintsugi bench` on every --client machine. Each generator reads, writes and checks its own
partition of the parcels through all coordinators, and their samples are merged into one report."""

import base64
import subprocess
from collections.abc import Iterator
from pathlib import Path

from machine import Machine

READY_LINE = "Waiting for a line"
NOT_RESTORED_ERROR = "not restored within --restore-timeout"
FIRST_PARTITION_OPTIONS = {"reference_writes", "schema_change_interval", "fault_command", "json"}


def get_recording_file(machine: Machine, report_file: Path, host: str) -> Path:
    return machine.directory / f"{report_file.stem}-{host}.recording"


def build_partition_options(machine: Machine, options: dict[str, str],
                            report_file: Path) -> dict[str, str]:
    if len(machine.client_hosts) == 1:
        return options
    if not machine.is_client:
        options = {key: options[key] for key in options.keys() - FIRST_PARTITION_OPTIONS}
        options["no_verify_placements"] = "true"
    return {**options, "partitions": str(len(machine.client_hosts)),
            "partition": str(machine.client_hosts.index(machine.host)),
            "recording": str(get_recording_file(machine, report_file, machine.host))}


def check_exit_code(exit_code: int, options: dict[str, str], log_file: Path) -> None:
    # The report shows that a `restore_timeout` has expired. A failed check has another message.
    has_timed_out = "restore_timeout" in options and NOT_RESTORED_ERROR in log_file.read_text()
    if exit_code != 0 and not has_timed_out:
        raise RuntimeError(f"kintsugi exited with {exit_code}: see {log_file}")


def run_local_generator(machine: Machine, options: dict[str, str], log_file: Path,
                        prefixes: list[str]) -> Iterator[str]:
    remaining = list(prefixes)
    is_running = False  # The measurement of saturation is over.
    with log_file.open("w", buffering=1) as log, subprocess.Popen(
            machine.build_bench_command(options), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdin is not None and process.stdout is not None
        for line in process.stdout:
            log.write(line)
            if line.startswith(READY_LINE):
                machine.barrier.gather_values()
                print(file=process.stdin, flush=True)
                if not machine.is_client:
                    while remaining:
                        yield remaining.pop(0)
                    process.stdin.close()
            is_running |= line.startswith("Running")
            if is_running and remaining and line.startswith(remaining[0]):
                yield remaining.pop(0)
    check_exit_code(process.returncode, options, log_file)


def merge_recordings(machine: Machine, options: dict[str, str], report_file: Path) -> None:
    text = None
    if machine.host in machine.client_hosts:
        own_file = get_recording_file(machine, report_file, machine.host)
        text = base64.b64encode(own_file.read_bytes()).decode()
        own_file.unlink()
    texts = machine.barrier.gather_values(text, should_broadcast=False)
    if not machine.is_client:
        return
    if failed_hosts := set(machine.client_hosts) - texts.keys():
        raise RuntimeError(f"kintsugi bench failed on {sorted(failed_hosts)}")
    files = {host: get_recording_file(machine, report_file, host) for host in machine.client_hosts}
    for host, file in files.items():
        file.write_bytes(base64.b64decode(texts[host]))
    log_file = report_file.with_suffix(".txt")
    with log_file.open("w") as log:
        exit_code = subprocess.call(
            [machine.binary, "bench-merge", f"--json={report_file}", *files.values()],
            stdout=log, stderr=log)
    check_exit_code(exit_code, options, log_file)
    for file in files.values():
        file.unlink()


def run_generators(machine: Machine, options: dict[str, str], report_file: Path,
                   prefixes: list[str]) -> Iterator[str]:
    """On the first --client, yields each of `prefixes` when its generator prints a line that starts
    with it. Other machines yield them at once, so the caller passes the barrier after each."""
    is_partitioned = len(machine.client_hosts) > 1
    if machine.host in machine.client_hosts:
        options = build_partition_options(machine, {**options, "json": str(report_file)},
                                          report_file)
        yield from run_local_generator(machine, options, report_file.with_suffix(".log"), prefixes)
    else:
        if is_partitioned:
            machine.barrier.gather_values()
        yield from prefixes
    if is_partitioned:
        merge_recordings(machine, options, report_file)
