"""The faults of routed_network.py and routed_cluster.py take effect."""

import socket
import time

import pytest

from routed_cluster import run_routed_cluster
from routed_network import PARTITION, LinkConditions, RoutedNetwork, can_create_network

pytestmark = pytest.mark.skipif(not can_create_network(), reason="network namespaces need root")
LINKS = [("sender", "receiver")]
TIMEOUT = 30


@pytest.fixture
def network():
    with RoutedNetwork(LINKS[0]) as routed_network:
        yield routed_network


def open_socket(network, name, socket_type):
    with network.enter_host(name):
        endpoint = socket.socket(type=socket_type)
    endpoint.bind((network.get_address(name), 0))
    endpoint.settimeout(TIMEOUT)
    return endpoint


def test_links_lose_and_delay_packets_in_one_direction(network):
    with (open_socket(network, "sender", socket.SOCK_DGRAM) as sender,
          open_socket(network, "receiver", socket.SOCK_DGRAM) as receiver):
        sender.connect(receiver.getsockname())
        receiver.connect(sender.getsockname())
        for conditions in (LinkConditions(delay_ms=200), LinkConditions(bytes_per_second=5000)):
            with network.apply_conditions(LINKS, conditions):
                start_time = time.monotonic()
                sender.send(bytes(1000))
                assert receiver.recv(2000) == bytes(1000)
                assert time.monotonic() - start_time >= 0.2
        with network.apply_conditions(LINKS, PARTITION):
            sender.send(b"lost")
            receiver.send(b"delivered")
            assert sender.recv(100) == b"delivered"
            receiver.settimeout(0.2)
            with pytest.raises(TimeoutError):
                receiver.recv(100)


def test_link_resets_connections(network):
    with (open_socket(network, "sender", socket.SOCK_STREAM) as sender,
          open_socket(network, "receiver", socket.SOCK_STREAM) as listener):
        listener.listen()
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            receiver.settimeout(TIMEOUT)
            network.set_conditions("reset", LINKS, LinkConditions(reset_percent=100))
            sender.send(b"lost")
            with pytest.raises(ConnectionResetError):
                receiver.recv(100)


def test_clock_offset_applies_to_one_node():
    with run_routed_cluster(workers=2) as cluster:
        cluster.set_clock_offset("coordinator-2", -7200)
        times = [cluster.query_value("SELECT now()", coordinator=index) for index in range(3)]
        assert [round((value.timestamp() - time.time()) / 3600) for value in times] == [0, -2, 0]
