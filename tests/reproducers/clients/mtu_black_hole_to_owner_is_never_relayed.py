"""A native or NBD host that cannot reach the owner is relayed by the partner after about 2 s.

The network uses jumbo frames. The route between one host and the owner starts to drop packets above
1,500 bytes, and the host's route to the partner stays sound. Its 4 KiB write is never answered:
each reconnect's small handshake succeeds, so the gateway never tries the relay. --control drops all
packets on that route instead.
"""

import contextlib
import time

from faults.isolated_pair import HOST, OTHER_HOST, OWNER, start_isolated_pair
from harness.gateway import Gateway
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script

OBSERVATION_SECONDS = 45


def check_pause():
    with start_isolated_pair(mtu=9000) as pair, contextlib.ExitStack() as stack:
        writers = []
        for index, machine in enumerate([HOST, *[OTHER_HOST] * 4]):
            volume = pair.cluster.create_volume(f"data{index}")
            writers.append(
                RandomWriter(
                    stack.enter_context(Gateway(pair.get_view(machine), [volume])),
                    volume,
                    rate=50 if machine == HOST else 500,
                )
            )
        time.sleep(2)
        condition = "" if IS_CONTROL else "ip length > 1500"
        pair.network.drop_packets([HOST], [OWNER], condition=condition)
        pair.network.drop_packets([OWNER], [HOST], condition=condition)
        time.sleep(1)
        write_count, deadline = writers[0].write_count, time.monotonic() + OBSERVATION_SECONDS
        while writers[0].write_count < write_count + 100 and time.monotonic() < deadline:
            time.sleep(0.2)
        pause, write_count = writers[0].get_longest_pause(), writers[0].write_count - write_count
        print(pair.cluster.run("host", "paths").stdout + pair.cluster.run("status").stdout)
        relay_count = pair.get_pool()["relay_count"]
        pair.network.heal()
    return (
        pause > PAUSE_LIMIT_SECONDS,
        (
            f"the host's write waited {pause:.1f} s; {write_count} writes completed during the"
            f" fault; relay_count is {relay_count}"
        ),
    )


run_script(check_pause)
