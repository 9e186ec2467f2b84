"""Discovery never announces a wildcard address, which no host can connect to.

Both controllers get an iscsi_address and an nvme_address on 0.0.0.0. Either the cluster file must
be refused, or iSCSI discovery must list real addresses. With --control, the addresses are the
controllers'.
"""

import os
import re
import tomllib

from harness.cluster import get_output
from harness.generated_site import IPV4_ADDRESSES, run_command, run_site_script
from harness.reproducer import IS_CONTROL, SetupError


def check_case(site):
    site.generate_config()
    for index, address in enumerate(IPV4_ADDRESSES[:2]):
        host = address if IS_CONTROL else "0.0.0.0"
        line = f'link_address = "{address}:7602"'
        site.config_path.write_text(
            site.config_path.read_text().replace(
                line,
                (
                    f'{line}\niscsi_address = "{host}:{3260 + 10 * index}"\n'
                    f'nvme_address = "{host}:{4420 + 10 * index}"'
                ),
            )
        )
    validation = site.run("config", "validate", expected_status=None)
    if validation.returncode != 0:
        if IS_CONTROL:
            raise SetupError(get_output(validation))
        return (
            False,
            f"the cluster file is refused: {get_output(validation).replace(str(site.root), '')}",
        )
    site.start_nodes()
    host_path = site.root / "host.toml"
    iqn = "iqn.2027-01.test.example:host"
    site.run("host", "create", "database", "--output", host_path, "--iqn", iqn)
    site.create_volume("data")
    site.run("volume", "map", "data", "database")
    secret = tomllib.loads(host_path.read_text())["host"]["iscsi_secret"]
    discovery = run_command(
        "timeout",
        "20",
        "iscsi-ls",
        "-i",
        iqn,
        f"iscsi://{IPV4_ADDRESSES[0]}:3260",
        capture_output=True,
        text=True,
        env={**os.environ, "LIBISCSI_CHAP_USERNAME": "database", "LIBISCSI_CHAP_PASSWORD": secret},
    )
    portals = sorted(re.findall(r"Portal:(\S+),", discovery.stdout))
    return any(portal.startswith("0.0.0.0") for portal in portals), f"discovery lists {portals}"


run_site_script(check_case)
