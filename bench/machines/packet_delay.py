"""Delays the packets that this machine's nodes send. It needs root and iproute2.

Some kernels lack netem, so the packets are routed into a TUN device and sent again from there."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator

from machine import Machine
from packet_filter import format_node_ports

DEVICE = "kintsugi-delay"
ROUTING_TABLE = 7400
# From linux/if_tun.h and linux/in.h.
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
IP_MTU = 14
DESTINATION_ADDRESS = slice(16, 20)  # In an IPv4 header.
POLL_SECONDS = 0.001


def run_ip_commands(commands: list[str], *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(commands), text=True,
                   check=True)


def forward_packets(descriptor: int, delay_seconds: float, is_stopped: threading.Event) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
        while queue or not is_stopped.is_set():
            if select.select([descriptor], [], [], POLL_SECONDS)[0]:
                packet = os.read(descriptor, 1 << 16)
                if packet[0] >> 4 == 4:
                    queue.append((time.monotonic() + delay_seconds, packet))
            while queue and (queue[0][0] <= time.monotonic() or is_stopped.is_set()):
                packet = queue.popleft()[1]
                sender.sendto(packet, (socket.inet_ntoa(packet[DESTINATION_ADDRESS]), 0))


@contextlib.contextmanager
def delay_packets(machine: Machine, delay_seconds: float) -> Iterator[None]:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((machine.client_host, machine.port))
        address, mtu = probe.getsockname()[0], probe.getsockopt(socket.IPPROTO_IP, IP_MTU)
    rules = [f"{field} {format_node_ports(machine)} table {ROUTING_TABLE}"
             for field in ["sport", "dport"]]
    is_stopped = threading.Event()
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF,
                    struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER))
        forwarder = threading.Thread(target=forward_packets, daemon=True,
                                     args=(device.fileno(), delay_seconds, is_stopped))
        forwarder.start()
        try:
            run_ip_commands([f"link set {DEVICE} mtu {mtu} txqueuelen 10000 up",
                             f"route add default dev {DEVICE} src {address} table {ROUTING_TABLE}",
                             *(f"rule add {rule}" for rule in rules)])
            yield
        finally:
            run_ip_commands([f"rule delete {rule}" for rule in rules])
            is_stopped.set()
            forwarder.join()
