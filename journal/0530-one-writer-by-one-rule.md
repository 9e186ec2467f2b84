# One writer, by one rule

## Problem

A registered host was one writer, whichever machines had its file. With the cluster file, a writer was a
string of the host name and eight digits of the machine ID. An NVMe host was its NQN. So a cloned VM wrote
beside its original in all three cases, `attach --force` spared the other gateways of a registered host, and
a renamed machine was a stranger to its own claim.

## Identity

Every writer is now a credential, a machine, a boot and a gateway, and `compare_writers` is the only place
that decides whether two of them run on one kernel. A fence's scope is the same struct with fields left out.

| Question | Choice | Rejected |
|---|---|---|
| What is a machine? | An HMAC keyed with `/etc/machine-id`, or with the host name if there is none | The host name, which changes. One constant for all containers without the file, whose gateways would fence each other. |
| What is an NVMe host's boot? | Its Host Identifier | Treating that as the machine: Linux makes up a new one at each boot without `/etc/nvme/hostid`. The source address: it differs per path. |
| How does a new client meet a stored name? | It sends a digest of the origin that f8caeae would have sent | Rewriting the names, which needs the machine ID. |
| How does a client learn the pool's level? | It states its identity, and repeats the request in the old form if that is refused | A field in the announcement, which arrives after the request is queued. A query, which costs each session a round trip. |

The older rules are not a second implementation. Below level 3 the same code runs on identities with fewer
fields, and `match_holder` keeps the one comparison that differs.

## A reboot or a clone

Nothing tells them apart but the old boot's silence. Time cannot be replayed, so the owner decides and
journals one record that moves the claim and fences the old boot. It counts only its own serving time.

Refusing until the timeout would fail the `attach` of a fast reboot. Always waiting would take 10 s to refuse
a clone. So the owner refuses once the holder has spoken after the newcomer's session began, and asks for a
retry until then.

Every crash leaves a fence. Beyond eight for one machine, the oldest refuses only the processes that its boot had.

## Clients that state too little

Entry 0420 let an unknown address match any, because a holder from before the upgrade had none. The owner now
journals a session's address when a keepalive shows a new one, and the relay adds the address that it sees.
That also makes addresses safe to compare on a host with two networks, so they separate released clones too.

## NVMe

The target closed a host's older association for each new one, so two machines took turns. It now refuses
another Host Identifier or source address while the first is reachable. Clones with equal Host Identifiers
that are never connected to one controller together remain one writer: the protocol offers nothing else.

An initiator reconnects by itself as a new client, so a fence on its earlier clients did not stop its queued
writes after `volume unmap` and `volume map`. That fence now waits for an operator.
