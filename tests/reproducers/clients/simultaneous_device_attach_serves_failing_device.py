# Extended: it starts a Linux guest.
"""Of several gateways that start at once for one unshared volume, one serves it.

Trigger: the same `attach records --device /dev/nbd0` runs twice at once, as when an operator runs
it while pairstore-device@.service is starting. It shows in some attempts.
Effect: one exits with "address already in use". The other logs "serving records on /dev/nbd0", but
every write to the device fails with EIO.
--control starts the second command once the first serves.
"""

from harness.guest import HOST_ADDRESS, Guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

ATTEMPT_COUNT = 2 if IS_CONTROL else 16


def make_attach_command(host):
    path = host.directory / "guest.toml"
    text = host.config_path.read_text().replace('mode = "auto"', 'mode = "never"')
    path.write_text(text.replace("127.0.0.1", HOST_ADDRESS))
    path.chmod(0o600)
    return f"{host.binary} --config {path} attach records --device /dev/nbd0"


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    command = make_attach_command(register_host(cluster, "db1", cluster.create_volume("records")))
    guest = stack.enter_context(Guest(directory / "guest", cluster.command_prefix, LINUX_6_1,
                                      [cluster.binary.parent, cluster.directory], ()))
    guest.run("modprobe nbd")
    wait_for_service = "until grep -q serving /run/1.log /run/2.log; do sleep 0.1; done"
    for attempt in range(ATTEMPT_COUNT):
        output = guest.run(f"""set +e; : >/run/1.log; : >/run/2.log
            {command} >/run/1.log 2>&1 & first=$!
            {wait_for_service if IS_CONTROL else ""}
            {command} >/run/2.log 2>&1 & second=$!
            {wait_for_service}; sleep 2
            dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 oflag=direct 2>&1 || echo WRITE FAILED
            cat /run/1.log /run/2.log; kill $first $second 2>/dev/null; wait; true""", timeout=60)
        if "WRITE FAILED" in output:
            print(output)
            return True, f"in attempt {attempt + 1}, the served device failed a write"
    return False, f"the device was writable in all {ATTEMPT_COUNT} attempts"


download_guest_files()
run_scenario(run_case)
