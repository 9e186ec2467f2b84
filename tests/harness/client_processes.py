"""Gateways and programs of libpairstore as child processes that an ExitStack ends."""

import contextlib
import socket
import subprocess
from pathlib import Path
from typing import Any, Callable, Optional, Sequence

import nbd

from harness.cluster import BINARY, REPOSITORY_ROOT, Cluster
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

# The host ports of the two pools of a default `dev up` cluster, by controller.
HOST_PORTS = {"pair0-a": (7600, 7601), "pair0-b": (7604, 7605)}

Process = subprocess.Popen[Any]


def start_process(stack: contextlib.ExitStack, command: Sequence[object],
                  **options: Any) -> Process:
    process = subprocess.Popen([str(word) for word in command], **options)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def is_listening(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(path)) == 0


def start_gateway(stack: contextlib.ExitStack, view: Cluster, volume: str, socket_path: Path,
                  *arguments: object, visible_path: Optional[Callable[[int], Path]] = None
                  ) -> Process:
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

    def is_ready() -> bool:
        if process.poll() is not None:
            raise RuntimeError(f"attach exited: {log_path.read_text()[-1000:]}")
        return is_listening(path)

    wait_until(is_ready, f"a gateway listens on {socket_path}", interval=0.02)
    return process


def stop_gateway(process: Process) -> None:
    process.terminate()
    process.wait(30)


def connect_nbd(socket_path: Path, volume: str) -> Any:
    handle = nbd.NBD()
    handle.set_export_name(volume)
    handle.connect_unix(str(socket_path))
    return handle


def make_block(text: str) -> bytes:
    return text.encode().ljust(BLOCK_SIZE, b"\0")


def describe_block(block: bytes) -> str:
    return bytes(block).rstrip(b"\0").decode(errors="replace")[:40] or "zeros"


def build_program(directory: Path, source: str) -> Path:
    """Compile source against libpairstore and return the program's path."""
    source_path = directory / "program.cc"
    source_path.write_text(source)
    program_path = directory / "program"
    subprocess.run(
        [
            "g++",
            "-std=c++23",
            "-O1",
            f"-I{REPOSITORY_ROOT}/include",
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
