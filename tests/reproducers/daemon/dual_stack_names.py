"""A host without IPv6 reaches nodes whose names have an A and an AAAA record.

Every machine of the cluster file has both addresses, and its name resolves to both everywhere. The
host's IPv6 connections are rejected at once, so it falls back to IPv4. With --control, the names
have only A records.
"""

from harness.generated_site import (HOST_NAMES, IPV4_ADDRESSES, IPV6_ADDRESSES, run_command,
                                    run_site_script)
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL

HOST_GROUP_ID = 4242


def check_case(site):
    site.add_ipv6_addresses()
    addresses = IPV4_ADDRESSES + ([] if IS_CONTROL else IPV6_ADDRESSES)
    site.replace_system_file(
        "/etc/hosts",
        "127.0.0.1 localhost\n"
        + "".join(f"{address} {name}\n" for address, name in zip(addresses, HOST_NAMES * 2)),
    )
    site.generate_config(machines=HOST_NAMES).start_nodes()
    site.run("config", "validate")
    site.create_volume("data")
    run_command(
        "nft",
        "-f",
        "-",
        text=True,
        input=(
            "table ip6 faults {\nchain output {\ntype filter hook output priority 0;\n"
            f"meta skgid {HOST_GROUP_ID} tcp dport 7600-7610 reject with tcp reset\n}}\n}}\n"
        ),
    )
    run_command("ss", "--listening", "--tcp", "--numeric", "sport = :7600")
    try:
        gateway = site.start_gateway(
            "data", prefix=["setpriv", "--regid", HOST_GROUP_ID, "--clear-groups"]
        )
    except (AssertionError, TimeoutError) as error:
        if not str(error).startswith("attach data failed"):
            raise
        return True, " ".join(str(error).split())
    return OverwritingWriter(gateway.uri).verify_progress()


run_site_script(check_case)
