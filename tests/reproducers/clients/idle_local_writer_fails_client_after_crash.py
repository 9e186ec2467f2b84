"""The only process that has ever written a volume resumes after a crash of its gateway.

QEMU (reconnect-delay) writes an unshared volume continuously. A second gateway of the machine has
attached the volume, and never had a client. QEMU's gateway is killed and started again. All of
QEMU's later writes fail with EPERM.
--dead-library replaces the second gateway with a library client that was killed before QEMU began.
--sigterm stops the gateway with SIGTERM. --control has no second writer.
"""

import subprocess
import sys

from client_support import (BINARY, IS_CONTROL, run_scenario, start_cluster, start_gateway,
                            start_process, wait_until)

WRITE_COUNT = 100000


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M")
    if "--dead-library" in sys.argv:
        library_client = start_process(
            stack,
            [BINARY.parent / "append_records", cluster.directory / "cluster.toml", "records"],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        wait_until(lambda: cluster.run_json("volume", "show", "records")["writers"],
                   "the library client attaches")
        library_client.kill()
        library_client.wait()
    elif not IS_CONTROL:
        start_gateway(stack, cluster, "records", directory / "standby.sock")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    input_path, output_path = directory / "commands.txt", directory / "qemu.txt"
    input_path.write_text("".join(f"write -P {index % 251} {index % 1000 * 4}k 4k\n"
                                  for index in range(WRITE_COUNT)))
    options = (f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
               "reconnect-delay=86400")
    start_process(stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options],
                  stdin=input_path.open(), stdout=output_path.open("w"), stderr=subprocess.STDOUT)

    def count_results(word):
        return output_path.read_text().count(word)

    wait_until(lambda: count_results("wrote") > 100, "QEMU writes")
    if "--sigterm" in sys.argv:
        gateway.terminate()
    else:
        gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", socket_path)
    expected_count = count_results("wrote") + 100
    wait_until(lambda: count_results("wrote") > expected_count or count_results("failed") > 100,
               "QEMU reconnects", 60)
    return count_results("failed") > 0, f"{count_results('failed')} of QEMU's writes failed"


run_scenario(run_case)
