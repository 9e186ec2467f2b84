"""An operator can map a volume to a remote, whose credential then reads and writes it.

Trigger: `volume map VOLUME remote.east` with an operator's token.
Effect: The credential of `remote export` attaches the volume.
--control omits the mapping.
"""

import json
import re

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import read_volume, start_site, try_command, write_volume
from harness.tokens import create_operator


def run_case(stack, directory):
    cluster = start_site(stack, directory, "west")
    cluster.create_volume("payroll", "4M")
    write_volume(cluster, "payroll", b"P" * 4096)
    cluster.run("remote", "export", "east", "--output", directory / "west.json")
    credential = json.loads((directory / "west.json").read_text())
    remote = register_host(cluster, "template")
    text = remote.config_path.read_text().replace('"template"', '"remote.east"')
    for key in ("credential_id", "secret"):
        text = re.sub(f'(?m)^{key} = .*', f'{key} = "{credential[key]}"', text)
    remote.config_path.write_text(re.sub(r"(?m)^nvme_.*secret = .*", "", text))
    operator = create_operator(cluster, "operator")
    if not IS_CONTROL and not try_command(operator, "volume", "map", "payroll", "remote.east"):
        return False, "the mapping is refused"
    try:
        contents = read_volume(remote, "payroll", 4096)
        write_volume(remote, "payroll", b"R" * 4096)
    except AssertionError as error:
        return False, f"the remote's credential is refused: {str(error).strip()[-160:]}"
    return True, f"the remote's credential read {contents[:4]}, and overwrote the volume"


run_scenario(run_case)
