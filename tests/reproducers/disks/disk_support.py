"""A local cluster and NBD attachments for the scripts in this directory."""
import collections
import errno
import hashlib
import json
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

BINARY = os.path.abspath(os.environ.get("PAIRSTORE_BINARY", "build/pairstore"))
POOL = "pair0-a-pool0"
KIB, MIB, GIB = 2**10, 2**20, 2**30
BLOCK_SIZE = 4096
IS_CONTROL = "--control" in sys.argv

# tags has one 16-byte tag per block of the stripe. See docs/formats/stripes.md.
StripeHeader = collections.namedtuple(
    "StripeHeader", "segment_id first_row tags shelf_index path offset"
)


class SetupError(Exception):
    pass


def enter_network_namespace():
    """Run the script again in new network and mount namespaces, so that its ports are free."""
    if os.environ.get("PAIRSTORE_SCRIPT_NAMESPACE") != "1":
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
                *sys.argv,
            ],
        )


def run_script(main):
    """Exit with the result of main(), or with 2 if it raises an exception."""
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        status = 2
    sys.exit(status)


def wait_until(predicate, description, timeout=30):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise SetupError(f"timed out after {timeout} s: {description}")


def write_ranges(handle, ranges, timeout, queue_depth=32):
    """Write (offset, data) pairs.

    Return the completed count, and False after a stall of timeout s.
    """
    pending, completed_count, ranges = [], 0, iter(ranges)
    deadline = time.monotonic() + timeout
    while True:
        while len(pending) < queue_depth and (entry := next(ranges, None)):
            pending.append(handle.aio_pwrite(entry[1], entry[0]))
        if not pending:
            return completed_count, True
        handle.poll(200)
        while pending and handle.aio_command_completed(pending[0]):
            pending.pop(0)
            completed_count += 1
            deadline = time.monotonic() + timeout
        if time.monotonic() > deadline:
            return completed_count, False


