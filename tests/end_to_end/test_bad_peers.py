"""Malformed frames and wrong secrets get an error and do not disturb the load."""

import contextlib
import hmac
import itertools
import random
import shutil
import socket
import struct
import tomllib

from harness.cluster import CONTROLLERS, SHELVES, Cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS

FRAME_HEADER = struct.Struct("<II")
HELLO_FRAME, CHALLENGE_FRAME, CLIENT_PROOF_FRAME, SERVER_PROOF_FRAME, ERROR_FRAME = range(1, 6)
# By node kind: each service that it offers to clients, with the frame type of a request.
SERVICES = {"controllers": [(1, 16), (3, 32)], "shelves": [(7, 96)]}


class FrameSocket(contextlib.AbstractContextManager):
    def __init__(self, address):
        host, port = address.split(":")
        with socket.create_connection((host, port), DEFAULT_TIMEOUT_SECONDS) as connection:
            self.stream = connection.makefile("rwb")

    def __exit__(self, *exception_info):
        self.stream.close()

    def send_bytes(self, data):
        self.stream.write(data)
        self.stream.flush()

    def receive_frame(self, expected_type):
        """Skip frames of other types and return the body of the first one of expected_type."""
        while True:
            size, frame_type = FRAME_HEADER.unpack(self.stream.read(FRAME_HEADER.size))
            body = self.stream.read(size)
            if frame_type == expected_type:
                return body

    def authenticate(self, secret, service, node_name, pool_name):
        hello = struct.pack("<IBxH32x", 1, service, len(node_name))
        hello += (node_name + pool_name).encode()
        self.send_bytes(encode_frame(HELLO_FRAME, hello))
        transcript = hello + self.receive_frame(CHALLENGE_FRAME)
        message = b"pairstore handshake" + struct.pack("<I", CLIENT_PROOF_FRAME) + transcript
        self.send_bytes(encode_frame(CLIENT_PROOF_FRAME, hmac.digest(secret, message, "sha256")))
        self.receive_frame(SERVER_PROOF_FRAME)


def encode_frame(frame_type, body):
    return FRAME_HEADER.pack(len(body), frame_type) + body


def read_pair_config(cluster):
    return tomllib.loads(cluster.config_path.read_text())["pairs"][0]


def verify_cluster_is_unaffected(cluster, workload):
    workload.verify_contents()
    for node in CONTROLLERS + SHELVES:
        assert cluster.get_node(node)["state"] == "up"


def test_malformed_handshake_closes_the_connection(cluster, workload):
    pair = read_pair_config(cluster)
    addresses = [node["address"] for node in pair["controllers"] + pair["shelves"]]
    addresses += [node["link_address"] for node in pair["controllers"]]
    for address in addresses:
        for data in [
            b"GET / HTTP/1.1\r\n\r\n",
            random.Random(0).randbytes(4096),
            encode_frame(HELLO_FRAME, b"\x01"),
            encode_frame(CLIENT_PROOF_FRAME, bytes(32)),
        ]:
            with FrameSocket(address) as peer, contextlib.suppress(ConnectionResetError):
                peer.send_bytes(data)
                peer.stream.read()
    verify_cluster_is_unaffected(cluster, workload)


def test_malformed_request_of_an_authenticated_peer_gets_an_error(cluster, workload):
    pair = read_pair_config(cluster)
    secret = (cluster.directory / "secret").read_bytes().strip()
    for kind, services in SERVICES.items():
        for node, (service, request_type) in itertools.product(pair[kind], services):
            for data in [
                encode_frame(request_type, b"\xff\xff\xff"),
                encode_frame(9999, b""),
                FRAME_HEADER.pack(0xFFFFFFFF, request_type),
            ]:
                with FrameSocket(node["address"]) as peer:
                    peer.authenticate(secret, service, node["name"], pair["pools"][0]["name"])
                    peer.send_bytes(data)
                    assert peer.receive_frame(ERROR_FRAME)
    verify_cluster_is_unaffected(cluster, workload)


def test_wrong_secret_is_refused(cluster, workload, tmp_path):
    client = Cluster(tmp_path)
    shutil.copy(cluster.config_path, client.config_path)
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text("secret of another cluster")
    for arguments in [
        ("status",),
        ("takeover", "pair0-a"),
        ("volume", "delete", "pair0-a-data"),
        ("attach", "pair0-a-data", "--socket", tmp_path / "nbd.sock"),
    ]:
        assert "secret" in client.run(*arguments, expected_status=1).stderr
    verify_cluster_is_unaffected(cluster, workload)
