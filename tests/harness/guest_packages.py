"""Debian packages for a Guest that must not be installed here, or cannot be."""

import fcntl
import hashlib
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Callable, Sequence

from harness.cluster import CACHE_DIRECTORY

PACKAGE_DIRECTORY = CACHE_DIRECTORY / "guest-packages"
KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"


def unpack_packages(name: str, packages: Sequence[str]) -> Path:
    """Return a directory with the etc and the merged usr of packages. The first call downloads."""
    def download(directory: Path) -> None:
        subprocess.run(["apt-get", "-qq", "download", *packages], cwd=directory, check=True)

    # The guest runs them with this machine's libraries, so their versions are part of the key.
    versions = subprocess.check_output(["apt-get", "download", "--print-uris", *packages], cwd="/")
    return _unpack_once(f"{name}-{_compute_digest(versions)}", download)


def unpack_debian_13_packages(name: str, packages: Sequence[str]) -> Path:
    """The same with all dependencies, from this machine's mirror. See make_debian_13_command()."""
    def download(directory: Path) -> None:
        mirror = subprocess.check_output(
            ["apt-get", "indextargets", "--format", "$(REPO_URI)", "Codename: bookworm",
             "Label: Debian"], text=True).split()[0]
        (directory / "sources.list").write_text(f"deb [signed-by={KEYRING}] {mirror} trixie main\n")
        (directory / "lists").mkdir()
        settings = {"Etc::sourcelist": directory / "sources.list", "Etc::sourceparts": "-",
                    "State::lists": directory / "lists", "State::status": "/dev/null",
                    "Cache": directory, "Cache::archives": directory}
        command = ["apt-get", "-qq", *(f"-oDir::{key}={value}" for key, value in settings.items())]
        subprocess.run([*command, "update"], check=True)
        subprocess.run([*command, "-oDebug::NoLocking=1", "--download-only",
                        "--no-install-recommends", "install", *packages], check=True)

    return _unpack_once(f"{name}-{_compute_digest(repr(packages).encode())}", download)


def make_debian_13_command(directory: Path, program: str) -> str:
    """Return the command that runs directory/usr/program with the libraries beside it."""
    libraries = directory / "usr/lib/x86_64-linux-gnu"
    return shlex.join([f"{libraries}/ld-linux-x86-64.so.2", "--library-path", str(libraries),
                       f"{directory}/usr/{program}"])


def _compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:12]


def _unpack_once(name: str, download: Callable[[Path], None]) -> Path:
    directory = PACKAGE_DIRECTORY / name
    PACKAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (PACKAGE_DIRECTORY / f"{name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if directory.exists():
            return directory
        with tempfile.TemporaryDirectory(dir=PACKAGE_DIRECTORY) as scratch:
            download(Path(scratch))
            root = Path(scratch) / "root"
            for archive in Path(scratch).glob("*.deb"):
                subprocess.run(["dpkg", "-x", archive, root], check=True)
            for alias in filter(Path.exists, (root / "bin", root / "lib", root / "sbin")):
                subprocess.run(["cp", "-a", alias, root / "usr"], check=True)
                shutil.rmtree(alias)
            root.rename(directory)
    return directory
