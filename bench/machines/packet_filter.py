"""Drops the packets of this machine's nodes without a reset, as the loss of a switch does. It needs
root and nftables."""

import itertools
import subprocess

from machine import COORDINATOR_PORT_OFFSET, METRICS_PORT_OFFSET, SQL_PORT_OFFSET, Machine

TABLE_NUMBERS = itertools.count()


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


def format_node_ports(machine: Machine, first_offset: int = SQL_PORT_OFFSET) -> str:
    return f"{machine.port + first_offset}-{machine.port + METRICS_PORT_OFFSET}"


class PacketFilter:
    """One nftables table. Several filters may be active at once."""

    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.table = f"table inet kintsugi_bench_{next(TABLE_NUMBERS)}"

    def drop_packets(self, percent: float = 100, hooks: tuple[str, ...] = ("input", "output"),
                     spares_clients: bool = False) -> None:
        ports = format_node_ports(
            self.machine, COORDINATOR_PORT_OFFSET if spares_clients else SQL_PORT_OFFSET)
        selection = f"numgen random mod 10000 < {round(100 * percent)} " if percent < 100 else ""
        rules = "".join(f"meta l4proto {{ tcp, udp }} th {field} {ports} {selection}drop; "
                        for field in ["sport", "dport"])
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rules}}}\n"
                         for hook in hooks)
        run_nft(f"{self.table} {{\n{chains}}}\n")

    def accept_packets(self) -> None:
        run_nft(f"add {self.table}\ndelete {self.table}\n")