def make_block(block_index, version=0):
    return hashlib.sha256(b"%d/%d" % (block_index, version)).digest() * (BLOCK_SIZE // 32)


def write_blocks(handle, block_indexes, version=0):
    ranges = ((index * BLOCK_SIZE, make_block(index, version)) for index in block_indexes)
    if not write_ranges(handle, ranges, timeout=60)[1]:
        raise SetupError("no write completed for 60 s")


def fill_volume(handle, block_count, version=0):
    ranges = (
        (
            first * BLOCK_SIZE,
            b"".join(make_block(index, version) for index in range(first, first + 64)),
        )
        for first in range(0, block_count, 64)
    )
    if not write_ranges(handle, ranges, timeout=60, queue_depth=8)[1]:
        raise SetupError("no write completed for 60 s")


def verify_volume(handle, block_count, get_version=lambda _: 0):
    """Return the indexes of the blocks that give an error, and of those with wrong contents."""
    unreadable_indexes, wrong_indexes = [], []

    def verify_range(first, count):
        try:
            data = handle.pread(count * BLOCK_SIZE, first * BLOCK_SIZE)
        except nbd.Error:
            if count == 1:
                unreadable_indexes.append(first)
            for index in range(first, first + count) if count > 1 else ():
                verify_range(index, 1)
            return
        wrong_indexes.extend(
            first + index
            for index in range(count)
            if data[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE]
            != make_block(first + index, get_version(first + index))
        )

    for first in range(0, block_count, 64):
        verify_range(first, min(64, block_count - first))
    return unreadable_indexes, wrong_indexes


def replace_cell(path, offset, contents=None):
    """Overwrite 4 KiB of a disk file, by default with random bytes. Return the previous bytes."""
    with open(path, "r+b", buffering=0) as file:
        previous = os.pread(file.fileno(), BLOCK_SIZE, offset)
        os.pwrite(file.fileno(), contents or os.urandom(BLOCK_SIZE), offset)
        os.fsync(file.fileno())
    return previous


def serve_disks(backing, mount_point):
    """Run a FUSE file system. While backing/NAME.bad holds an offset, reads of that 4 KiB sector
    of NAME fail with EIO. A write of the sector repairs it, as on a disk that remaps sectors.
    While backing/NAME.OPERATION exists, that operation fails, or hangs if the file holds "hang"."""
    from fusepy import FUSE, Operations

    def read_marker(path):
        try:
            with open(backing + path) as file:
                return file.read()
        except FileNotFoundError:
            return None

    def check_operation(path, operation):
        while (marker := read_marker(f"{path}.{operation}")) == "hang":
            time.sleep(0.1)
        if marker is not None:
            raise OSError(errno.EIO, operation)

    def covers_bad_sector(path, offset, length):
        marker = read_marker(path + ".bad")
        return bool(marker) and offset <= int(marker) < offset + length

    class Disks(Operations):
        use_ns = True

        def getattr(self, path, _descriptor=None):
            status = os.lstat(backing + path)
            return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

        def open(self, path, _flags):
            return os.open(backing + path, os.O_RDWR)

        def release(self, _path, descriptor):
            os.close(descriptor)

        def truncate(self, path, length, _descriptor=None):
            os.truncate(backing + path, length)

        def read(self, path, length, offset, descriptor):
            check_operation(path, "read")
            if covers_bad_sector(path, offset, length):
                raise OSError(errno.EIO, "unreadable sector")
            return os.pread(descriptor, length, offset)

        def write(self, path, data, offset, descriptor):
            if offset >= 8192 or read_marker(path + ".label") is None:
                check_operation(path, "write")
            if covers_bad_sector(path, offset, len(data)):
                os.unlink(backing + path + ".bad")
            return os.pwrite(descriptor, data, offset)

        def fsync(self, path, _is_data_only, _descriptor):
            check_operation(path, "fsync")

    FUSE(Disks(), mount_point, foreground=True, big_writes=True, direct_io=True)


class Attachment:
    """A `pairstore attach` process and one NBD connection to it."""

    count = 0

    def __init__(self, cluster, volume, *options):
        Attachment.count += 1
        self.socket_path = f"{cluster.directory}/{os.getpid()}-{Attachment.count}.sock"
        self.uri = f"nbd+unix:///{volume}?socket={self.socket_path}"
        with open(f"{cluster.directory}/log/gateway.log", "ab") as log:
            self.process = subprocess.Popen(
                cluster.make_command("attach", volume, "--socket", self.socket_path, *options),
                stdout=log,
                stderr=log,
            )
        cluster.attachments.append(self)
        self.cluster = cluster
        while not os.path.exists(self.socket_path):
            if self.process.poll() is not None:
                cluster.attachments.remove(self)
                raise SetupError(f"attach {volume} exited with {self.process.returncode}")
            time.sleep(0.003)
        self.handle = self.connect()

    def connect(self):
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.connect_uri(self.uri)
        return handle

    def close(self):
        self.process.terminate()
        try:
            self.process.wait(10)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
        self.cluster.attachments.remove(self)

    def __enter__(self):
        return self.handle

    def __exit__(self, *_):
        try:
            if self.handle.aio_in_flight() == 0:
                self.handle.shutdown()
        except nbd.Error:
            pass
        self.close()


class Cluster:
    """A `pairstore dev` cluster in a temporary directory."""

    def __init__(self, pool_size, journal_size, settings=None, data_disks_per_shelf=2):
        self.data_disks_per_shelf = data_disks_per_shelf
        self.directory = tempfile.mkdtemp(prefix="ps-")
        self.config_path = f"{self.directory}/cluster.toml"
        self.attachments = []
        self.file_system = None
        self.options = ["--pool-size", pool_size, "--journal-size", journal_size]
        for key, value in {"journal.sync": "false", **(settings or {})}.items():
            self.options += ["--set", f"{key}={value}"]

    def __enter__(self):
        try:
            self.run_dev("up", *self.options)
            if self.data_disks_per_shelf != 2:
                self.recreate_pools()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for attachment in list(self.attachments):
            attachment.process.kill()
            attachment.process.wait()
        self.run_dev("down", check=False)
        if self.file_system:
            self.file_system.kill()
            subprocess.run(["umount", "--lazy", f"{self.directory}/mount"])
        if log_directory := os.environ.get("PAIRSTORE_LOG_COPY"):
            shutil.copytree(f"{self.directory}/log", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def set_pool_key(self, key, value):
        """Set a key of every pool in the cluster file. A value of None removes it."""
        with open(self.config_path) as file:
            text = re.sub(rf"(?m)^{key} = .*\n", "", file.read())
        if value is not None:
            text = text.replace(
                "[[pairs.pools]]\n", f"[[pairs.pools]]\n{key} = {json.dumps(value)}\n"
            )
        with open(self.config_path, "w") as file:
            file.write(text)

    def recreate_pools(self):
        """Start again from empty directories, because `dev up` has no option for the disk count."""
        self.run_dev("down")
        self.set_pool_key("data_disks_per_shelf", self.data_disks_per_shelf)
        self.set_pool_key("data_disk_size", None)
        for name in os.listdir(self.directory):
            if name.startswith("pair0-") or name in ("etcd", "manager"):
                shutil.rmtree(f"{self.directory}/{name}")
        self.run_dev("up")

    def make_command(self, *arguments):
        return [BINARY, "--config", self.config_path, *map(str, arguments)]

    def run(self, *arguments, check=True):
        result = subprocess.run(
            self.make_command(*arguments), capture_output=True, text=True, timeout=200
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def run_dev(self, command, *arguments, check=True):
        return self.run("dev", command, self.directory, *arguments, check=check)

    def create_volume(self, name, size, *options):
        self.run("volume", "create", name, "--size", size, "--controller", "pair0-a", *options)

    def attach(self, volume, *options):
        return Attachment(self, volume, *options)

    def get_pool(self):
        return next(pool for pool in self.run_json("status")["pools"] if pool["name"] == POOL)

    def wait_for_pool(self, timeout=30, **expected):
        wait_until(
            lambda: expected.items() <= self.get_pool().items(), f"pool has {expected}", timeout
        )

    def wait_for_checkpoint(self, timeout=30):
        """Wait until the journal is empty, except for the padding that journal.sync leaves."""
        time.sleep(1.2)
        wait_until(lambda: self.get_pool()["journal_used_bytes"] <= 4096, "checkpoint", timeout)

    def get_disk_path(self, shelf_index, disk_index):
        return f"{self.directory}/pair0-shelf{shelf_index}/{POOL}-data{disk_index}.disk"

    def list_stripe_headers(self):
        """Return the stripe headers in the data disks of POOL, including those of freed
        segments.
        """
        headers = []
        for shelf_index in range(3):
            for disk_index in range(self.data_disks_per_shelf):
                path = self.get_disk_path(shelf_index, disk_index)
                with open(path, "rb") as file, mmap.mmap(
                    file.fileno(), 0, prot=mmap.PROT_READ
                ) as data:
                    offset, size = 0, len(data)
                    while offset < size:
                        try:
                            offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
                        except OSError:
                            break
                        end_offset = os.lseek(file.fileno(), offset, os.SEEK_HOLE)
                        for start in range(offset, end_offset, BLOCK_SIZE):
                            if data[start + 4:start + 8] != b"STRP":
                                continue
                            segment_id, first_row, count = struct.unpack_from(
                                "<QII", data, start + 16
                            )
                            tags = [
                                data[start + 36 + 20 * index:start + 52 + 20 * index]
                                for index in range(count)
                            ]
                            headers.append(
                                StripeHeader(segment_id, first_row, tags, shelf_index, path, start)
                            )
                        offset = end_offset
        return sorted(headers)

    def is_redundant(self):
        status = self.run_json("status")
        result = self.run("disk", "list", "--json", check=False)
        return (
            result.returncode == 0
            and all(
                disk["state"] == "online"
                for disk in json.loads(result.stdout)["disks"]
                if POOL in disk["name"]
            )
            and all(node["state"] == "up" for node in status["controllers"] + status["shelves"])
            and all(
                pool["state"] == "online"
                and pool["mirror_state"] == "in_sync"
                and pool["degraded_bytes"] == 0
                for pool in status["pools"]
            )
        )

    def wait_for_redundancy(self, timeout=60):
        wait_until(
            self.is_redundant, "every node is up, every disk online and degraded_bytes 0", timeout
        )

    def replace_shelf(self, shelf_index):
        """Follow docs/runbook.md: start the shelf with an empty directory, and wait for its
        rebuild.
        """
        shelf = f"pair0-shelf{shelf_index}"
        self.run_dev("kill", shelf)
        shutil.rmtree(f"{self.directory}/{shelf}")
        os.mkdir(f"{self.directory}/{shelf}")
        self.run_dev("start", shelf)
        time.sleep(1)
        self.wait_for_redundancy()

    def mount_failing_disks(self):
        """Serve the data disks of POOL through FUSE. Their contents are then in backing/."""
        self.run_dev("down")
        backing, mount_point = f"{self.directory}/backing", f"{self.directory}/mount"
        os.mkdir(backing)
        os.mkdir(mount_point)
        for shelf_index in range(3):
            for disk_index in range(self.data_disks_per_shelf):
                path = self.get_disk_path(shelf_index, disk_index)
                os.rename(path, f"{backing}/{shelf_index}-{disk_index}")
                os.symlink(f"{mount_point}/{shelf_index}-{disk_index}", path)
        self.file_system = multiprocessing.Process(target=serve_disks, args=(backing, mount_point))
        self.file_system.start()
        wait_until(lambda: os.path.ismount(mount_point), "FUSE is mounted")
        self.run_dev("up")

    def set_disk_fault(self, shelf_index, disk_index, operation, fault):
        """Make an operation of a disk in mount_failing_disks() "fail" or "hang".

        None ends the fault.
        """
        path = f"{self.directory}/backing/{shelf_index}-{disk_index}.{operation}"
        if fault is None:
            os.unlink(path)
            return
        with open(path + ".new", "w") as file:
            file.write(fault)
        os.rename(path + ".new", path)

    def start_rebuild(self, shelf_index):
        """Restart a shelf with empty data disks in mount_failing_disks()."""
        self.run_dev("kill", f"pair0-shelf{shelf_index}")
        for disk_index in range(self.data_disks_per_shelf):
            path = f"{self.directory}/backing/{shelf_index}-{disk_index}"
            size = os.path.getsize(path)
            os.truncate(path, 0)
            os.truncate(path, size)
        self.run_dev("start", f"pair0-shelf{shelf_index}")

    def read_log(self, node):
        with open(f"{self.directory}/log/{node}.log", errors="replace") as log:
            return log.read()
