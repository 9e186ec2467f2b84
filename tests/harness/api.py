"""A client of the manager's REST API."""

import contextlib
import hmac
import http.client
import json
import tomllib
from typing import Any, Mapping, Optional

from harness.cluster import COMMAND_TIMEOUT_SECONDS, Cluster


def get_address(cluster: Cluster, table: str, index: int = 0) -> str:
    """Return the address of a node in the table "managers" or "etcd" of the cluster file."""
    return str(tomllib.loads(cluster.config_path.read_text())[table][index]["address"])


def send_http_request(address: str, method: str, path: str, body: Optional[bytes],
                      headers: Mapping[str, str]) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection(address, timeout=COMMAND_TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()


class ApiClient:
    """Uses the first manager, and the administrator token unless token is given."""

    def __init__(self, cluster: Cluster, token: Optional[str] = None) -> None:
        secret = (cluster.directory / "secret").read_bytes().strip()
        self.token = token or hmac.digest(
            secret, b"pairstore administrator token v1", "sha256").hex()
        self.address = get_address(cluster, "managers")

    def send_request(self, method: str, path: str, body: object = None, expected_status: int = 200,
                     headers: Optional[Mapping[str, str]] = None) -> Any:
        """Send body as JSON unless it is bytes, and return the parsed response."""
        encoded = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        status, response = send_http_request(self.address, method, path, encoded, headers)
        assert status == expected_status, f"{method} {path} gave status {status}: {response!r}"
        return json.loads(response)
