"""The deployment guide, with dpkg and systemd in a guest that has the address of every machine."""

import contextlib
import json
import os
import shlex
import subprocess

import pytest

from databases.guest_host import make_attach_command
from faults.portal_host import start_portal_host
from faults.portal_pair import start_portal_pair
from harness.cluster import BUILD_DIRECTORY, REPOSITORY_ROOT
from harness.guest import Guest
from harness.guest_kernel import LINUX_6_12, GuestKernel
from harness.hosts import register_host
from harness.namespace import Namespace
from harness.nvme_host import HOST_NQN
from harness.waiting import wait_until

MACHINES = {name: f"192.0.2.{index + 1}" for index, name in enumerate("a b s0 s1 s2 m".split())}
# Emulation can stall a process for longer than the default timeouts.
SETTINGS = ("detection.peer_timeout=20s", "detection.shelf_timeout=20s",
            "detection.host_timeout=20s", "watchdog.hang_timeout=10s")
URI = "nbd+unix:///db?socket=/run/pairstore/db.sock"


class SystemdMachine:
    """systemd as process 1 of a PID namespace in guest, with a writable /usr."""

    def __init__(self, guest):
        self.guest = guest
        guest.run("""modprobe --all overlay crc32c nvme-tcp
            mkdir -p /upper /overlay /var/lib/dpkg /var/log /etc/systemd/system /etc/nvme
            mount -t overlay -o lowerdir=/usr,upperdir=/upper,workdir=/overlay overlay /usr
            mount -t cgroup2 cgroup /sys/fs/cgroup
            echo root:x:0:0::/:/bin/sh >/etc/passwd; echo root:x:0: >/etc/group; chmod 755 /
            ln -s /dev/null /etc/systemd/system/console-getty.service
            systemd-machine-id-setup; nvme gen-hostnqn >/etc/nvme/hostnqn
            cp /proc/sys/kernel/random/uuid /etc/nvme/hostid""")
        for name, address in MACHINES.items():
            guest.run(f"ip address add {address}/32 dev lo; echo {address} {name} >>/etc/hosts")

    def start_systemd(self):
        self.process_id = int(self.guest.run("""
            container=other unshare --pid --fork --mount-proc /lib/systemd/systemd \
                --unit=multi-user.target >/dev/console 2>&1 &
            until grep . /proc/$!/task/$!/children; do sleep 0.1; done"""))
        self.run("""until [ -S /run/systemd/private ]; do sleep 0.1; done
            systemctl start multi-user.target""")

    def stop_systemd(self):
        self.guest.run(f"""kill -s RTMIN+4 {self.process_id}  # Starts poweroff.target.
            while [ -e /proc/{self.process_id} ]; do sleep 0.1; done""")

    def run(self, script):
        return self.guest.run(f"""PAIRSTORE_CONFIG=/etc/pairstore/cluster.toml \
            nsenter --mount --pid --target {self.process_id} sh -ec {shlex.quote(script)}""")

    def wait_for_pools(self, **expected):
        def are_pools_as_expected():
            pools = json.loads(self.run("pairstore status --json --timeout 10s"))["pools"]
            return all(expected.items() <= pool.items() for pool in pools)

        wait_until(are_pools_as_expected, f"the pools have {expected}", timeout=300)

    def verify_volume(self):
        self.run(f"nbdcopy '{URI}' - | cmp - /data")


@pytest.fixture
def machine(tmp_path):
    """One emulation thread is too slow for all nodes of a cluster."""
    with (
        contextlib.closing(Namespace()) as namespace,
        Guest(tmp_path, namespace.command_prefix, LINUX_6_12, [BUILD_DIRECTORY],
              ["-m", "3G", "-smp", "4"], thread_mode="multi") as guest,
    ):
        yield SystemdMachine(guest)


@pytest.mark.extended
def test_services_from_installation_to_removal(machine):
    package = max(BUILD_DIRECTORY.glob("pairstore*.deb"), key=os.path.getmtime)
    machine.guest.run(f"cp {package} /pairstore.deb")
    install_command = "dpkg --force-depends -i /pairstore.deb"  # The guest has no package list.
    machine.start_systemd()
    machine.run(f"""{install_command}
        pairstore config generate /site --pair a,b,s0,s1,s2 --manager m --pool-size 64M \
            --journal-size 16M --nvme a,b --set {' --set '.join(SETTINGS)}
        rm /site/certificates/ca.key
        cp -a /site/. /etc/pairstore; chown -R pairstore: /etc/pairstore""")
    nodes = json.loads(machine.run("pairstore config nodes --json"))["nodes"]
    units = " ".join(node["unit"] for node in nodes)
    machine.run(f"systemctl enable --now {units}")
    machine.run("until pairstore pool create pair0; do sleep 1; done")
    machine.wait_for_pools(takeover_possible=True)
    machine.run(f"""until pairstore volume list; do sleep 1; done
        pairstore test-alert pair0-a
        pairstore volume create db --size 1M --controller pair0-a
        pairstore host create db1 --output /etc/pairstore/host.toml; pairstore volume map db db1
        systemctl enable --now pairstore-attach@db
        head -c 1M /dev/urandom >/data; nbdcopy /data '{URI}'""")

    subsystem = json.loads(machine.run("pairstore nvme list --json"))["subsystems"][0]
    address = subsystem["addresses"][0].replace(":", " -s ")
    records = json.loads(machine.run(f"nvme discover -t tcp -a {address} -o json"))["records"]
    assert {record["traddr"] for record in records} == {MACHINES["a"], MACHINES["b"]}
    for line in machine.run("ss -Hltn").splitlines():
        assert line.split()[3].split(":")[0] in ("127.0.0.1", *MACHINES.values())

    # systemd restarts a crashed controller, and a hung one once its watchdog has killed it.
    for signal_name in ("KILL", "STOP"):
        machine.run(f"systemctl kill --signal {signal_name} pairstore-controller@pair0-a")
        machine.wait_for_pools(current_owner="pair0-b", takeover_possible=True)
        machine.run("pairstore giveback pair0-a")
        machine.wait_for_pools(takeover_possible=True)
        machine.verify_volume()

    machine.run(f"{install_command}; pairstore rolling-restart")
    assert machine.run("""readlink /proc/$(
        systemctl show --value -p MainPID pairstore-controller@pair0-a)/exe
        """) == "/usr/bin/pairstore\n"

    machine.stop_systemd()
    machine.start_systemd()
    machine.wait_for_pools(takeover_possible=True)
    machine.verify_volume()

    machine.run("dpkg --purge pairstore; test -s /var/lib/pairstore/pair0-a/journal")
    assert machine.run("ss -Hltn") == ""


