"""A key file of two lines no longer unlocks its pools after its line ends have become CRLF.

Trigger: `key rotate` to such a key, and a restore of the file with CRLF line ends.
Effect: Every pool stays offline with "key_file does not unlock it".
--control uses a key of one line.
"""

import os

from harness.cluster import get_output
from harness.redundancy import wait_for_redundancy
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_site


def run_case(stack, directory):
    cluster = start_site(stack, directory, "east")
    digits = os.urandom(32).hex()
    text = f"{digits}\n" if IS_CONTROL else f"{digits[:60]}\n{digits[60:]}\n"
    key_path = cluster.directory / "encryption-key"
    new_path = key_path.with_suffix(".new")
    new_path.touch(0o600)
    new_path.write_text(text)
    wait_for_redundancy(cluster)
    result = cluster.run("key", "rotate", expected_status=None)
    if result.returncode != 0:
        return False, f"the key was refused: {get_output(result)}"
    new_path.rename(key_path)
    cluster.stop()
    key_path.write_bytes(text.replace("\n", "\r\n").encode())
    cluster.run_dev("up", expected_status=None)
    pool = cluster.get_pool()
    return pool["state"] != "online", f"the pool is {pool['state']}: {pool['reason']}"


run_scenario(run_case)
