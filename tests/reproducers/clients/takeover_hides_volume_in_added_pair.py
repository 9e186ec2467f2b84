"""`attach` and `open_volume` wait for a takeover, also in a pair that the host file lacks.

A host's volume moves to a pair that was added after `host create`, where the host finds it through
the manager. The owner's machine then freezes. During the takeover, both clients report that the
volume does not exist or is not mapped, although the manager runs. The library goes on reporting
that for 10 s, also after the takeover.
--control runs `host export` before the fault.
"""

from harness.client_processes import start_gateway, stop_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

OWNER, PARTNER = "pair1-a", "pair1-b"
# With the adaptive timeouts, an idle machine's takeover can end within the lookup's 300 ms.
SETTINGS = {"detection.peer_timeout": "3s", "watchdog.hang_timeout": "3s"}


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M", settings=SETTINGS)
    cluster.create_volume("records", "4M")
    cluster.run("volume", "share", "records")
    host = register_sharing_host(cluster, "db1", "records")
    cluster.run_dev("add-pair")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("volume", "move", "records", "--to", OWNER)
    if IS_CONTROL:
        host.host_file.unlink()
        cluster.run("host", "export", "db1", "--output", host.host_file)
    cluster.wait_for_pools(takeover_possible=True)
    socket_path = directory / "records.sock"
    stop_gateway(start_gateway(stack, host, "records", socket_path))
    library = LibraryProcess(stack, directory, host)

    cluster.run_dev("pause", f"{OWNER}-watchdog", OWNER)
    library.process.stdin.write("open records\n")
    try:
        start_gateway(stack, host, "records", socket_path)
        attach_result = "ok"
    except RuntimeError as error:
        attach_result = str(error).splitlines()[-1]
    first_result = library.process.stdout.readline().strip()
    cluster.wait_for_pools(OWNER, current_owner=PARTNER, state="online")
    second_result = library.execute_command("open", "records")
    results = (attach_result, first_result, second_result)
    return any(result != "ok" for result in results), (
        "attach: {}\nopen_volume: {}\nopen_volume after the takeover: {}".format(*results))


run_scenario(run_case)
