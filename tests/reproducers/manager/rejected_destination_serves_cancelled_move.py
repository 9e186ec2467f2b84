"""After `move cancel --accept-data-loss`, no write to the abandoned copy is acknowledged.

After a move's cutover, a firewall rejects the manager's connections to the destination, which keeps
running. The command takes that for stopped controllers, and returns the volume to the source. An
attached host keeps writing to the destination, and the source's copy lacks those writes.

--control has no firewall, so the command is refused.
"""

from harness.reproducer import run_script
from unreachable_destination_serves_cancelled_move import run_case

run_script(lambda: run_case(verdict="reject with tcp reset", options=()))
