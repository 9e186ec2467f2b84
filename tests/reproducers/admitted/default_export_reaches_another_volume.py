"""A reconnecting process gets a refused handshake if its volume is not exported, and never reaches
another volume.

Case: no node fails. A process writes the default export of a gateway for 'records' through a
symbolic link. The gateway is replaced by one for 'images' on another socket, and the link is
changed. The same process reconnects to the same URI, and its write lands in 'images'.

--idle-close uses one socket path and no link. The process closes its idle connection without
NBD_CMD_DISC before the gateway is replaced.
--control uses one socket path and no link, and the process is connected when the gateway exits.
"""

import sys
import tempfile
import time
from pathlib import Path

from known_case_support import (BLOCK_SIZE, IS_CONTROL, VOLUME, Gateway, nbd, read_volume,
                                run_script, start_cluster)

DATA = b"r" * BLOCK_SIZE


def connect_default_export(path):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///?socket={path}")
    return handle


def run_case():
    closes_idle_connection = "--idle-close" in sys.argv and not IS_CONTROL
    uses_link = not IS_CONTROL and not closes_idle_connection
    with start_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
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
            if closes_idle_connection:
                del handle
                time.sleep(0.5)
        with start_gateway("images"):
            try:
                connect_default_export(client_path).pwrite(DATA, 0)
            except nbd.Error as error:
                return False, f"the reconnecting process is refused: {error}"
        data = read_volume(cluster, BLOCK_SIZE, 0, "images")
        return data == DATA, f"the write for '{VOLUME}' succeeded, and 'images' holds {data[:4]!r}"


run_script(run_case)
