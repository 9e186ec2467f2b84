# Known issue: shows in every run.
"""A reconnecting process gets a refused handshake if its volume is not exported, and never reaches
another volume.

Case: no node fails. A process writes the default export of a gateway for 'records' through a
symbolic link. The gateway is replaced by one for 'images' on another socket, and the link is
changed. The same process reconnects to the same URI, and its write lands in 'images'.

--control uses one socket path and no link, and the process is connected when the gateway exits.
"""

import tempfile
from pathlib import Path

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME, read_volume
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

DATA = b"r" * BLOCK_SIZE


def connect_default_export(path):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///?socket={path}")
    return handle


def run_case():
    uses_link = not IS_CONTROL
    with start_manual_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        client_path = Path(directory) / "nbd.sock"

        def start_gateway(volume):
            if not uses_link:
                return Gateway(cluster, [volume], socket_path=client_path)
            client_path.unlink(missing_ok=True)
            client_path.symlink_to(Path(directory) / f"{volume}.sock")
            return Gateway(cluster, [volume], socket_path=client_path.readlink())

        for name in (VOLUME, "images"):
            cluster.create_volume(name, "4M")
        with start_gateway(VOLUME):
            handle = connect_default_export(client_path)
            handle.pwrite(DATA, 0)
        try:
            gateway = start_gateway("images")
        except AssertionError as error:
            assert "--reset" in str(error)
            return False, "the gateway for 'images' is refused"
        with gateway:
            connect_default_export(client_path).pwrite(DATA, 0)
        data = read_volume(cluster, BLOCK_SIZE, 0, "images")
        return data == DATA, f"the write for '{VOLUME}' succeeded, and 'images' holds {data[:4]!r}"


run_script(run_case)
