# Writers and fences

## Problem

Entry 0110 let a fenced host lift its fence by attaching. A systemd unit attaches by itself, so a VM's
held write landed as soon as the claim was free. All holders of the cluster file were one host, and
shared volumes had no writers, so restore and delete saw neither.

## Who is a writer

For the cluster file, the claim belongs to a machine. The first version gave it to one gateway, which
broke existing tests and scripts: they attach a volume twice on one machine, as a registered host may.
Gateways are still listed and fenced by socket path, because that is what a VM reconnects to.

A gateway of release 0.1.0 already sends its machine and path in its instance name. Its temporary first
session sends nothing, so that attach is admitted and the named one is checked.

A killed gateway would stay a writer for good. A new gateway of its machine therefore replaces one whose
socket is dead. That is safe only because entry 0360 stops the old socket's clients.

An orderly exit releases the claim although QEMU may still hold a write. Keeping the claim whenever a
client is connected was rejected, because an ordinary stop would then need `--force` for a delete. The
pool counts changes of writer instead, and the gateway compares the count when a client reconnects.

## The library's default

| Option | Result |
|---|---|
| A default name from the program's path | Its processes fence each other. |
| Numbered names, held by a local lock | A successor fences only the dead process whose number it gets. |
| Fence the sessions whose process IDs are dead | Fails across containers and machines. |
| An attach expires the other sessions | A running client's resent writes then fail with an unknown outcome. |
| An attach suspends their writes | Chosen. Only a running client answers, at a cost of two round trips. |

The first design had the client drain its writes before it resumed, which a volume's limit can make
slow. The pool refuses the sequence numbers below that of the resuming command instead.

## A wrong guess

An accepted data loss was expected to need no rule. But the old gateway keeps running and failing, and
its claim refused the new attachment that the manual asks for. The loss now detaches the writers that
use the cluster file. It also fenced their clients at first, and simulator seeds failed: that refused a
client that followed a move into the pool afterwards and had lost nothing.
