"""A second loopback address, from which clients reach the controllers."""

import contextlib
import dataclasses
import socket
import threading
import tomllib
from typing import Optional, Self

from harness.cluster import Cluster

PROXY_HOST = "127.0.0.2"


class ControllerProxy:
    """Forwards the connections of the commands of `view`. It can delay what they send."""

    def __init__(self, cluster: Cluster) -> None:
        self.is_holding_write = threading.Event()
        self.has_answered_write = threading.Event()
        self._held_marker = b""
        self._held_server: Optional[socket.socket] = None
        self._is_released = threading.Event()
        self._sockets: list[socket.socket] = []
        text = (cluster.host_file or cluster.config_path).read_text()
        [pair] = tomllib.loads(text)["pairs"]
        for controller in pair["controllers"]:
            first_port = int(controller["address"].split(":")[1])
            text = text.replace(f'"{controller["address"]}"', f'"{PROXY_HOST}:{first_port}"')
            for port in range(first_port, first_port + len(pair["pools"])):
                listener = socket.create_server((PROXY_HOST, port))
                self._sockets.append(listener)
                threading.Thread(target=self._accept, args=(listener, port), daemon=True).start()
        path = cluster.directory / "proxied.toml"
        path.touch(0o600)
        path.write_text(text)
        self.view = dataclasses.replace(cluster, host_file=path)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release_write()
        for connection in self._sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def hold_write(self, marker: bytes) -> None:
        """Delay the data that contains marker, and what follows it, until release_write()."""
        self._held_marker = marker

    def release_write(self) -> None:
        self._is_released.set()

    def _accept(self, listener: socket.socket, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", port), None, (PROXY_HOST, 0))
                self._sockets += [client, server]
                for ends in ((client, server), (server, client)):
                    threading.Thread(target=self._forward, args=ends, daemon=True).start()

    # A close is not forwarded, as with a machine that has lost power.
    def _forward(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(2**16):
                if self._held_marker and self._held_marker in data:
                    self.is_holding_write.set()
                    self._is_released.wait()
                    self._held_server = destination
                elif source is self._held_server:
                    self.has_answered_write.set()
                destination.sendall(data)
