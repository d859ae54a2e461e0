"""Hosts in private network namespaces, whose links can delay, lose and reorder packets.

It needs root, iproute2 and a C++ compiler, and changes nothing in the machine's own namespace.
The namespaces have no names, so they end with the last process that uses them.
"""

import contextlib
import ctypes
import fcntl
import itertools
import os
import struct
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import NamedTuple

# From linux/sched.h and linux/if_tun.h.
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_HOST_COUNT = 254
LIBC = ctypes.CDLL(None, use_errno=True)


class LinkConditions(NamedTuple):
    """One direction of a link. Must match LinkConditions in packet_router.cc."""

    delay_ms: float = 0
    jitter_ms: float = 0
    tcp_loss_percent: float = 0
    udp_loss_percent: float = 0
    reset_percent: float = 0
    duplicate_percent: float = 0
    reorder_percent: float = 0
    bytes_per_second: float = 0  # 0 means no limit.

    def merge_with(self, other):
        """Returns the worse value of each field."""
        rates = filter(None, (self.bytes_per_second, other.bytes_per_second))
        return self._make(map(max, self, other))._replace(bytes_per_second=min(rates, default=0))


PARTITION = LinkConditions(tcp_loss_percent=100, udp_loss_percent=100)


def list_links(names, other_names, is_one_way=False):
    """Returns the (source, destination) pairs from names to other_names, and back."""
    links = [(name, other) for name in names for other in other_names if name != other]
    return links if is_one_way else links + [link[::-1] for link in links]


def call_libc(function_name, *arguments):
    if getattr(LIBC, function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def open_current_namespace():
    return open("/proc/thread-self/ns/net")


@contextlib.contextmanager
def enter_namespace(namespace=None):
    """Moves this thread, and so what it starts, into the open namespace file or a new namespace."""
    with open_current_namespace() as previous_namespace:
        if namespace:
            call_libc("setns", namespace.fileno(), CLONE_NEWNET)
        else:
            call_libc("unshare", CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", previous_namespace.fileno(), CLONE_NEWNET)


def can_create_network():
    try:
        with enter_namespace(), open("/dev/net/tun", "r+b", buffering=0):
            return True
    except OSError:
        return False


def run_ip_commands(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class RoutedNetwork:
    """A context manager. Inside it, the calling thread is in the clients' namespace.

    Hosts reach each other at get_address(), through the router. Clients reach a host at
    get_client_address(), on a direct link that has no faults."""

    def __init__(self, names, seed=0, mtu=9000):
        assert len(names) <= MAX_HOST_COUNT, f"{len(names)} names exceed {MAX_HOST_COUNT}"
        self.names = list(names)
        self._seed, self._mtu = seed, mtu
        self._namespaces = {}
        self._rules = {}
        self._lock = threading.Lock()

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.enter_context(enter_namespace())
            run_ip_commands("link set lo up")
            descriptors = [self._create_host(name, stack) for name in self.names]
            with tempfile.TemporaryDirectory() as build_directory:
                program = Path(build_directory) / "packet_router"
                subprocess.run(["c++", "-std=c++20", "-O2", "-o", program,
                                Path(__file__).with_name("packet_router.cc")], check=True)
                self._router = stack.enter_context(subprocess.Popen(
                    [program, *map(str, [self._seed, *descriptors])], pass_fds=descriptors,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._router.kill()
        self._stack.close()

    def _create_host(self, name, stack):
        """Returns the descriptor of its TUN device."""
        with enter_namespace():
            namespace = self._namespaces[name] = stack.enter_context(open_current_namespace())
            device = stack.enter_context(open("/dev/net/tun", "r+b", buffering=0))
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"hosts", IFF_TUN_WITHOUT_HEADER))
        index = self.names.index(name)
        run_ip_commands(f"link add host{index} type veth peer name clients "
                        f"netns /proc/{os.getpid()}/fd/{namespace.fileno()}",
                        f"address add 10.78.{index}.1/24 dev host{index}",
                        f"link set host{index} up")
        with self.enter_host(name):
            run_ip_commands(f"address add {self.get_address(name)}/16 dev hosts",
                            f"address add {self.get_client_address(name)}/24 dev clients",
                            f"link set hosts mtu {self._mtu} txqueuelen 5000 up",
                            "link set clients up", "link set lo up")
        return device.fileno()

    def get_address(self, name):
        return f"10.79.0.{self.names.index(name) + 1}"

    def get_client_address(self, name):
        return f"10.78.{self.names.index(name)}.2"

    def enter_host(self, name):
        """Returns a context manager, inside which this thread starts processes on that host."""
        return enter_namespace(self._namespaces[name])

    def set_conditions(self, rule_key, links, conditions):
        """Adds or replaces a rule. A link with several rules gets the worst value of each field."""
        with self._lock:
            self._rules[rule_key] = (list(links), conditions)
            self._send_table()

    def clear_conditions(self, rule_key):
        with self._lock:
            del self._rules[rule_key]
            self._send_table()

    @contextlib.contextmanager
    def apply_conditions(self, links, conditions):
        rule_key = object()
        self.set_conditions(rule_key, links, conditions)
        try:
            yield
        finally:
            self.clear_conditions(rule_key)

    def isolate_hosts(self, *names):
        """Returns a context manager, inside which these hosts reach only each other and clients."""
        return self.apply_conditions(list_links(names, set(self.names) - set(names)), PARTITION)

    def _send_table(self):
        table = dict.fromkeys(itertools.product(self.names, repeat=2), LinkConditions())
        for links, conditions in self._rules.values():
            for link in links:
                table[link] = table[link].merge_with(conditions)
        values = list(itertools.chain.from_iterable(table.values()))
        self._router.stdin.write(struct.pack(f"{len(values)}d", *values))
        self._router.stdin.flush()
        assert self._router.stdout.read(1), "packet_router has exited"
