"""The checker's commands. Run `python3 -m blackbox --help` in tests/."""

import argparse
import gc
import json
import sys
import time
from pathlib import Path

from . import checks, monitor, recorder, schema
from .client import Client
from .history import ACKNOWLEDGED, HistoryWriter, Operation, read_history
from .report import build_report

# Longer than any operation of a client, retries of the coordinator included.
LIVE_CHECK_DELAY = 100


def load_settings(arguments):
    return json.loads((arguments.directory / "settings.json").read_text())


def run_setup(arguments):
    """Creates the tables. The URLs are those of coordinator-1, coordinator-2 and so on."""
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with Client(arguments.urls[0], 60) as client:
        schema.create_tables(client, len(arguments.urls), arguments.shards, arguments.static_rows)
    settings = {"urls": arguments.urls, "static_row_count": arguments.static_rows}
    settings_file = arguments.directory / "settings.json"
    settings_file.touch(mode=0o600)
    settings_file.write_text(json.dumps(settings))
    return True


def run_record(arguments):
    """Runs the clients until the duration ends, or DIRECTORY has a file named stop."""
    return recorder.record_history(arguments.directory, load_settings(arguments)["urls"],
                                   arguments.duration, arguments.rate, arguments.processes)


def run_wait(arguments):
    """Waits until all nodes are up and every shard has two active placements."""
    is_healthy = monitor.wait_for_health(load_settings(arguments)["urls"], arguments.timeout)
    if not is_healthy:
        print(f"redundancy was not restored within {arguments.timeout} s", file=sys.stderr)
    return is_healthy


def run_repair(arguments):
    """Rebuilds placements while no other fault is injected, to check the cutover bound."""
    if not run_wait(arguments):
        return False
    repair_count, errors = monitor.record_repair_window(
        load_settings(arguments)["urls"], arguments.duration, HistoryWriter(arguments.directory))
    print(f"rebuilt {repair_count} placements", *errors, sep="\n")
    return repair_count > 0


def run_paused(arguments):
    """Records that workers have been paused or cut off until now."""
    HistoryWriter(arguments.directory).write(
        Operation("pause", 0, arguments.start, time.monotonic(), ACKNOWLEDGED, "", arguments.names))
    return True


def run_fault(arguments):
    """Records that the nodes, or their links, had one of several overlapping faults."""
    HistoryWriter(arguments.directory).write(
        Operation("fault", 0, arguments.start, arguments.end, ACKNOWLEDGED, "", arguments.names))
    return True


def run_check(arguments):
    """Checks the record after all faults are healed, and prints a report."""
    if not run_wait(arguments):
        return False
    gc.disable()
    settings = load_settings(arguments)
    time_limit = time.monotonic() - LIVE_CHECK_DELAY if arguments.live else None
    states = [monitor.read_state(url) for url in settings["urls"][:1 if arguments.live else None]]
    report = build_report(list(read_history(arguments.directory)), states[0],
                          settings["static_row_count"], checks.check_states_match(states),
                          time_limit, arguments.overlapping_faults)
    print(json.dumps(report, indent=1))
    return not report["violations"]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m blackbox")
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function):
        command = subparsers.add_parser(name, help=function.__doc__)
        command.add_argument("directory", type=Path, help="holds the record")
        command.set_defaults(function=function)
        return command

    setup = add_command("setup", run_setup)
    setup.add_argument("urls", nargs="+")
    setup.add_argument("--shards", type=int, default=24)
    setup.add_argument("--static-rows", type=int, default=5000, help="rows of 4 KiB")
    record = add_command("record", run_record)
    record.add_argument("--duration", type=float, default=3600, help="seconds")
    record.add_argument("--rate", type=float, default=1000, help="operations per second")
    record.add_argument("--processes", type=int, default=4)
    wait = add_command("wait", run_wait)
    repair = add_command("repair", run_repair)
    repair.add_argument("--duration", type=float, default=10, help="seconds")
    paused = add_command("paused", run_paused)
    paused.add_argument("start", type=float, help="on this machine's monotonic clock")
    paused.add_argument("names", nargs="+")
    fault = add_command("fault", run_fault)
    fault.add_argument("start", type=float, help="on this machine's monotonic clock")
    fault.add_argument("end", type=float)
    fault.add_argument("names", nargs="+")
    check = add_command("check", run_check)
    check.add_argument("--live", action="store_true",
                       help=f"clients still run: skip the keys of the last {LIVE_CHECK_DELAY} s")
    check.add_argument("--overlapping-faults", action="store_true",
                       help="skip the 2 s, 10 s and 30 s bounds, which hold for one fault")
    for command in (wait, repair, check):
        command.add_argument("--timeout", type=float, default=120, help="seconds for recovery")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.function(parsed_arguments) else 1)
