"""What the Guests that use Linux's own NVMe/TCP and iSCSI initiators share."""

import abc
import contextlib
import json
import re
from pathlib import Path
from typing import Iterator, Mapping, Optional, Sequence

from harness.cluster import CONTROLLERS, REPOSITORY_ROOT, Cluster, JsonObject
from harness.device_load import WRITER_COUNT
from harness.guest import Guest
from harness.namespace import Namespace
from harness.waiting import wait_until

# Discovery must list an address that is not the guest's own loopback address.
TARGET_ADDRESS = "192.0.2.1"
HOST_NAME = "guest"
TESTS_DIRECTORY = REPOSITORY_ROOT / "tests"
GUEST_TIMEOUT_SECONDS = 300


class StockHost(abc.ABC):
    def __init__(self, cluster: Cluster, guest: Guest) -> None:
        self.cluster = cluster
        self.guest = guest

    def create_volume(self, name: str, controller: str = "pair0-a", size: str = "64M") -> None:
        self.cluster.create_volume(name, size, controller)
        self.cluster.run("volume", "map", name, HOST_NAME)

    @abc.abstractmethod
    def wait_for_device(self, volume: str) -> str:
        """Return the multipath device of volume, once it has a path to each controller."""

    def start_load(self, device: str, writer_count: int = WRITER_COUNT) -> None:
        self.guest.run(f"""rm -f /run/load.json; cd '{TESTS_DIRECTORY}'
                           python3 -m harness.device_load {device} /run/load.json {writer_count} \
                               2>/dev/console &
                           echo $! >/run/load.pid""")
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        """Wait until every writer has completed further writes."""
        target_count = int(self._read_load_status()["write_count"]) + 50
        wait_until(lambda: int(self._read_load_status()["write_count"]) >= target_count,
                   "writes proceed", GUEST_TIMEOUT_SECONDS, interval=0.3)

    def verify_load(self) -> float:
        """Stop the load, read everything back, and return the longest pause in seconds."""
        self.wait_for_progress()
        self.guest.run("kill $(cat /run/load.pid)")
        wait_until(lambda: "is_verified" in self._read_load_status(), "the load has ended")
        return float(self._read_load_status()["longest_pause_seconds"])

    def _read_load_status(self) -> JsonObject:
        output = self.guest.run("[ ! -e /run/load.json ] || cat /run/load.json")
        status: JsonObject = json.loads(output) if output else {"write_count": 0}
        assert "error" not in status, f"{status['error']}\n{self.guest.read_console()[-4000:]}"
        return status


@contextlib.contextmanager
def start_guest_cluster(
    unstarted_cluster: Cluster, output_directory: Path, kernel_package: str,
    settings: Optional[Mapping[str, object]] = None, shared_directories: Sequence[Path] = (),
) -> Iterator[tuple[Cluster, Guest]]:
    """Run the cluster and a guest in a network namespace that has only a loopback interface."""
    with (
        contextlib.closing(Namespace()) as namespace,
        unstarted_cluster.with_prefix(namespace.command_prefix) as cluster,
        Guest(output_directory, cluster.command_prefix, kernel_package,
              [TESTS_DIRECTORY, *shared_directories]) as guest,
    ):
        namespace.configure(f"address add {TARGET_ADDRESS}/32 dev lo")
        cluster.start(settings={"giveback.automatic": False, "watchdog.reset_timeout": "1h",
                                **(settings or {})}).stop()
        cluster.config_path.write_text(re.sub(
            r'((nvme|iscsi)_address = ")127.0.0.1', rf"\g<1>{TARGET_ADDRESS}",
            cluster.config_path.read_text()))
        cluster.run_dev("up")
        for controller in CONTROLLERS:
            cluster.run("giveback", controller)
        cluster.wait_for_pools(takeover_possible=True)
        yield cluster, guest
