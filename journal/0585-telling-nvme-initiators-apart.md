# Telling NVMe initiators apart

## Problem

Entry 0530 took the Host Identifier for an NVMe host's boot. That was wrong in both directions.

- Linux 6.1 with nvme-cli 2.3 and no `/etc/nvme/hostid` generates one for each connection, not for each boot. In a
  guest, a planned takeover stalled such a host for 10 s and fenced its first path. After the giveback its writes
  failed with Reservation Conflict.
- A cloned VM has its original's `/etc/nvme/hostid`. Once the original was cut off, the clone wrote, and then the
  original returned and wrote too.

Fences also ended with the host's record, although an initiator keeps reconnecting under its NQN.

## Options

| A boot is | Result |
|---|---|
| The source address | Fences a host with two networks at each takeover, and misses clones behind one NAT address. |
| The address, if both controllers are in one subnet | A controller does not know the netmask, and a wrong guess fails a correct host's writes. |
| **Both values, with the set of controllers that have seen them** | Chosen. |

A newcomer on a controller outside that set is the holder's second path if either value matches. So the set must
have the partner before the first takeover. The heartbeat's path list now carries the boot, and the owner journals one
command per session when it finds its own there. A holder whose second path had another Host Identifier is from then
on compared by address alone: each `nvme connect-all` changes the value that its next reconnect sends.

Clones that have each only ever reached one controller look exactly like one host with two networks. That remains.

## Fences of a deleted host

Keeping them under the host's name would raise an alert for every retired host, and miss an NQN that moves to another
name. Each volume instead keeps digests of up to 256 such NQNs, and turns one into a fence when it is mapped again.
