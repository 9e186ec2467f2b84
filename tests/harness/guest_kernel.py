"""Debian's kernels, unpacked in the cache directory, and an initramfs to boot them with."""

import fcntl
import lzma
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.cluster import CACHE_DIRECTORY

LINUX_6_1 = "linux-image-amd64"
LINUX_6_12 = "linux-image-6.12-amd64"

KERNEL_DIRECTORY = CACHE_DIRECTORY / "kernels"
BOOT_MODULES = ("virtio_pci", "virtio_net", "virtio_console", "9pnet_virtio", "9p")
BUSYBOX = "/bin/busybox"


def read_output(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


class GuestKernel:
    """The kernel that metapackage currently depends on."""

    def __init__(self, metapackage: str) -> None:
        dependencies = read_output("apt-cache", "depends", metapackage)
        package = re.findall(r": (linux-image-\S+)", dependencies)[0]
        self._release = package.removeprefix("linux-image-")
        self.directory = KERNEL_DIRECTORY / self._release
        self.image_path = self.directory / "vmlinuz"
        KERNEL_DIRECTORY.mkdir(parents=True, exist_ok=True)
        with (KERNEL_DIRECTORY / f"{self._release}.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not self.directory.exists():
                self._download(package)

    def write_initramfs(self, path: Path) -> None:
        with tempfile.TemporaryDirectory() as name, path.open("wb") as archive:
            root = Path(name)
            (root / "busybox").mkdir()
            shutil.copy(BUSYBOX, root / "busybox")
            for applet in set(read_output(BUSYBOX, "--list").split()) - {"busybox"}:
                (root / "busybox" / applet).symlink_to("busybox")
            shutil.copy(Path(__file__).with_name("guest_init.sh"), root / "init")
            (root / "boot").mkdir()
            for index, module in enumerate(self._list_boot_modules()):
                content = module.read_bytes()
                if module.suffix == ".xz":
                    content = lzma.decompress(content)
                (root / "boot" / f"{index:02}.ko").write_bytes(content)
            command = f"find . | {BUSYBOX} cpio -o -H newc"
            subprocess.run(command, shell=True, cwd=root, stdout=archive, check=True)

    def _list_boot_modules(self) -> list[Path]:
        """Return BOOT_MODULES and their dependencies, in load order."""
        output = read_output("/sbin/modprobe", "-d", self.directory, "-S", self._release,
                             "--show-depends", "--all", *BOOT_MODULES)
        return [Path(path) for path in dict.fromkeys(re.findall(r"insmod (\S+)", output))]

    def _download(self, package: str) -> None:
        with tempfile.TemporaryDirectory(dir=KERNEL_DIRECTORY) as name:
            scratch = Path(name)
            subprocess.run(["apt-get", "-qq", "download", package], cwd=scratch, check=True)
            read_output("dpkg", "-x", next(scratch.glob("*.deb")), scratch / "package")
            result = scratch / "result"
            (result / "lib").mkdir(parents=True)
            next(scratch.glob("package/boot/vmlinuz-*")).rename(result / "vmlinuz")
            next(scratch.glob("package/**/lib/modules")).rename(result / "lib" / "modules")
            read_output("/sbin/depmod", "-b", result, self._release)
            result.rename(self.directory)
