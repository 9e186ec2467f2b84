"""A host can activate a move's destination while the source still serves the volume.

Trigger: An NVMe host reads the move's ID from its standby mappings, and sends activate_import.
Effect: Two pools list the volume, until the manager cancels the move and abandons the copy.
--control sends a wrong ID.
"""

import struct

from harness.host_connection import QUERY_OPCODE, HostConnection, decode_fields
from harness.moves import list_moves, wait_for_awaited_host
from harness.native_protocol import COMMAND_OPCODE, encode_field, encode_fixed64_field
from harness.nvme_initiator import NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import list_volumes, start_site, try_command
from harness.waiting import poll_until

STANDBY_MAPPINGS_FIELD, STANDBY_MOVE_ID_FIELD = 500, 1
MOVE_FIELD, ACTIVATE_IMPORT_FIELD = 50, 11


def run_case(stack, directory):
    cluster = start_site(stack, directory, pair_count=2)
    cluster.create_volume("data", "4M")
    initiator = NvmeInitiator(cluster, "db1", "data")
    namespace_id = get_namespace_id(cluster, "data")
    path = initiator.connect_path("pair0-a")
    if path.write_sector(namespace_id, b"1") != 0:
        raise SetupError("the first write fails")
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    with HostConnection(initiator.host_file, pair_index=1) as connection:
        _, listing = connection.execute_request(QUERY_OPCODE, b"")
        standby = decode_fields(decode_fields(listing).get(STANDBY_MAPPINGS_FIELD, b""))
        if STANDBY_MOVE_ID_FIELD not in standby:
            return False, "the host does not learn the move's ID"
        (move_id,) = struct.unpack("<Q", standby[STANDBY_MOVE_ID_FIELD])
        move_id ^= 2 if IS_CONTROL else 0
        command = encode_field(MOVE_FIELD, encode_fixed64_field(1, move_id)
                               + encode_field(ACTIVATE_IMPORT_FIELD, b""))
        print("activate_import:", connection.execute_request(COMMAND_OPCODE, command))
    poll_until(lambda: not list_moves(cluster), 10)
    try_command(cluster, "move", "list")
    volumes = [(volume["name"], volume["pool"]) for volume in list_volumes(cluster)]
    return len(volumes) > 1 or not list_moves(cluster), f"the cluster has the volumes {volumes}"


run_scenario(run_case)
