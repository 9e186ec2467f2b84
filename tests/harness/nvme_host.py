"""Linux's NVMe/TCP driver in a Guest, as a host of a local cluster."""

import contextlib
import json
import re
import tomllib
from pathlib import Path
from typing import Iterator, Mapping, Optional

from harness.cluster import CONTROLLERS, REPOSITORY_ROOT, Cluster, JsonObject
from harness.guest import Guest
from harness.namespace import Namespace
from harness.waiting import wait_until

# The discovery log must list an address that is not the guest's own loopback address.
TARGET_ADDRESS = "192.0.2.1"
HOST_ID = "6f1c2f0e-55a1-4d0c-9a57-3b6f0c1d2e3f"
HOST_NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
HOST_NAME = "guest"
TESTS_DIRECTORY = REPOSITORY_ROOT / "tests"
GUEST_TIMEOUT_SECONDS = 300


class NvmeHost:
    def __init__(self, cluster: Cluster, guest: Guest) -> None:
        self.cluster = cluster
        self.guest = guest
        guest.run(f"""modprobe --all crc32c nvme-tcp; mkdir /etc/nvme
                      echo {HOST_NQN} >/etc/nvme/hostnqn; echo {HOST_ID} >/etc/nvme/hostid""")

    def register(self, *options: str) -> tuple[str, str]:
        """Run `host create`, and return the host's and the controller's DH-HMAC-CHAP secret."""
        path = self.cluster.directory / "guest.toml"
        self.cluster.run("host", "create", HOST_NAME, "--nqn", HOST_NQN, "--output", path, *options)
        table = tomllib.loads(path.read_text())["host"]
        return table["nvme_secret"], table["nvme_controller_secret"]

    def create_volume(self, name: str, controller: str = "pair0-a") -> None:
        self.cluster.create_volume(name, controller=controller)
        self.cluster.run("volume", "map", name, HOST_NAME)

    def connect_all(self, options: str = "", controller_index: int = 0) -> None:
        """nvme-cli's exit status does not tell whether every path has connected."""
        addresses = self.cluster.run_json("nvme", "list")["subsystems"][0]["addresses"]
        host, port = addresses[controller_index].split(":")
        self.guest.run(f"nvme connect-all -t tcp -a {host} -s {port} {options}", None)

    def list_devices(self) -> dict[str, str]:
        """Return the path of each multipath device, by UUID."""
        output = self.guest.run("grep -sH . /sys/block/nvme*/uuid", None)
        matches = re.findall(r"/(nvme\d+n\d+)/uuid:(\S+)", output)
        return {uuid: f"/dev/{name}" for name, uuid in matches}

    def wait_for_device(self, volume: str) -> str:
        """Return the device of volume, once it has a live path to each controller."""
        uuid = self.cluster.run_json("nvme", "device", volume)["uuid"]
        device: str = wait_until(lambda: self.list_devices().get(uuid), f"{volume} has a device")
        script = f"""for path in $(dirname $(grep -l {uuid} /sys/block/nvme*c*n*/uuid)); do
                       cat $path/ana_state $path/device/state
                     done | sort"""
        expected = ["inaccessible", "live", "live", "optimized"]
        wait_until(lambda: self.guest.run(script).split() == expected, f"{device} has both paths")
        return device

    def start_load(self, device: str) -> None:
        self.guest.run(f"""rm -f /run/load.json; cd '{TESTS_DIRECTORY}'
                           python3 -m harness.device_load {device} /run/load.json 2>/dev/console &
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
def start_nvme_host(
    unstarted_cluster: Cluster, output_directory: Path, kernel_package: str,
    settings: Optional[Mapping[str, object]] = None,
) -> Iterator[NvmeHost]:
    """Run the cluster and a guest in a network namespace that has only a loopback interface."""
    with (
        contextlib.closing(Namespace()) as namespace,
        unstarted_cluster.with_prefix(namespace.command_prefix) as cluster,
        Guest(output_directory, cluster.command_prefix, kernel_package, [TESTS_DIRECTORY]) as guest,
    ):
        namespace.configure(f"address add {TARGET_ADDRESS}/32 dev lo")
        cluster.start(settings={"giveback.automatic": False, "watchdog.reset_timeout": "1h",
                                **(settings or {})}).stop()
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            'nvme_address = "127.0.0.1', f'nvme_address = "{TARGET_ADDRESS}'))
        cluster.run_dev("up")
        for controller in CONTROLLERS:
            cluster.run("giveback", controller)
        cluster.wait_for_pools(takeover_possible=True)
        yield NvmeHost(cluster, guest)
