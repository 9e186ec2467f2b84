"""Linux's iSCSI initiator and dm-multipath in a Guest, as a host of a local cluster."""

import contextlib
from pathlib import Path
from typing import Iterator, Mapping, Optional

from harness.cluster import REPOSITORY_ROOT, Cluster
from harness.guest import Guest
from harness.guest_kernel import LINUX_6_1
from harness.guest_packages import unpack_packages
from harness.iscsi_clients import TARGET_USER_NAME, IscsiHost
from harness.stock_host import GUEST_TIMEOUT_SECONDS, HOST_NAME, StockHost, start_guest_cluster
from harness.waiting import wait_until

GUEST_PACKAGES = ("open-iscsi", "libopeniscsiusr", "libisns0", "multipath-tools", "kpartx", "udev",
                  "dmsetup", "libdevmapper1.02.1", "sg3-utils", "sg3-utils-udev",
                  "libsgutils2-1.46-2", "libaio1", "libedit2", "libjson-c5", "liburcu8")
MULTIPATH_DIRECTORY = REPOSITORY_ROOT / "packaging" / "multipath"
# Those of docs/iscsi.md.
RECOMMENDED_SETTINGS = {"node.conn[0].timeo.noop_out_interval": 1,
                        "node.conn[0].timeo.noop_out_timeout": 2}
# Those of open-iscsi.
DEFAULT_SETTINGS = dict.fromkeys(RECOMMENDED_SETTINGS, 5)


class LinuxIscsiHost(StockHost):
    def __init__(self, cluster: Cluster, guest: Guest, package_directory: Path) -> None:
        super().__init__(cluster, guest)
        self.identity = IscsiHost.register(cluster, HOST_NAME)
        self._wwids: dict[str, str] = {}
        guest.run(f"""
            modprobe --all overlay
            mount -t overlay -o lowerdir={package_directory}/usr:/usr overlay /usr
            modprobe --all crc32c iscsi_tcp sd_mod scsi_dh_alua dm_multipath dm_service_time
            cp -r {package_directory}/etc/iscsi /etc
            mkdir -p /run/lock /var /etc/multipath/conf.d /etc/udev/rules.d; ln -s /run /var/run
            echo root:x:0:0::/:/bin/sh >/etc/passwd
            echo InitiatorName={self.identity.iqn} >/etc/iscsi/initiatorname.iscsi
            cp {MULTIPATH_DIRECTORY}/pairstore.conf /etc/multipath/conf.d
            cp {MULTIPATH_DIRECTORY}/90-pairstore.rules /etc/udev/rules.d
            printf 'defaults {{\\npolling_interval 1\\nfind_multipaths no\\n}}\\n' \
                >/etc/multipath.conf
            /lib/systemd/systemd-udevd --daemon --resolve-names=never
            iscsid
            multipathd -d >/dev/console 2>&1 &""", timeout=GUEST_TIMEOUT_SECONDS)

    def log_in(self, volume: str, settings: Optional[Mapping[str, object]] = None) -> None:
        """Log in to the portals of the volume's target that answer, as docs/iscsi.md does."""
        lun = self.identity.find_lun(volume)
        values = {"node.session.auth.authmethod": "CHAP",
                  "node.session.auth.username": HOST_NAME,
                  "node.session.auth.password": self.identity.secret,
                  "node.session.auth.username_in": TARGET_USER_NAME,
                  "node.session.auth.password_in": self.identity.target_secret,
                  "node.session.initial_login_retry_max": 1,
                  **RECOMMENDED_SETTINGS, **(settings or {})}
        options = " ".join(f"-n '{key}' -v '{value}'" for key, value in values.items())
        self.guest.run(f"""iscsiadm -m discovery -t sendtargets -p {lun['portals'][0]} -o new
                           iscsiadm -m node -T {lun['target']} -o update {options}""")
        self.guest.run(f"iscsiadm -m node -T {lun['target']} --login", None, GUEST_TIMEOUT_SECONDS)

    def get_wwid(self, volume: str) -> str:
        """Cache the WWID, because `iscsi list` fails while any pool is in a takeover."""
        if volume not in self._wwids:
            self._wwids[volume] = self.identity.find_lun(volume)["wwid"]
        return self._wwids[volume]

    def list_path_states(self, volume: str) -> list[str]:
        """Return what multipathd's checker says of each path of the volume, sorted."""
        wwid = self.get_wwid(volume)
        lines = self.guest.run("multipathd show paths raw format '%m %T'", None).splitlines()
        return sorted(line.split()[1] for line in lines if line.startswith(f"{wwid} "))

    def wait_for_device(self, volume: str, expected_states: str = "ghost ready") -> str:
        """Return the multipath device of volume, by default once it has both paths."""
        wait_until(lambda: self.list_path_states(volume) == expected_states.split(),
                   f"the paths of {volume} are {expected_states}", GUEST_TIMEOUT_SECONDS, 0.3)
        device = f"/dev/mapper/{self.get_wwid(volume)}"
        wait_until(lambda: self.guest.run(f"[ ! -b {device} ] || echo found"), f"{device} exists")
        return device


@contextlib.contextmanager
def start_iscsi_host(
    unstarted_cluster: Cluster, output_directory: Path, kernel_package: str = LINUX_6_1,
    settings: Optional[Mapping[str, object]] = None,
) -> Iterator[LinuxIscsiHost]:
    package_directory = unpack_packages("iscsi", GUEST_PACKAGES)
    with start_guest_cluster(unstarted_cluster, output_directory, kernel_package, settings,
                             [package_directory, MULTIPATH_DIRECTORY]) as (cluster, guest):
        yield LinuxIscsiHost(cluster, guest, package_directory)
