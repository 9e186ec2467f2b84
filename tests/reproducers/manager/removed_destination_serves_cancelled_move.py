"""After `move cancel --accept-data-loss`, no write to the abandoned copy is acknowledged.

After a move's cutover, the manager loses its route to the destination, which keeps running. The
operator removes that pair and cancels the move. An attached host keeps writing to the destination,
and the source's copy lacks those writes.

--control keeps the route and the pair, so the command is refused.
"""

import contextlib

from harness.pairs import delete_pair_from_cluster_file
from harness.reproducer import IS_CONTROL, run_script
from unreachable_destination_serves_cancelled_move import run_case


@contextlib.contextmanager
def remove_destination(cluster):
    original_text = cluster.config_path.read_text()
    try:
        if not IS_CONTROL:
            delete_pair_from_cluster_file(cluster, "pair1")
            cluster.run("pair", "remove", "pair1")
        yield
    finally:
        cluster.config_path.write_text(original_text)  # `dev` stops only the listed nodes.


run_script(lambda: run_case(cancel_context=remove_destination, options=()))
