"""Fills the cache with the files that most guests need."""

from harness.guest import make_qemu_command
from harness.guest_kernel import LINUX_6_1, LINUX_6_12, GuestKernel
from harness.guest_packages import unpack_packages
from harness.iscsi_host import GUEST_PACKAGES


def download_guest_files() -> None:
    """A script calls this before it enters its network namespace, which has no route."""
    for kernel_package in (LINUX_6_1, LINUX_6_12):
        GuestKernel(kernel_package)
    make_qemu_command()
    unpack_packages("iscsi", GUEST_PACKAGES)


if __name__ == "__main__":
    download_guest_files()