@pytest.fixture
def device_host(unstarted_cluster, tmp_path):
    """A machine with udev and the installed files, whose nbd0 is to be the volume "records"."""
    files = tmp_path / "files"
    subprocess.run(["apt-get", "-qq", "download", "udev"], cwd=tmp_path, check=True)
    subprocess.run(["dpkg", "--extract", next(tmp_path.glob("udev*.deb")), files], check=True)
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", files / "usr", "--strip"],
                   check=True)
    with contextlib.closing(Namespace()) as namespace:
        cluster = unstarted_cluster.with_prefix(namespace.command_prefix).start()
        make_attach_command(register_host(cluster, "db1", cluster.create_volume("records")), "")
        with Guest(tmp_path / "guest", namespace.command_prefix, LINUX_6_12,
                   [files, cluster.directory], ["-m", "2G"]) as guest:
            machine = SystemdMachine(guest)
            guest.run(f"""cp -r {files}/usr/* {files}/lib {files}/bin /usr
                ln -sT {GuestKernel(LINUX_6_12).directory}/lib/modules /usr/lib/modules
                install -D -m 600 {cluster.directory}/guest.toml /etc/pairstore/host.toml
                echo VOLUME=records >/etc/pairstore/nbd0.conf""")
            yield machine, cluster


def test_device_unit_stops_after_the_unmount(device_host):
    def assert_detached():
        assert machine.guest.run("cat /sys/block/nbd0/size") == "0\n"
        assert not cluster.run_json("volume", "show", "records")["writer"]

    machine, cluster = device_host
    unit = "pairstore-device@nbd0"
    machine.start_systemd()
    # A service that uses the file system until it has stopped, as a database does.
    machine.run(f"""systemctl enable --now {unit}; mkfs.ext4 -q /dev/nbd0
        echo '/dev/nbd0 /srv/records ext4 _netdev,x-systemd.device-timeout=0' >/etc/fstab
        printf '%s\\n' '[Unit]' RequiresMountsFor=/srv/records '[Service]' \\
            WorkingDirectory=/srv/records 'ExecStart=sleep infinity' \\
            'ExecStop=sh -c "sleep 3; echo stopped >>log"' >/etc/systemd/system/database.service
        systemctl daemon-reload; systemctl start database""")
    get_database_process = "systemctl show --value -p MainPID database"
    process_id = machine.run(get_database_process)
    for command in (f"systemctl restart {unit}", f"systemctl kill --signal KILL {unit}"):
        machine.run(f"{command}; echo running >>/srv/records/log; sync /srv/records/log")
        assert machine.run(get_database_process) == process_id

    machine.stop_systemd()
    assert_detached()
    machine.start_systemd()
    machine.run("systemctl start remote-fs.target")
    assert machine.run("cat /srv/records/log") == "running\nrunning\nstopped\n"

    machine.run(f"echo unsynced >/srv/records/log; systemctl stop {unit}")
    assert_detached()
    machine.run(f"rm /etc/fstab; systemctl daemon-reload; systemctl start {unit}")
    # systemd does not order this mount, because it lacks _netdev.
    machine.run("e2fsck -f -n /dev/nbd0; mount /dev/nbd0 /mnt; echo manual >>/mnt/log")
    machine.stop_systemd()
    assert_detached()
    machine.start_systemd()
    assert machine.run("mount /dev/nbd0 /mnt; cat /mnt/log") == "unsynced\nmanual\n"
    assert "I/O error" not in machine.guest.read_console()


@pytest.mark.extended
def test_connect_unit_restores_both_paths_at_boot(unstarted_cluster, tmp_path):
    unit = (REPOSITORY_ROOT / "packaging/systemd/pairstore-connect.service").read_text()
    with (
        start_portal_pair(unstarted_cluster) as pair,
        start_portal_host(pair, tmp_path, LINUX_6_12) as host,
    ):
        machine = SystemdMachine(host.guest)
        host.register()
        host.create_volume("data")
        host.guest.run(f"""ip address flush dev lo scope global; echo {HOST_NQN} >/etc/nvme/hostnqn
            install -D -m 600 /run/host.toml /etc/pairstore/host.toml
            ln -s {BUILD_DIRECTORY}/pairstore /usr/bin/pairstore
            echo {shlex.quote(unit)} >/etc/systemd/system/pairstore-connect.service""")
        machine.start_systemd()
        machine.run("systemctl enable --now pairstore-connect")
        assert machine.run("cat /sys/class/nvme/*/state").split() == ["live"] * 2
        machine.stop_systemd()
        assert host.guest.run("nvme disconnect-all; ls /sys/class/nvme") == ""
        machine.start_systemd()
        assert machine.run("cat /sys/class/nvme/*/state").split() == ["live"] * 2
