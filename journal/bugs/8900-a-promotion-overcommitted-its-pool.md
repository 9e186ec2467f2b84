# A promotion overcommitted its pool

**Found** by a model that had not written the code, by two routes. A replica was reserved, thin data filled its pool, and the replica was promoted and written. The pool reached over twice its capacity,
checkpoints failed, and every write waited. Only larger disks helped.

**Cause.** A replica's reservation is suspended, and no command that resumed it checked the space. A reserved volume's writes skip the balance, and beyond the allocation limit
each checkpoint still admits 512 KiB, so that overwrites never stop. Nothing bounded their sum.

**Fix.** There are two rules in `SpaceAccount`.

- After any replication command, the reservations that it has resumed end, the largest first, until the rest fits. That covers `promote`, `delete`, a removed member and a reversal without a list of commands.
  The owner journals an ordinary `SetVolumeLimits` after the command, so no feature level is needed, and a replay decides nothing. The reply follows both records.
- Once the used bytes exceed the allocation limit, a reserved volume's write that can grow waits for space as a thin one does. If it is refused, the reservation ends. That bounds a pool that opens with excess promises:
  from 0.2.0, from a reduced capacity, or from a crash between the two records.

**Rejected.** Refusing the promotion, or letting it wait for a checkpoint, because it must work in a disaster. Ending reservations when a pool opens, because a new owner has not yet measured shared blocks, and overestimates promises.

**Cost.** The decision counts the journal's writes at their full size, and deleted volumes as used, so it can end a reservation that `volume reserve` then grants. `promote` sends one query for each volume, and another for each reserved one.
A pool that 0.2.0 has already filled to its last segment still needs larger disks.

**Tests.** `ReplicaReservationTest`, `SpaceTest.PoolThatOpensWithExcessPromisesEndsThemAtItsAllocationLimit`, `test_promotion_names_the_reservation_that_it_ends`,
and `tests/reproducers/replication/promotion_overcommits_reserved_volume.py`.
