import os

import pytest

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.moves import VOLUME_SIZE

# Only the checkpoints that a move requests take place, and a throttled shelf stays in use.
SETTINGS = {"checkpoint.interval": "10m", "detection.shelf_timeout": "10s"}


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    return unstarted_cluster.start("--pairs", 2, pool_size="128M", settings=SETTINGS)


@pytest.fixture
def contents(cluster: Cluster) -> dict[str, bytes]:
    """Fill a volume of pair0 and take a snapshot of it. Return their contents by name."""
    cluster.create_volume("data", "1M")
    expected = {name: os.urandom(VOLUME_SIZE) for name in ("data@old", "data")}
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(expected["data@old"], 0)
        cluster.run("snapshot", "create", "data@old")
        handle.pwrite(expected["data"], 0)
        handle.shutdown()
    return expected
