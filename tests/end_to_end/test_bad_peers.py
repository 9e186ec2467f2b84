"""Malformed frames and wrong secrets get an error and do not disturb the load."""

import contextlib
import itertools
import random
import shutil
import tomllib

from harness.cluster import CONTROLLERS, SHELVES, Cluster
from harness.native_protocol import (
    CLIENT_PROOF_FRAME,
    ERROR_FRAME,
    FRAME_HEADER,
    HELLO_FRAME,
    FrameSocket,
    encode_frame,
)

# By node kind: each service that it offers to clients, with the frame type of a request.
SERVICES = {"controllers": [(1, 16), (3, 32)], "shelves": [(7, 96)]}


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
