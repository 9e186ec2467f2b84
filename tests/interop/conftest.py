from typing import Callable

import pytest

from harness.cluster import Cluster
from harness.gateway import Gateway
from interop.tools import VOLUME, VOLUME_SIZE


@pytest.fixture
def gateway(cluster: Cluster, start_gateway: Callable[..., Gateway]) -> Gateway:
    """A gateway that serves VOLUME, whose home owner is pair0-a."""
    return start_gateway(cluster.create_volume(VOLUME, str(VOLUME_SIZE)))
