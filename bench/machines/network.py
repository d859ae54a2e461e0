"""How one machine reaches a port of another: directly, or through multiplexer.cc."""

import resource
from dataclasses import dataclass
from pathlib import Path

from local_nodes import LocalNode

PROCESS_COUNT = 4
TRUNK_PORT_OFFSET = 2  # From --port.
LOCAL_PORT_OFFSET = 300  # From the remote port.


@dataclass
class Network:
    hosts: list[str]
    base_port: int
    multiplex_interval_us: int  # 0 means direct connections.

    def get_address(self, host: str, port: int) -> str:
        """Returns the address at which a node on any machine reaches `port` of `host`."""
        if not self.multiplex_interval_us:
            return f"{host}:{port}"
        high, low = divmod(self.hosts.index(host), 250)
        return f"127.64.{high}.{low + 1}:{port + LOCAL_PORT_OFFSET}"

    def list_trunk_ports(self) -> list[str]:
        return [str(self.base_port + TRUNK_PORT_OFFSET + index)
                for index in range(PROCESS_COUNT if self.multiplex_interval_us else 0)]

    def start_multiplexers(self, binary: Path, directory: Path, own_host: str,
                           endpoints: list[tuple[str, int]]) -> None:
        """Both ends of a trunk are processes of the same index, which the pair of hosts selects."""
        if not self.multiplex_interval_us:
            return
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        routes = [[f"=={port}" for host, port in endpoints if host == own_host]
                  for _ in range(PROCESS_COUNT)]
        for host, port in endpoints:
            index = (self.hosts.index(host) + self.hosts.index(own_host)) % PROCESS_COUNT
            routes[index].append(f"{self.get_address(host, port)}={host}={port}")
        for index, trunk_port in enumerate(self.list_trunk_ports()):
            LocalNode(directory / f"multiplexer-{index}").start_process(
                [str(binary), trunk_port, str(self.multiplex_interval_us), *routes[index]], {})
