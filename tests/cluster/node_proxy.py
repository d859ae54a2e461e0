"""A loopback TCP proxy in front of a worker's node port, to cut chosen nodes off from it."""

import contextlib
import select
import socket
import threading
import time
import tomllib
from pathlib import Path


class NodeProxy:
    """Restarts the worker so that it advertises the proxy. A connection belongs to the node whose
    name is in its first message. Connections of `blocked_names` stall, as in a partition.
    `bytes_per_second` limits what each connection of the named nodes sends to the worker, and
    `reply_bytes_per_second` what it receives.
    With `is_advertised=False` nothing is restarted, and only nodes that are given `address` use
    the proxy."""

    def __init__(self, cluster, worker_name, is_advertised=True):
        config = tomllib.loads(Path(cluster.get_node(worker_name)["config_file"]).read_text())
        host, port = config["listen_address"].rsplit(":", 1)
        self.blocked_names = set()
        self.bytes_per_second = {}
        self.reply_bytes_per_second = {}
        self._generation = 0
        self._clients = []
        self._target = (host, int(port))
        self._peer_names = [name for name in cluster.get_node_names() if name != worker_name]
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._closed = threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        if is_advertised:
            cluster.kill(worker_name)
            cluster.start_node(worker_name, advertise_address=self.address)

    def stall_open_connections(self):
        """Stalls them for good, as a long retransmission backoff does. New connections work."""
        self._generation += 1

    def close_open_connections(self):
        while self._clients:
            with contextlib.suppress(OSError):
                self._clients.pop().shutdown(socket.SHUT_RDWR)

    def close(self):
        self._closed.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self._clients.append(client)
                threading.Thread(target=self._forward, args=[client], daemon=True).start()

    def _forward(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self._target) as server:
            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client_name = None
            generation = self._generation
            while not self._closed.is_set():
                for source in select.select([client, server], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is client and client_name is None:
                        client_name = next(
                            (name for name in self._peer_names if name.encode() in data), None)
                    while ((client_name in self.blocked_names or generation != self._generation)
                           and not self._closed.wait(0.02)):
                        pass
                    (server if source is client else client).sendall(data)
                    rates = (self.bytes_per_second if source is client
                             else self.reply_bytes_per_second)
                    if rate := rates.get(client_name):
                        time.sleep(len(data) / rate)
