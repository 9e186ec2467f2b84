# Locks end by two clocks

## Problem

A lock must hold against a stolen token, a move, a restore of etcd and a clock that is set forward, and a replay must read no clock.

## Options

| Option | Result |
|---|---|
| An end time, compared with the wall clock | One step of the clock ends every lock. |
| A remaining time for each lock, journaled periodically, as for the overlaps of credentials | With 189,000 locked snapshots, each save is 3 MB. |
| One journaled running time for the pool, and a deadline in each lock | Chosen. A save is one record of a few bytes, at most once a second and usually once a minute. |

A record that names the snapshots ends their locks, so the check of a deletion is the presence of one field.

The running time advances without records while nothing is pending. Each command that sets or imports a deadline therefore carries the current time.
Otherwise a lock that arrived in an idle pool would count from the last record, and the next one would end it.

## Moves

Two ways to lose a lock were found by reading the mover, before they could ship:

- The mover took a complete, withheld image for current, so a lock that was set between two rounds never arrived. The destination now reports each image's lock.
- A mover of 6cec25df passes catalog entries on unread. A destination at level 4 would have stored the unknown field, and then refused its own checkpoint.
  The source sends the field only to a mover that asks for it, and refuses a move that would lose a lock.

## Test

`ProtectionFaultTest` runs 24 seeds of commands, moves, crashes of one or both controllers and clock steps, and compares each deletion with the true time.
Seeds 19 and 23 failed at first, through a fault of the test: it finished a move only after its commands, and a destination that has had an outage withholds the volumes until then.
It now finishes the move concurrently, as a manager does.

## Limits

The cluster secret still lets a program of one's own pose as a mover, commit a move to nowhere and finish it. It can also write the shelves, so the source does not
keep locked snapshots after a move. The remedy is to keep the secret on the nodes, which needs personal tokens.
