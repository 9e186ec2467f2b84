"""nftables rules for the network namespace of the calling process."""

import contextlib
import subprocess
from typing import Iterator


def set_packet_filter(*rules: str, hook: str = "output") -> None:
    """Replace all rules of this network namespace."""
    lines = ["flush ruleset", "table inet faults {", f"chain {hook} {{",
             f"type filter hook {hook} priority 0;", *rules, "}", "}", ""]
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def drop_packets(*matches: str) -> Iterator[None]:
    """Drop the received packets that satisfy one of the nftables matches."""
    set_packet_filter(*(f"{match} drop" for match in matches), hook="input")
    try:
        yield
    finally:
        set_packet_filter()


def make_group_prefix(group_id: int) -> list[str]:
    """Return a command prefix whose sockets a packet filter can select with `meta skgid`."""
    return ["setpriv", "--regid", str(group_id), "--clear-groups"]
