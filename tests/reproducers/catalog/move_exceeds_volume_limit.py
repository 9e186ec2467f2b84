# Extended: it fills a pool with 16,383 volumes.
"""A move and a replication add volumes to a pool that has its limit of 16,384.

Trigger: a pool has 16,383 volumes. It receives a replication of three volumes, and then a moved
volume.
Effect: both succeed, and the pool has 16,387 volumes. It still serves them, also after a restart.
--control starts with 16,380 volumes.
"""

from harness.cluster import POOL
from harness.native_protocol import encode_field, execute_commands
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import list_volumes, start_sites, try_command
from harness.sites import get_replication
from harness.units import MIB
from harness.waiting import poll_until

MAX_VOLUME_COUNT = 16384
CREATE_VOLUME_FIELD = 3


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="2G")
    west.create_volume("filler", "1G", "pair0-b", ("--reserve",))
    west.create_volume("moved", "1M", "pair0-b")
    execute_commands(west, (
        encode_field(CREATE_VOLUME_FIELD, encode_field(1, f"v{index}") + encode_field(2, MIB))
        for index in range(MAX_VOLUME_COUNT - (4 if IS_CONTROL else 1))))
    options = [word for name in "abc" for word in ("--volume", east.create_volume(name, "1M"))]
    if try_command(east, "replication", "create", "records", *options, "--to", "west",
                   "--every", "1s"):
        poll_until(lambda: get_replication(west, "records").get("recovery_point"), 15)
    try_command(west, "volume", "move", "moved", "--to", "pair0-a")
    volume_count = len(list_volumes(west, "--pool", POOL))
    return volume_count > MAX_VOLUME_COUNT, f"{POOL} has {volume_count} volumes"


run_scenario(run_case)
