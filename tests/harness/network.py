"""Machines as network namespaces, joined by a bridge that has a namespace of its own."""

from collections.abc import Iterable, Sequence
from enum import Enum

from harness.namespace import Namespace

# An nftables match for about half of the connections to a host. Linux prefers even ephemeral ports.
HALF_OF_HOST_PORTS = "tcp dport & 2 == 0"


class Subnet(Enum):
    MAIN = "192.0.2"
    LINK = "198.51.100"


def format_rate_limit(bytes_per_second: int) -> str:
    return f"tbf rate {bytes_per_second}bps burst 128k latency 200ms"


def change_queue(namespace: Namespace, device: str, action: str, options: str) -> None:
    namespace.run("/usr/sbin/tc", "-batch", "-",
                  input_text=f"qdisc {action} dev {device} root {options}")


class Network:
    """Every machine has an address in each Subnet. The bridge drops packets silently."""

    def __init__(self, machine_names: Iterable[str]) -> None:
        self._switch = Namespace()
        self._switch.configure("link add bridge0 up type bridge")
        self._change_rules(
            "add table bridge faults",
            "add chain bridge faults forward { type filter hook forward priority 0; }")
        self.machines = {name: Namespace() for name in machine_names}
        for index, (name, machine) in enumerate(self.machines.items()):
            self._switch.configure(
                f"link add port{index} type veth peer name eth0 netns {machine.pid}",
                f"link set port{index} master bridge0 up")
            machine.configure("link set eth0 up", *(
                f"address add {self.get_address(name, subnet)}/24 dev eth0" for subnet in Subnet))

    def get_address(self, machine_name: str, subnet: Subnet = Subnet.MAIN) -> str:
        return f"{subnet.value}.{list(self.machines).index(machine_name) + 1}"

    def set_mtu(self, mtu: int) -> None:
        for index, machine in enumerate(self.machines.values()):
            self._switch.configure(f"link set port{index} mtu {mtu}")
            machine.configure(f"link set eth0 mtu {mtu}")

    def drop_packets(self, sources: Iterable[str], destinations: Iterable[str],
                     subnet: Subnet = Subnet.MAIN, condition: str = "") -> None:
        """Drops packets in one direction. condition is a further nftables match."""
        self._change_rules(self._format_rule(sources, destinations, subnet, condition))

    def partition(self, side: Sequence[str], other_side: Sequence[str],
                  subnet: Subnet = Subnet.MAIN) -> None:
        self._change_rules(self._format_rule(side, other_side, subnet),
                           self._format_rule(other_side, side, subnet))

    def limit_rate(self, destination: str, bytes_per_second: int) -> None:
        """Limits the traffic to a machine, until remove_rate_limit()."""
        self._change_queue(destination, "replace", format_rate_limit(bytes_per_second))

    def limit_send_rate(self, source: str, bytes_per_second: int) -> None:
        """Limits the traffic from a machine, all of which shares one queue."""
        change_queue(self.machines[source], "eth0", "replace", format_rate_limit(bytes_per_second))

    def remove_rate_limit(self, destination: str) -> None:
        self._change_queue(destination, "delete")

    def heal(self) -> None:
        self._change_rules("flush chain bridge faults forward")

    def close(self) -> None:
        for namespace in [*self.machines.values(), self._switch]:
            namespace.close()

    def _format_rule(self, sources: Iterable[str], destinations: Iterable[str], subnet: Subnet,
                     condition: str = "") -> str:
        source_set, destination_set = (
            ", ".join(self.get_address(name, subnet) for name in names)
            for names in (sources, destinations))
        return (f"add rule bridge faults forward ip saddr {{ {source_set} }} "
                f"ip daddr {{ {destination_set} }} {condition} drop")

    def _change_queue(self, machine_name: str, action: str, options: str = "") -> None:
        port = f"port{list(self.machines).index(machine_name)}"
        change_queue(self._switch, port, action, options)

    def _change_rules(self, *nft_commands: str) -> None:
        """Applies nft_commands atomically."""
        self._switch.run("/usr/sbin/nft", "-f", "-", input_text="\n".join(nft_commands))
