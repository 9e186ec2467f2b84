"""A read-only attach does not affect the volume's writer.

Two containers each have their own directory at the same path. The writing gateway of the first is
paused while the second runs a read-only `attach`. After it resumes, all its requests fail.
--control leaves out the pause.
"""

import signal

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    host = register_host(cluster, "db1", cluster.create_volume("records"))
    (directory / "run").mkdir()

    def start_container(name, *options):
        (directory / name).mkdir()
        view = host.with_prefix(["unshare", "--mount", "sh", "-ec",
                                 'mount --bind "$1" "$2"; shift 2; exec "$@"', "sh",
                                 directory / name, directory / "run"])
        path = directory / name / "pairstore.sock"
        gateway = start_gateway(stack, view, "records", directory / "run" / path.name, *options,
                                visible_path=lambda _: path)
        return gateway, connect_nbd(path, "records")

    gateway, writer = start_container("database")
    writer.pwrite(make_block("1"), 0)
    if not IS_CONTROL:
        gateway.send_signal(signal.SIGSTOP)
    start_container("backup", "--read-only")[1].pread(4096, 0)
    gateway.send_signal(signal.SIGCONT)
    try:
        writer.pwrite(make_block("2"), 0)
    except nbd.Error as error:
        return True, f"after the read-only attach, the writer gets {error.errno}"
    return False, "the writer still writes"


run_scenario(run_case)
