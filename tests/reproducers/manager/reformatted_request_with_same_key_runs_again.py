"""For a day, repeating a successful change with the same key has no further effect.

A client restores a snapshot, with status 200. A host writes the volume. The client repeats the
request with the same Idempotency-Key and the same JSON object, but its serializer emits the members
in another order, as one that iterates over a hash map can.

--control repeats the same bytes.
"""

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def exchange_block(cluster, character):
    """Return the first byte of the volume, and fill its first block with character."""
    with Gateway(cluster, ["records"]) as gateway:
        handle = gateway.connect("records")
        previous = bytes(handle.pread(4096, 0)[:1])
        handle.pwrite(character * 4096, 0)
        handle.shutdown()
    return previous


def run_case():
    with start_cluster() as cluster:
        cluster.create_volume("records", "4M")
        exchange_block(cluster, b"S")
        cluster.run("snapshot", "create", "records@nightly")
        body = {"name": "nightly", "volumes": ["records"]}
        for request_body in (body, body if IS_CONTROL else dict(reversed(body.items()))):
            ApiClient(cluster).send_request("POST", "/v1/snapshots/restore", request_body,
                                            headers={"Idempotency-Key": "restore-1"})
            actual = exchange_block(cluster, b"N")
        return actual != b"N", f"block 0 has {actual!r}, expected the acknowledged b'N'"


run_script(run_case)
