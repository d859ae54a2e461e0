#!/usr/bin/python3
"""Runs the steps of run.py on one machine. Each simulated machine is a network namespace, and all
are inside new network, mount and PID namespaces, so no process or packet filter outlives the
script. It needs root, iproute2 and nftables. With several binaries, they take turns."""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

from packet_delay import run_ip_commands

SETUP_STEPS = [
    "start,racks={racks},workers_per_machine={workers_per_machine},sql_thread_count=2,"
    "background_thread_count=2,cache_size_bytes=67108864",
    "load,shards={shards},parcels={parcels}"]
DEFAULT_STEP = "noise,rate=3000,duration=60,cut=rack-1"
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
# Each worker would take its namespace for a machine, and its event loop real-time priority.
UNPRIVILEGED_COMMAND = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", dest="binaries", action="append", type=Path, metavar="BINARY",
                        help="repeatable; the default is build/kintsugi")
    for name, default in {"rounds": 1, "machines": 20, "workers-per-machine": 5, "racks": 10,
                          "coordinators": 3, "shards": 1000, "parcels": 20000}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.add_argument("--output-directory", type=Path, default=Path("build/stand-in"),
                        help="for the reports and the nodes' logs")
    parser.add_argument("--turn", type=int, help=argparse.SUPPRESS)
    parser.add_argument("steps", nargs="*", default=[DEFAULT_STEP], metavar="STEP[,KEY=VALUE...]",
                        help=f"they follow start and load; default: {DEFAULT_STEP}")
    arguments = parser.parse_args()
    arguments.binaries = arguments.binaries or [Path("build/kintsugi")]
    return arguments


def create_network(hosts: list[str]) -> None:
    """Creates a namespace for each address of `hosts`, named after it, and a bridge for all."""
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
    run_ip_commands(["link add switch type bridge", "link set switch up"])
    mac_addresses = {host: f"02:00:00:00:00:{index:02x}" for index, host in enumerate(hosts)}
    # All namespaces share the kernel's limit of 1,024 dynamic ARP entries.
    neighbor_commands = [f"neighbor add {host} lladdr {mac_address} dev eth0"
                         for host, mac_address in mac_addresses.items()]
    for index, host in enumerate(hosts):
        run_ip_commands([f"netns add {host}",
                         f"link add port{index} type veth peer name eth0 netns {host}",
                         f"link set port{index} master switch up"])
        run_ip_commands(["link set lo up", f"address add {host}/24 dev eth0",
                         f"link set eth0 address {mac_addresses[host]} up", *neighbor_commands],
                        "-netns", host)


def run_turn(arguments: argparse.Namespace, directory: Path) -> int:
    """Returns the exit code of the first machine that fails, or 0."""
    first_worker_index = 1 + arguments.coordinators
    hosts = [f"10.81.0.{index + 1}" for index in range(first_worker_index + arguments.machines)]
    create_network(hosts)
    binary = arguments.binaries[arguments.turn % len(arguments.binaries)]
    output_directory = arguments.output_directory / f"turn-{arguments.turn + 1}"
    print(json.dumps({"binary": str(binary), "output_directory": str(output_directory)}),
          flush=True)
    command = [*UNPRIVILEGED_COMMAND, sys.executable, str(Path(__file__).with_name("run.py")),
               f"--client={hosts[0]}", f"--coordinators={','.join(hosts[1:first_worker_index])}",
               f"--workers={','.join(hosts[first_worker_index:])}", f"--binary={binary}",
               f"--output-directory={output_directory}",
               *(step.format(**vars(arguments)) for step in SETUP_STEPS), *arguments.steps]
    os.environ["KINTSUGI_SECRET"] = secrets.token_hex(16)
    pids = {os.spawnvp(os.P_NOWAIT, "ip", ["ip", "netns", "exec", host, *command, f"--host={host}",
                                           f"--directory={directory / host}"]) for host in hosts}
    exit_code = 0
    while pids and exit_code == 0:
        pid, status = os.wait()  # As process 1, this also reaps the nodes.
        if pid in pids:
            pids.remove(pid)
            exit_code = os.waitstatus_to_exitcode(status)
    for log_file in directory.glob("*/*/log"):
        (output_directory / f"{log_file.parent.name}.log").write_bytes(log_file.read_bytes())
    return exit_code


def main() -> None:
    arguments = parse_arguments()
    if arguments.turn is not None:
        sys.exit(run_turn(arguments, Path(os.environ["KINTSUGI_STAND_IN_DIRECTORY"])))
    exit_codes = []
    for turn in range(arguments.rounds * len(arguments.binaries)):
        with tempfile.TemporaryDirectory(prefix="kintsugi-stand-in-") as directory:
            exit_codes.append(subprocess.call(
                [*UNSHARE_COMMAND, sys.executable, *sys.argv, f"--turn={turn}"],
                env={**os.environ, "KINTSUGI_STAND_IN_DIRECTORY": directory}))
    sys.exit(any(exit_codes))


if __name__ == "__main__":
    main()
