# The source decided where a replica is

**Found** by a model that had not written the code. A replica that moved to a pair outside the credential was created again, and `promote` took the stale one. A replica was created in a removed pair, and `pair remove` ignored a first copy.

**Cause.** The sender took absence from its credential's pools for absence from the cluster, and chose by free space alone. Pools did not read their pair's state.

**Fix.** Pools answer with their copy of the membership record and their finished moves, and refuse a new replica unless their pair is active. The sender follows the newest record, and creates no second replica while a member pair is unasked. `pair remove` refuses a pair with a first copy. `promote` and `test` refuse two replicas of one name, which a source of 0.2.0 can still create.

**Cost.** With a credential for some pairs, a replica that was deleted on purpose is sent again only after an export for all pairs, or `replication delete` and `create`.

**Tests.** `ReplicaPlacementTest`, `test_pair_with_a_first_copy_is_removed_only_after_the_copy_has_left`, `test_second_replica_from_the_release_is_not_promoted_by_chance`.
