"""A reconnecting process never reaches another volume.

Case: a process writes the default export of a gateway for 'records' through a symbolic link. The
gateway is replaced by one for 'images', whose socket is in another directory, and the link is
changed. The same process reconnects to the same URI, and its write lands in 'images'.

--control has both sockets in one directory.
"""

import tempfile
from pathlib import Path

from known_case_support import (BLOCK_SIZE, IS_CONTROL, VOLUME, Gateway, nbd, read_volume,
                                run_script, start_cluster)

DATA = b"r" * BLOCK_SIZE


def run_case():
    with start_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        link_path = Path(directory) / "nbd.sock"

        def start_gateway(volume):
            socket_directory = Path(directory) / ("sockets" if IS_CONTROL else volume)
            socket_directory.mkdir(exist_ok=True)
            link_path.unlink(missing_ok=True)
            link_path.symlink_to(socket_directory / f"{volume}.sock")
            return Gateway(cluster, [volume], socket_path=link_path.readlink())

        def write_default_export():
            handle = nbd.NBD()
            handle.connect_uri(f"nbd+unix:///?socket={link_path}")
            handle.pwrite(DATA, 0)
            return handle

        for name in (VOLUME, "images"):
            cluster.create_volume(name, "4M")
        with start_gateway(VOLUME):
            handle = write_default_export()
        del handle  # It stays connected until the gateway has exited.
        with start_gateway("images"):
            try:
                write_default_export()
            except nbd.Error as error:
                return False, f"the reconnecting process is refused: {error}"
        data = read_volume(cluster, BLOCK_SIZE, 0, "images")
        return data == DATA, f"the write for '{VOLUME}' succeeded, and 'images' holds {data[:4]!r}"


run_script(run_case)
