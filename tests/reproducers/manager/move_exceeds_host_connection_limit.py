"""Gateways follow a move, and a host sees a short pause at most.

A host has 140 attached volumes in each of two pools, well within the default limit of 256
connections for one host and pool. The volumes of one pool move to the other. The move succeeds, but
the destination refuses the host's further connections, so the I/O of some volumes never completes.

--control: the host has 100 volumes in each pool.
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

VOLUMES_PER_POOL = 100 if IS_CONTROL else 140
WRITE_TIMEOUT_SECONDS = 30


def write_volumes(handles):
    """Return the outcome of each volume whose write has not succeeded."""
    data = nbd.Buffer.from_bytearray(bytearray(4096))
    cookies = {name: handle.aio_pwrite(data, 0) for name, handle in handles.items()}
    failures = {}
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while cookies and time.monotonic() < deadline:
        for name, cookie in list(cookies.items()):
            try:
                if handles[name].aio_in_flight():
                    handles[name].poll(1)
                if not handles[name].aio_command_completed(cookie):
                    continue
            except nbd.Error as error:
                failures[name] = error.errno
            del cookies[name]
    return {**failures, **dict.fromkeys(cookies, f"no reply after {WRITE_TIMEOUT_SECONDS} s")}


def run_case():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with start_cluster(pair_count=2) as cluster:
        api = ApiClient(cluster)
        host = register_host(cluster, "db1")
        controllers = {
            f"{prefix}{index}": controller
            for index in range(VOLUMES_PER_POOL)
            for prefix, controller in (("old", "pair0-a"), ("new", "pair1-a"))
        }

        def create_mapped_volume(name):
            api.send_request(
                "POST",
                "/v1/volumes",
                {"name": name, "size_bytes": MIB, "controller": controllers[name]},
            )
            api.send_request("PUT", f"/v1/volumes/{name}/hosts/db1")

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(create_mapped_volume, controllers))
        with Gateway(host, list(controllers)) as gateway:
            handles = {name: gateway.connect(name) for name in controllers}
            assert not write_volumes(handles), "a write before the move has failed"
            cluster.run(
                "volume",
                "move",
                *(name for name in controllers if name.startswith("old")),
                "--to",
                "pair1-a",
            )
            failures = write_volumes(handles)
            if failures:
                print(gateway.log_path.read_text().splitlines()[-1])
            return (
                bool(failures),
                (
                    f"{len(failures)} of {len(handles)} writes after the move did "
                    f"not succeed: {set(failures.values())}"
                ),
            )


run_script(run_case)
