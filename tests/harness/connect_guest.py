"""A Linux guest that runs `pairstore connect` over NVMe/TCP."""

import base64
import contextlib
import re
import subprocess
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.guest import Guest
from harness.nvme_host import NvmeHost
from harness.reproducer import make_cluster
from harness.stock_host import TARGET_ADDRESS

CONNECT_COMMAND = f"{BINARY} connect --config /run/host.toml"


def start_reachable_cluster(stack: contextlib.ExitStack, directory: Path) -> Cluster:
    """Start two pairs, whose controllers and manager a guest reaches at their own addresses."""
    subprocess.run(["ip", "address", "add", f"{TARGET_ADDRESS}/32", "dev", "lo"], check=True)
    cluster = stack.enter_context(make_cluster(directory))
    cluster.start("--pairs", 2, pool_size="128M", journal_size="16M",
                  settings={"tls.mode": "never", "journal.sync": "true"}).stop()
    tables = cluster.config_path.read_text().split("\n\n")
    cluster.config_path.write_text("\n\n".join(
        re.sub(r'(?m)^((nvme_|iscsi_)?address = ")127.0.0.1', rf"\g<1>{TARGET_ADDRESS}", table)
        if re.search(r"\[\[(managers|pairs.controllers)\]\]", table) else table
        for table in tables))
    cluster.run_dev("up")
    for pool in cluster.get_pools():
        cluster.run("giveback", pool["home_owner"])
    cluster.wait_for_pools(takeover_possible=True)
    return cluster


def start_host(stack: contextlib.ExitStack, cluster: Cluster, kernel_package: str) -> NvmeHost:
    guest = stack.enter_context(
        Guest(cluster.directory.parent / "guest", (), kernel_package, [BINARY.parent]))
    host = NvmeHost(cluster, guest)
    host.register("--allow-nqn-alone")
    encoded = base64.b64encode((cluster.directory / "guest.toml").read_bytes()).decode()
    guest.run(f"umask 077; echo {encoded} | base64 -d >/run/host.toml")
    return host


def start_connect_service(host: NvmeHost) -> None:
    host.guest.run(f"{CONNECT_COMMAND} --scan-interval 3s >/run/connect.log 2>&1 &")
