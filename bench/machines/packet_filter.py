"""Cuts this machine's nodes off without a reset, as the loss of a switch does. It needs root and
nftables."""

import subprocess

from machine import METRICS_PORT_OFFSET, SQL_PORT_OFFSET, Machine

TABLE = "table inet kintsugi_bench"


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


def format_node_ports(machine: Machine) -> str:
    return f"{machine.port + SQL_PORT_OFFSET}-{machine.port + METRICS_PORT_OFFSET}"


def drop_node_packets(machine: Machine, percent: int = 100,
                      hooks: tuple[str, ...] = ("input", "output")) -> None:
    ports = format_node_ports(machine)
    selection = f"numgen random mod 100 < {percent} " if percent < 100 else ""
    rules = "".join(f"meta l4proto {{ tcp, udp }} th {field} {ports} {selection}drop; "
                    for field in ["sport", "dport"])
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rules}}}\n"
                     for hook in hooks)
    run_nft(f"{TABLE} {{\n{chains}}}\n")


def accept_node_packets() -> None:
    run_nft(f"add {TABLE}\ndelete {TABLE}\n")
