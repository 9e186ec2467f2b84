"""A local cluster, an NBD gateway and polling, for the scripts in this directory."""

import contextlib
import errno
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import nbd

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
CONTROLLERS = ("pair0-a", "pair0-b")
WATCHDOGS = ("pair0-a-watchdog", "pair0-b-watchdog")
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
POOL = "pair0-a-pool0"
MIB = 1 << 20
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def enter_network_namespace():
    """Execute this script again in new network and mount namespaces, so that nothing collides."""
    if os.environ.get("PAIRSTORE_SCRIPT_NAMESPACE"):
        return
    os.environ["PAIRSTORE_SCRIPT_NAMESPACE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "sh",
            "-c",
            'ip link set lo up; exec "$@"',
            "sh",
            sys.executable,
            "-u",
            *sys.argv,
        ],
    )


def wait_until(predicate, description, timeout_seconds=60, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = predicate()
        if value:
            return value
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(interval_seconds)


class Cluster:
    """The cluster of `pairstore dev up` in a temporary directory."""

    def __init__(self, binary=BINARY):
        self.root = Path(tempfile.mkdtemp(prefix="pairstore-"))
        self.directory = self.root / "cluster"
        self.config_path = self.directory / "cluster.toml"
        self.binary = binary
        self.gateways = []

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for gateway in list(self.gateways):
            gateway.stop(signal.SIGKILL)
        for path in self.directory.glob("run/*.pid"):
            with contextlib.suppress(OSError, ValueError):
                process_id = int(path.read_text())
                if str(self.root).encode() in Path(f"/proc/{process_id}/cmdline").read_bytes():
                    os.kill(process_id, signal.SIGKILL)
        time.sleep(0.3)
        if os.environ.get("PAIRSTORE_LOG_DIRECTORY") and (self.directory / "log").exists():
            shutil.copytree(
                self.directory / "log", os.environ["PAIRSTORE_LOG_DIRECTORY"], dirs_exist_ok=True
            )
        shutil.rmtree(self.root, ignore_errors=True)

    def make_command(self, *arguments, binary=None):
        return [
            str(word) for word in (binary or self.binary, "--config", self.config_path, *arguments)
        ]

    def run(self, *arguments, check=True, timeout_seconds=180, binary=None):
        result = subprocess.run(
            self.make_command(*arguments, binary=binary),
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        result.output = (result.stdout + result.stderr).strip()
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.output}")
        return result

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def run_dev(self, subcommand, *arguments, **options):
        return self.run("dev", subcommand, self.directory, *arguments, **options)

    def start(self, *arguments, pool_size="256M", journal_size="32M", settings=None):
        options = ["--pool-size", pool_size, "--journal-size", journal_size, *arguments]
        for key, value in {"journal.sync": "true", **(settings or {})}.items():
            if value is not None:
                options += ["--set", f"{key}={value}"]
        self.run_dev("up", *options)
        return self

    def edit_config(self, pattern, replacement, count=0):
        text, match_count = re.subn(
            pattern, replacement, self.config_path.read_text(), count=count, flags=re.MULTILINE
        )
        if match_count == 0:
            raise SetupError(f"the cluster file has no match of {pattern}")
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text(text)
        temporary_path.replace(self.config_path)

    def get_process_id(self, node):
        return int((self.directory / "run" / f"{node}.pid").read_text())

    def is_running(self, node):
        try:
            return Path(f"/proc/{self.get_process_id(node)}/cmdline").read_bytes() != b""
        except (OSError, ValueError):
            return False

    def stop_node(self, node):
        """Send SIGTERM, as `systemctl stop` does, and wait for the exit."""
        os.kill(self.get_process_id(node), signal.SIGTERM)
        wait_until(lambda: not self.is_running(node), f"{node} exits", 30, 0.01)

    def get_pool(self, name=POOL):
        return next(pool for pool in self.run_json("status")["pools"] if pool["name"] == name)

    def list_disks(self):
        result = self.run("disk", "list", "--json", check=False)
        return json.loads(result.stdout)["disks"] if result.returncode == 0 else []

    def are_all_disks_online(self):
        disks = self.list_disks()
        return bool(disks) and all(disk["state"] == "online" for disk in disks)

    def is_redundant(self):
        status = self.run_json("status")
        return (
            all(node["state"] == "up" for node in status["controllers"] + status["shelves"])
            and all(node["watchdog"] == "up" for node in status["controllers"])
            and all(
                pool["state"] == "online"
                and pool["mirror_state"] == "in_sync"
                and pool["takeover_possible"]
                and pool["degraded_bytes"] == 0
                for pool in status["pools"]
            )
            and self.are_all_disks_online()
        )

    def wait_for_redundancy(self, timeout_seconds=60):
        wait_until(self.is_redundant, "every node is up and every pool redundant", timeout_seconds)

    def wait_for_checkpoint(self, name=POOL):
        wait_until(lambda: self.get_pool(name)["journal_used_bytes"] <= 4096, "a checkpoint")

    def create_volume(self, name, size, *arguments, controller="pair0-a"):
        self.run("volume", "create", name, "--size", size, "--controller", controller, *arguments)

    def attach(self, volume, *arguments, binary=None):
        return Gateway(self, volume, arguments, binary)


class Gateway:
    """A running `pairstore attach`, with a connected libnbd handle."""

    def __init__(self, cluster, volume, arguments, binary):
        self.cluster = cluster
        self.socket_path = cluster.root / f"{os.urandom(4).hex()}.sock"
        self.uri = f"nbd+unix:///{volume}?socket={self.socket_path}"
        self.handle = None
        log_path = cluster.directory / "log" / "gateway.log"
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                cluster.make_command(
                    "attach", volume, "--socket", self.socket_path, *arguments, binary=binary
                ),
                stdout=log_file,
                stderr=log_file,
            )
        cluster.gateways.append(self)
        wait_until(
            lambda: self.socket_path.exists() or self.process.poll() is not None,
            f"the gateway of {volume} listens",
            30,
            0.005,
        )
        if self.process.poll() is not None:
            cluster.gateways.remove(self)
            raise SetupError(f"attach {volume} failed: {log_path.read_text().splitlines()[-1]}")
        self.handle = nbd.NBD()
        self.handle.add_meta_context("base:allocation")
        self.handle.connect_uri(self.uri)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.stop()

    def write_bytes(self, contents, offset=0):
        for start in range(0, len(contents), MIB):
            self.handle.pwrite(bytes(contents[start:start + MIB]), offset + start)

    def read_bytes(self, length, offset=0):
        return b"".join(
            self.handle.pread(min(MIB, length - start), offset + start)
            for start in range(0, length, MIB)
        )

    def stop(self, signal_number=signal.SIGTERM):
        if self in self.cluster.gateways:
            self.cluster.gateways.remove(self)
        if signal_number == signal.SIGTERM and self.handle is not None:
            with contextlib.suppress(nbd.Error):
                self.handle.shutdown()
        self.process.send_signal(signal_number)
        self.process.wait()


