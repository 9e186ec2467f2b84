"""A read-only attach does not affect the volume's writer.

Two containers of one machine each have their own directory at the same path, as with /run. A
read-only `attach` in the second fences the first one's gateway, whose requests then all fail.
--control gives the second gateway's socket another name.
"""

import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    host = register_host(cluster, "db1", "records")
    (directory / "run").mkdir()

    def start_container(name, socket_name, *options):
        (directory / name).mkdir()
        view = host.with_prefix(["unshare", "--mount", "sh", "-ec",
                                 'mount --bind "$1" "$2"; shift 2; exec "$@"', "sh",
                                 directory / name, directory / "run"])
        path = directory / name / socket_name
        start_gateway(stack, view, "records", directory / "run" / socket_name, *options,
                      visible_path=lambda _: path)
        return connect_nbd(path, "records")

    writer = start_container("database", "pairstore.sock")
    writer.pwrite(make_block("1"), 0)
    reader = start_container("backup", "other.sock" if IS_CONTROL else "pairstore.sock",
                             "--read-only")
    reader.pread(4096, 0)
    time.sleep(0.5)
    try:
        writer.pwrite(make_block("2"), 0)
    except nbd.Error as error:
        return True, f"after the read-only attach, the running writer gets {error.errno}"
    return False, "the writer still writes"


run_scenario(run_case)
