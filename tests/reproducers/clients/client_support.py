"""Shared set-up: a local cluster in a private network namespace, gateways and packet filters."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness.cluster import Cluster

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
IS_CONTROL = "--control" in sys.argv
# The host ports of the two pools of a default `dev up` cluster, by controller.
HOST_PORTS = {"pair0-a": (7600, 7601), "pair0-b": (7604, 7605)}
BLOCK_SIZE = 4096


def run_scenario(scenario):
    """Run scenario(stack, directory), which returns (is_bug, message), in a new network
    namespace.
    """
    if not os.environ.get("PAIRSTORE_PRIVATE_NETWORK"):
        os.environ["PAIRSTORE_PRIVATE_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ps-")))
            is_bug, message = scenario(stack, directory)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(("BUG: " if is_bug else "OK: ") + message)
    sys.exit(1 if is_bug else 0)


def start_cluster(stack, directory, *arguments, settings=None, **sizes):
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=BINARY))
    sizes = {"pool_size": "256M", "journal_size": "16M", **sizes}
    return cluster.start(*arguments, settings={"journal.sync": "true", **(settings or {})}, **sizes)


def register_host(cluster, name, *volumes):
    """Return a view of cluster with the host file of a new host."""
    path = cluster.directory / f"{name}.toml"
    cluster.run("host", "create", name, "--output", path)
    for volume in volumes:
        cluster.run("volume", "map", volume, name)
    return Cluster(cluster.directory, binary=BINARY, host_file=path)


def start_process(stack, command, **options):
    process = subprocess.Popen([str(word) for word in command], **options)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def is_listening(path):
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(path)) == 0


def wait_until(condition, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s: {description}")
        time.sleep(0.02)
    return result


def start_gateway(stack, view, volume, socket_path, *arguments, visible_path=None):
    """Run `pairstore attach` and wait for its socket. visible_path maps its PID to that socket."""
    log_path = view.directory / "log" / "gateway.log"
    with log_path.open("ab") as log_file:
        process = start_process(
            stack,
            view.make_command("attach", volume, "--socket", socket_path, *arguments),
            stdout=log_file,
            stderr=log_file,
        )
    path = visible_path(process.pid) if visible_path else socket_path

    def is_ready():
        if process.poll() is not None:
            raise RuntimeError(f"attach exited: {log_path.read_text()[-1000:]}")
        return is_listening(path)

    wait_until(is_ready, f"a gateway listens on {socket_path}")
    return process


def stop_gateway(process):
    process.terminate()
    process.wait(30)


def connect_nbd(socket_path, volume):
    import nbd

    handle = nbd.NBD()
    handle.set_export_name(volume)
    handle.connect_unix(str(socket_path))
    return handle


def make_block(text):
    return text.encode().ljust(BLOCK_SIZE, b"\0")


def describe_block(block):
    return bytes(block).rstrip(b"\0").decode(errors="replace")[:40] or "zeros"


def make_group_prefix(group_id):
    """Return a command prefix whose sockets a packet filter can select with `meta skgid`."""
    return ["setpriv", "--regid", str(group_id), "--clear-groups"]


def set_packet_filter(*rules):
    """Replace the output rules of this network namespace."""
    text = (
        "flush ruleset\ntable inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def build_program(directory, source):
    """Compile source against libpairstore and return the program's path."""
    source_path = directory / "program.cc"
    source_path.write_text(source)
    program_path = directory / "program"
    subprocess.run(
        [
            "g++",
            "-std=c++23",
            "-O1",
            "-Iinclude",
            source_path,
            f"-L{BINARY.parent}",
            "-lpairstore",
            f"-Wl,-rpath,{BINARY.parent}",
            "-pthread",
            "-o",
            program_path,
        ],
        check=True,
    )
    return program_path
