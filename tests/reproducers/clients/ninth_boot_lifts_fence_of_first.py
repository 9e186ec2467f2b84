"""Only `volume unfence`, `attach --force` or `volume claim` lifts a fence.

Case: a machine's gateway dies, and a clone of the machine takes the volume, which fences the
original's boot. The clone then crashes and reboots eight times, and exits in order. The original,
which still runs its fenced boot, starts a gateway and overwrites the clone's data, without any
operator command.

--control reboots the clone seven times.
"""

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME, read_volume
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE


def write_block(machine, value, crashes):
    with Gateway(machine, [VOLUME]) as gateway:
        handle = gateway.connect(VOLUME)
        handle.pwrite(value * BLOCK_SIZE, 0)
        if crashes:
            gateway.process.kill()
        else:
            handle.shutdown()


def run_case():
    with start_manual_cluster({"detection.host_timeout": "500ms"}) as cluster:
        cluster.create_volume(VOLUME, "4M")
        original = make_machine(cluster, "db1")
        write_block(original, b"o", crashes=True)
        boot_count = 8 if IS_CONTROL else 9
        for index in range(boot_count):
            write_block(make_machine(cluster, "db1"), b"c", crashes=index + 1 < boot_count)
        try:
            write_block(original, b"s", crashes=False)
        except (AssertionError, nbd.Error) as error:
            if "fenced" not in str(error):
                raise
            return False, "the fenced boot is refused"
        return (
            True,
            (
                "the fenced boot attached and wrote, and the volume holds "
                f"{read_volume(cluster, BLOCK_SIZE, 0)[:4]!r} instead of b'cccc'"
            ),
        )


run_script(run_case)
