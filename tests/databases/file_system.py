"""A file system on a volume, through nbdfuse and a loop device, so that no NBD driver is needed."""

import contextlib
import subprocess
from pathlib import Path
from typing import Iterator

from harness.namespace import Namespace
from harness.waiting import wait_until
from interop.tools import run_tool

CHECK_COMMANDS = {"ext4": ["e2fsck", "-f", "-n"], "xfs": ["xfs_repair", "-n"]}


class FileSystem:
    """Mounted only in namespace: a namespace of another test would keep a copy of the mount."""

    def __init__(self, namespace: Namespace, type_name: str, uri: str, mount_point: Path) -> None:
        self.mount_point = mount_point
        self._prefix = namespace.command_prefix
        self._type_name = type_name
        self._uri = uri
        mount_point.mkdir(exist_ok=True)

    def format_volume(self) -> None:
        with self._attach_device() as device:
            run_tool(f"mkfs.{self._type_name}", "-q", device)

    def check_consistency(self) -> None:
        with self._attach_device() as device:
            run_tool(*CHECK_COMMANDS[self._type_name], device)

    @contextlib.contextmanager
    def mount_volume(self) -> Iterator[None]:
        """Each mount has a new device, and so an empty page cache."""
        with self._attach_device() as device:
            run_tool(*self._prefix, "mount", device, self.mount_point)
            try:
                yield
            finally:
                run_tool(*self._prefix, "umount", self.mount_point)

    def drop_cached_pages(self) -> None:
        run_tool(*self._prefix, "find", self.mount_point, "-ignore_readdir_race", "-size", "+1M",
                 "-exec", "dd", "if={}", "iflag=nocache", "count=0", ";")

    def simulate_host_crash(self) -> None:
        """Stop all writes to the volume, without flushing data or the file system's journal."""
        run_tool(*self._prefix, "xfs_io", "-x", "-c", "shutdown", self.mount_point)

    @contextlib.contextmanager
    def _attach_device(self) -> Iterator[str]:
        fuse_directory = self.mount_point.with_suffix(".fuse")
        fuse_directory.mkdir(exist_ok=True)
        image_path, ready_path = fuse_directory / "image", fuse_directory.with_suffix(".pid")
        ready_path.unlink(missing_ok=True)
        with contextlib.ExitStack() as cleanup:
            nbdfuse = cleanup.enter_context(subprocess.Popen(
                [*self._prefix, "nbdfuse", "--pidfile", ready_path, image_path, self._uri]))
            cleanup.callback(nbdfuse.kill)
            wait_until(ready_path.exists, "nbdfuse is ready")
            cleanup.callback(run_tool, *self._prefix, "umount", "--lazy", fuse_directory)
            device = run_tool(*self._prefix, "losetup", "--find", "--show", "--direct-io=on",
                              image_path).strip()
            cleanup.callback(run_tool, "losetup", "--detach", device)
            yield device
