"""Only `volume unfence`, `volume claim` or a forced attach lifts a fence.

An NVMe host is cut off. A replacement with its NQN and another Host Identifier takes the volume,
writes N and disconnects. The original returns and is refused as fenced. The operator then sets
--allow-multiple-addresses. The original connects again, and its write of O succeeds.
--control repeats `host set-nqn` without a change of the option.
--clear starts with the option, and clears it.
"""

import sys

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte

HAS_OPTION_AT_START = "--clear" in sys.argv


def set_address_option(cluster, host, is_set):
    cluster.run("host", "set-nqn", "db1", "--nqn", host.host.nqn, "--allow-nqn-alone",
                *(["--allow-multiple-addresses"] if is_set else []))


def connect_and_write(host, number, character):
    path = host.connect_path(0, f"127.0.1.{number}", f"machine{number}".encode())
    result = path.write_sector(character)
    path.disconnect()
    return result


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme", "db1", "records")
    set_address_option(cluster, host, HAS_OPTION_AT_START)
    assert connect_and_write(host, 10, "1") == "ok"
    assert connect_and_write(host, 20, "N") == "ok"
    assert connect_and_write(host, 10, "O") != "ok"
    set_address_option(cluster, host, HAS_OPTION_AT_START == IS_CONTROL)
    result = connect_and_write(host, 10, "O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)
