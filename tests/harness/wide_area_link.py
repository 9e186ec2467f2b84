"""Loopback TCP proxies with the delay and the window of a long link."""

import collections
import contextlib
import socket
import threading
import time
from typing import Self

# Linux's default limit of a socket's send buffer, which holds the data until its acknowledgement.
WINDOW_BYTES = 4 << 20
RECEIVE_BYTES = 1 << 20


class DelayedDirection:
    """Forwards one direction of a connection, and closes the connection at its end."""

    def __init__(self, source: socket.socket, destination: socket.socket,
                 round_trip_seconds: float) -> None:
        self._source = source
        self._destination = destination
        self._round_trip_seconds = round_trip_seconds
        self._queue: collections.deque[tuple[float, bytes]] = collections.deque()
        self._queued_count = threading.Semaphore(0)
        for target in (self._receive_data, self._send_data):
            threading.Thread(target=target, daemon=True).start()

    def _receive_data(self) -> None:
        unacknowledged: collections.deque[tuple[float, int]] = collections.deque()
        unacknowledged_bytes = 0
        while True:
            while unacknowledged_bytes >= WINDOW_BYTES:
                receive_time, size = unacknowledged.popleft()
                time.sleep(max(receive_time + self._round_trip_seconds - time.monotonic(), 0))
                unacknowledged_bytes -= size
            try:
                data = self._source.recv(min(RECEIVE_BYTES, WINDOW_BYTES - unacknowledged_bytes))
            except OSError:
                data = b""
            self._queue.append((time.monotonic(), data))
            self._queued_count.release()
            if not data:
                return
            unacknowledged.append((time.monotonic(), len(data)))
            unacknowledged_bytes += len(data)

    def _send_data(self) -> None:
        with contextlib.suppress(OSError):
            while self._queued_count.acquire():
                receive_time, data = self._queue.popleft()
                time.sleep(max(receive_time + self._round_trip_seconds / 2 - time.monotonic(), 0))
                if not data:
                    break
                self._destination.sendall(data)
        for connection in (self._source, self._destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class WideAreaLink:
    """As a context manager, it stops listening on exit."""

    def __init__(self, round_trip_seconds: float) -> None:
        self._round_trip_seconds = round_trip_seconds
        self._listeners: list[socket.socket] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def forward_port(self, listen_port: int, target_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", listen_port))
        self._listeners.append(listener)
        threading.Thread(target=self._accept_connections, args=(listener, target_port),
                         daemon=True).start()

    def _accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            try:
                client = listener.accept()[0]
            except OSError:
                return
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                DelayedDirection(source, destination, self._round_trip_seconds)
