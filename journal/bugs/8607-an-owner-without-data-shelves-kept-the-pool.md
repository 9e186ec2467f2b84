# An owner without two data shelves kept the pool

**Found** by a model that had not written the code. The owner of five shelves lost its paths to two, and kept its voting majority. Hosts waited for an operator, although the partner reached all five.

**Cause.** Only the loss of that majority made the owner give the pool up.

**Fix.** The owner applies the partner's readiness rule to itself. If it has lacked a required shelf for `detection.shelf_timeout` while the partner is ready, it hands the pool over. That needs an `in_sync` mirror.

**Cost.** One planned handover.

**Tests.** `OwnerThatReachesOnlyTheVotersHandsThePoolOver`, `OwnerKeepsThePoolIfBothControllersLoseTwoDataShelves` and `owner_without_two_data_shelves_keeps_pool.py`.
