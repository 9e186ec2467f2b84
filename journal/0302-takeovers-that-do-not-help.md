# Takeovers that do not help

## A partner that cannot read the data

With A cut off from shelf 0 and B from shelf 1, both had a mailbox majority, so `status` said that a
takeover was possible. B then made itself the owner, and waited for ever for a manifest that needed shelf 1.
A came back as a stale partner and could not serve either.

| Option | Result |
|---|---|
| Require every shelf that the owner has | Refuses the takeover of a healthy pool when a shelf and the owner fail together. |
| The same, only while data is degraded | Still refuses when the missing columns are on the shelf that is absent anyway. |
| Open the store before step 5 | Opening starts repairs, under a root that may not have a majority. Writing it back first adds a round trip to every pause. |
| The owner records which shelves its data needs | Chosen. The mask goes into the mailbox with the root, so it survives the owner. |

A scenario in which disks failed together with the owner showed that the mask is not enough: the partner
opened the store, because the manifest happened to be readable, and served a pool with unreadable
data. It now also counts the working disks that it reaches.

For whatever remains, step 6 has a timeout while a disk is missing, and then writes the adopted record
again. Nothing has been journaled under the new epoch, so that is only a write-back. The timeout doubles,
since the remaining disks may be slow and a fixed one could then fail for ever.

## Work that hangs every owner

A takeover starts that work again, so a hang of 0.7 s moved the pool 10 times out of 10 in the simulator.
A controller that has taken a pool from a hung partner, and lost it again, now waits 2, 4 and then 8
peer timeouts. Hangs of 0.7 and 6 s then stop moving the pool. The limit keeps a real third hang below 15 s.

The backoff is in memory. Work that never finishes ends in a watchdog reset, which is a crash, so it still
alternates between the controllers every `watchdog.reset_timeout`.

## A shelf that was never reserved

Seed 10220 left a shelf down for good. It had refused the reservation with `kUnavailable` at the end of a
disk stall, and the controller took that code to mean that the connection had closed already.

## The default timeouts

[Two crash tests](bugs/0202-stalls-in-crash-tests.md) ran only with timeouts of 5 s, because a stall could make the
mirror stale. With `journal.sync` that needs no operator, so both also run with the defaults.
