# A replica is updated by publishing staging volumes

## Problem

Nothing survived the loss of a site. A copy must be seconds behind, consistent across volumes at every moment, and resumable, and its source must have little power over it.
The options below were compared by reading the code. Only the chosen ones were built.

## What to send

| Option | Result |
|---|---|
| The journal's records | The lowest lag, but the journal holds seconds. Every outage needs the comparison of snapshots anyway, and a hot block is sent once for each write. |
| The differences between snapshots | Chosen. One mechanism for the first copy, an outage and the steady state. |
| Stored ciphertext | Saves a decryption, but the destination would need the source's key and lineage IDs. |

## How to send it

| Option | Result |
|---|---|
| A new service with its own frames | Needs its own resending, flow control, memory budget and search for the owner. |
| The sender is a client of both pools, and the destination knows it as a host | Chosen. Takeovers, TLS, revocation, fair scheduling and the front-end threads apply unchanged. It costs a loopback connection for the local reads. |

One client has 4 MiB in flight, as has one TCP connection with Linux's default buffers. At 80 ms that is 50 MB/s, and 30,000 writes of 4 KiB are 123 MB/s. So the writes use up to 16 clients.

## Where it lands

| Option | Result |
|---|---|
| In the replica's volumes, with a restore at promotion | Several sessions and a frozen former sender can then reorder two updates' writes, which needs a fence in the write path. A schedule at the destination would snapshot half an update. |
| In hidden clones of the base, which one record publishes | Chosen. Each clone receives one point, so a late write has the same data or finds the volume gone. No fence and no order is needed. |

The volumes appear only with the first commit. An empty replica would have needed guards in snapshots, clones, schedules and promotion.

## Where the state is

As for schedules, in the volumes' attributes, so moves and takeovers carry it. What changes with each update is in the snapshots, because a change of a volume's entry ends a move's round.
The source takes and deletes its points with the ordinary snapshot commands, which moves already follow and the space account already checks.

## Reversal

| Option | Result |
|---|---|
| The promoted site reverses the direction | Its credential could then overwrite the volumes of a running site. |
| Refuse a reversal with diverged writes, unless a flag discards them | After every real failover there are some, so the flag would become a habit. |
| The site that gives up its volumes runs it, and diverged writes stay in a snapshot | Chosen. The same command is the planned switch, where it sends the last writes instead. |

## A full source

An interrupted replication holds every block that hosts overwrite. Refusing a database's writes for the sake of its backup would be the wrong way round, so the pool deletes the points, after the
deleted volumes. That costs a full copy.

## Found while writing it

- A staging volume is written after its clone. `find_changes` took a snapshot for checkpointed once its clone was, which is too early for a promoted site's first send. It now also waits for the commit's record.
- A replica has its source's UUID, so a deleted former replica could be undeleted beside its successor. That is refused.
- Reads of a replica are refused, because two reads could see two points. A move must read it, so no update is applied during a move, and reads are then allowed.
