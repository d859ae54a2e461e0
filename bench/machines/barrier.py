"""Keeps the machines of a run in lockstep, and collects their measurements."""

import json
import socket
import time
from typing import Any

CONNECT_TIMEOUT_SECONDS = 120
CONNECT_RETRY_SECONDS = 0.2


def connect_with_retries(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(CONNECT_RETRY_SECONDS)


class Barrier:
    """A connection from each machine to `root_host`. A machine that exits leaves the barrier. When
    the root exits, the others raise EOFError."""

    def __init__(self, host: str, root_host: str, port: int, machine_count: int):
        self.host = host
        self.is_root = host == root_host
        if self.is_root:
            with socket.create_server(("", port), backlog=machine_count) as listener:
                listener.settimeout(CONNECT_TIMEOUT_SECONDS)
                connections = [listener.accept()[0] for _ in range(machine_count - 1)]
        else:
            connections = [connect_with_retries(root_host, port)]
        for connection in connections:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.streams = [connection.makefile("rw") for connection in connections]

    def gather_values(self, value: object = None, should_broadcast: bool = True) -> dict[str, Any]:
        """Waits until every machine has called it, and returns the values other than None by
        host. Without `should_broadcast`, only the root gets those of other machines."""
        values: dict[str, Any] = {} if value is None else {self.host: value}
        if not self.is_root:
            print(json.dumps(values), file=self.streams[0], flush=True)
        for stream in list(self.streams):
            if line := stream.readline():
                values.update(json.loads(line))
            elif self.is_root:
                self.streams.remove(stream)
            else:
                raise EOFError("the run has ended on the --client machine")
        if self.is_root:
            line = json.dumps(values if should_broadcast else {})
            for stream in self.streams:
                print(line, file=stream, flush=True)
        return values
