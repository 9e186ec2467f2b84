# One writer by construction

## Problem

NBD, NVMe and iSCSI have no request ID that outlasts a connection. A resend of an applied write can undo another writer's later write, and
[no node can tell](0661-exact-fences.md#what-nbd-cannot-show) it from a new write. The gateway and the pool guessed, from process tables, PID namespaces, a table in
`/dev/shm`, 500 ms rules and journaled read observations. Each fix added a case, and the guesses had begun to fail innocent hosts:
`EPERM` in 5 of 5 gateway crashes on a shared volume, and writes over 225 volumes 3 to 6 times slower than to one.

## Options

| Option | Result |
|---|---|
| Go on refining the guesses | The safe and the unsafe history have identical bytes, so each refinement only moves the error. |
| Refuse every possible resend | An error at each gateway crash. |
| Make the unsafe set-up impossible | Chosen. A resend harms only another writer, so there is none, or the operator has accepted it. |

The rules are in [security](../docs/security.md#one-writer) and [hosts](../docs/hosts.md#resent-writes). The decisions within them:

| Question | Decision | Rejected |
|---|---|---|
| Where is the claim generation? | The lower half of `writer_change_count`, which 6cec25df has too. A record from before an upgrade is thus valid after it. | A new field: no value to compare across the upgrade. |
| When is it compared? | Before the claim, so that a refused `attach` fences nobody; after the claim, which can raise it; and once more in the gateway's own session, because a starting gateway has no socket and can be taken for dead. | An expected value in the attach command: an earlier pool refuses unknown fields. |
| A shared volume's other hosts come and go | They raise nothing. A new mapping raises only its own host's generation. | One generation for all: a running gateway would have to poll each volume to keep its file current, and a crash within the interval would stop a guest. |
| Two containers have one socket path | A gateway without a record raises the generation, and is refused while the holder sends keepalives. | A mount namespace in the identity: a restart in a new container would be another writer. |
| When does an inherited record end? | Only at `--reset`. | At the next orderly exit: a restart, an `nbdinfo` and a stop would delete it before QEMU has reconnected. |
| Writers that are attached at the upgrade | They stay writers. `rolling-restart` still stops for them, because their next start would fail. | Fencing them at the first record of level 5: `systemctl restart` of both controllers would fail a database. |
| A gateway of this release in an earlier pool | It applies the rules itself, and also compares `socket_change_count`. | A boot ID for each socket, by which the earlier pool would exclude the others: the upgrade of a killed gateway would then fence its own machine. |
| A crashed library process or a silent initiator | Replaced after 10 s, like an earlier boot. | A command: `bench`, killed, would block the next `attach` for good. |

The pool's side kept only the guard of COMPARE AND WRITE, with its delivery reports. Without those, each new, equal command would get an error instead of MISCOMPARE.

## Limits that no node can decide

| Unsafe history | Twin with the same bytes |
|---|---|
| A process is pointed at another gateway's socket, as by a changed symbolic link, and resends a write for its former default export. | It opens a second disk there. 6cec25df refused both, and so refused a backup program that reads one volume after another. |
| A client retries a write on a second connection, or on a second gateway of a shared volume, and keeps the original's open. | Two threads write the block concurrently. 6cec25df took an equal write after 500 ms on one machine for a retry, and so failed new writes. |
| A client reconnects after `--reset`. | The operator has restarted it, as `--reset` states. |

## Cost

A shared volume's resend is now always applied. 6cec25df refused some of them, and some new writes too.
A program that closes its NBD connection without `NBD_CMD_DISC` needs `--reset` to reuse the socket for a changed volume.
