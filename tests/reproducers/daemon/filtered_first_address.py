"""A host reaches a controller if one of its name's addresses works.

The cluster file has host names, and the nodes listen on IPv4. AAAA records are then published for
the two controllers, but the host's IPv6 packets are dropped. After each controller has crashed and
returned, the gateway must reconnect over IPv4. With --control, the host's IPv6 route rejects
packets instead.
"""

import signal
import time

from harness.cluster import CONTROLLERS
from harness.generated_site import (HOST_NAMES, IPV4_ADDRESSES, IPV6_ADDRESSES, run_command,
                                    run_site_script)
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL


def check_case(site):
    ipv4_lines = "".join(f"{address} {name}\n" for address, name in zip(IPV4_ADDRESSES, HOST_NAMES))
    site.replace_system_file("/etc/hosts", "127.0.0.1 localhost\n" + ipv4_lines)
    # An interface that has a global IPv6 address, and loses every packet.
    run_command("ip", "link", "add", "uplink", "type", "veth", "peer", "name", "switch")
    run_command("ip", "link", "set", "switch", "up")
    run_command("ip", "link", "set", "uplink", "arp", "off", "up")
    run_command("ip", "address", "add", "2001:db8::100/64", "dev", "uplink", "nodad")
    if IS_CONTROL:
        run_command("ip", "route", "add", "unreachable", "2001:db8::/120")
    site.generate_config(machines=HOST_NAMES).start_nodes()
    site.create_volume("data")
    # Only the gateway reads this file, so the storage nodes and the commands keep using IPv4.
    host_view = site.root / "hosts-of-gateway"
    host_view.write_text("127.0.0.1 localhost\n" + ipv4_lines)
    gateway = site.start_gateway(
        "data",
        prefix=[
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {host_view} /etc/hosts; exec "$@"',
            "sh",
        ],
    )
    writer = OverwritingWriter(gateway.uri)
    with host_view.open("a") as file:
        file.writelines(
            f"{address} {name}\n" for address, name in zip(IPV6_ADDRESSES[:2], HOST_NAMES)
        )
    for controller in CONTROLLERS:
        site.stop_node(controller, signal.SIGKILL)
        time.sleep(2)
        site.start_node(controller)
        site.wait_for_redundancy()
        time.sleep(3)
    has_bug, summary = writer.verify_progress(40)
    return has_bug, f"the pool is {site.get_pool()['state']}; {summary}"


run_site_script(check_case)