def serve_faulty_files(backing_directory, mount_point, fault_path):
    """Run a FUSE file system that fails the I/O that the JSON list in fault_path names.

    Each entry is [operation, path, offset, length]. A write that covers a "read" entry clears it,
    as a disk remaps a bad sector.
    """
    from fusepy import FUSE, Operations

    cleared_faults = set()

    def list_faults(operation, path, offset, length):
        faults = map(tuple, json.loads(Path(fault_path).read_text()))
        return [
            fault
            for fault in faults
            if fault[:2] == (operation, path)
            and fault not in cleared_faults
            and fault[2] < offset + length
            and offset < fault[2] + fault[3]
        ]

    class FaultyFileSystem(Operations):
        use_ns = True

        def getattr(self, path, descriptor=None):
            status = os.lstat(backing_directory + path)
            return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

        def readdir(self, path, descriptor):
            return os.listdir(backing_directory + path)

        def create(self, path, mode):
            return os.open(backing_directory + path, os.O_RDWR | os.O_CREAT, mode)

        def open(self, path, flags):
            return os.open(backing_directory + path, os.O_RDWR)

        def release(self, path, descriptor):
            os.close(descriptor)

        def truncate(self, path, length, descriptor=None):
            os.truncate(backing_directory + path, length)

        def read(self, path, length, offset, descriptor):
            if list_faults("read", path, offset, length):
                raise OSError(errno.EIO, "injected read error")
            return os.pread(descriptor, length, offset)

        def write(self, path, data, offset, descriptor):
            if list_faults("write", path, offset, len(data)):
                raise OSError(errno.EIO, "injected write error")
            cleared_faults.update(
                fault
                for fault in list_faults("read", path, offset, len(data))
                if offset <= fault[2] and fault[2] + fault[3] <= offset + len(data)
            )
            return os.pwrite(descriptor, data, offset)

    FUSE(
        FaultyFileSystem(),
        mount_point,
        foreground=True,
        nothreads=True,
        big_writes=True,
        direct_io=True,
    )


@contextlib.contextmanager
def mount_faulty_shelves(cluster, shelves):
    """Restart the shelves on serve_faulty_files(). Yields set_faults(shelf, faults)."""
    servers = []

    def set_faults(shelf, faults):
        temporary_path = cluster.root / "faults.new"
        temporary_path.write_text(json.dumps(faults))
        temporary_path.replace(cluster.root / f"{shelf}.faults")

    try:
        for shelf in shelves:
            cluster.stop_node(shelf)
            mount_point = cluster.directory / shelf
            backing_directory = mount_point.rename(cluster.root / shelf)
            mount_point.mkdir()
            set_faults(shelf, [])
            servers.append(
                subprocess.Popen(
                    [
                        sys.executable,
                        __file__,
                        backing_directory,
                        mount_point,
                        cluster.root / f"{shelf}.faults",
                    ]
                )
            )
            wait_until(mount_point.is_mount, f"{mount_point} is mounted")
            cluster.run_dev("start", shelf)
            cluster.wait_for_redundancy()
        yield set_faults
    finally:
        cluster.run_dev("kill", *shelves, check=False)
        for shelf, server in zip(shelves, servers):
            subprocess.run(["umount", "--lazy", cluster.directory / shelf])
            server.kill()


def run_case(check_case):
    """check_case returns (has_bug, summary). Exit with 1, 0, or 2 for a failed set-up."""
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = check_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}")
        sys.stdout.flush()
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.stdout.flush()
    os._exit(1 if has_bug else 0)


if __name__ == "__main__":
    serve_faulty_files(*sys.argv[1:])
