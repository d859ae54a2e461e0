"""The step that measures the disks and the network of the worker machines, all at once."""

import mmap
import os
import socket
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from barrier import connect_with_retries
from machine import NETWORK_PROBE_PORT_OFFSET, Machine, Report

BLOCK_SIZE_BYTES = 4 << 20
ROUND_TRIP_COUNT = 200
Action = Callable[[], object]


def transfer_file(path: Path, block_count: int, is_write: bool) -> None:
    block = mmap.mmap(-1, BLOCK_SIZE_BYTES)  # O_DIRECT needs an aligned buffer.
    block.write(os.urandom(BLOCK_SIZE_BYTES))
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    for _ in range(block_count):
        if is_write:
            os.writev(descriptor, [block])
        else:
            os.readv(descriptor, [block])
    os.fsync(descriptor)
    os.close(descriptor)


def time_concurrently(actions: list[Action]) -> float:
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(actions)) as pool:
        for future in [pool.submit(action) for action in actions]:
            future.result()
    return time.monotonic() - start_time


def measure_hardware(machine: Machine, blocks: str = "256", streams: str = "4") -> Report:
    """Each machine writes, reads and sends `blocks` blocks of 4 MiB: one activity at a time, and
    then all together, as in a restore. It sends to `streams` other machines at once. Reports the
    minimum, median and maximum of the machines."""
    stream_count = int(streams)
    block_count = int(blocks) // stream_count * stream_count
    hosts = machine.worker_hosts
    is_worker = machine.host in hosts
    paths = [machine.directory / f"probe-{index}" for index in range(2)]
    outgoing, incoming = [], []
    if is_worker:
        index = hosts.index(machine.host)
        port = machine.port + NETWORK_PROBE_PORT_OFFSET
        with socket.create_server(("", port)) as listener:
            outgoing = [connect_with_retries(hosts[(index + 1 + offset % (len(hosts) - 1))
                                                   % len(hosts)], port)
                        for offset in range(stream_count)]
            incoming = [listener.accept()[0] for _ in outgoing]

    def send_blocks(connection: socket.socket) -> None:
        block = os.urandom(BLOCK_SIZE_BYTES)
        for _ in range(block_count // stream_count):
            connection.sendall(block)

    def receive_blocks(connection: socket.socket) -> None:
        block = bytearray(BLOCK_SIZE_BYTES)
        for _ in range(block_count // stream_count):
            connection.recv_into(block, BLOCK_SIZE_BYTES, socket.MSG_WAITALL)

    def send_pings(connection: socket.socket) -> None:
        for _ in range(ROUND_TRIP_COUNT):
            connection.sendall(b"x")
            connection.recv(1)

    def answer_pings(connection: socket.socket) -> None:
        for _ in range(ROUND_TRIP_COUNT):
            connection.sendall(connection.recv(1))

    def read_file() -> None:
        transfer_file(paths[0], block_count, is_write=False)

    def summarize_probe(convert: Callable[[float], float], *actions: Action) -> list[float]:
        machine.barrier.gather_values()
        value = convert(time_concurrently(list(actions))) if is_worker else None
        values = sorted(machine.barrier.gather_values(value).values())
        return [round(value, 2) for value in [values[0], statistics.median(values), values[-1]]]

    def compute_rate(seconds: float) -> float:
        return block_count * BLOCK_SIZE_BYTES / 1e6 / seconds

    def bind_streams(send: Callable[[socket.socket], None],
                     receive: Callable[[socket.socket], None]) -> list[Action]:
        return [*(partial(send, connection) for connection in outgoing),
                *(partial(receive, connection) for connection in incoming)]

    transfers = bind_streams(send_blocks, receive_blocks)
    report = {
        "round_trip_ms": summarize_probe(lambda seconds: 1000 * seconds / ROUND_TRIP_COUNT,
                                         *bind_streams(send_pings, answer_pings)),
        "write_mb_per_second": summarize_probe(
            compute_rate, lambda: transfer_file(paths[0], block_count, is_write=True)),
        "read_mb_per_second": summarize_probe(compute_rate, read_file),
        "network_mb_per_second": summarize_probe(compute_rate, *transfers),
        "combined_mb_per_second": summarize_probe(
            compute_rate, read_file, *transfers,
            lambda: transfer_file(paths[1], block_count, is_write=True)),
    }
    for path in paths:
        path.unlink(missing_ok=True)
    return report
