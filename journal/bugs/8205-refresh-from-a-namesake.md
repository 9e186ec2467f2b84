# A refresh from a namesake of the origin

**Found** by a model that had not written the code. After the origin of a clone was renamed, `volume refresh` accepted a snapshot of an unrelated volume with the former name, and then refused the true origin.

**Cause.** An equal name sufficed.

**Fix.** The owner requires the same origin. Names decide only for snapshots from below feature level 5, which have none. Renaming the origins in the clones would have missed those in other pools.

**Cost.** A clone cannot be refreshed from a volume that was created anew under the name of its origin. One that was recovered from a snapshot keeps the origin.

**Tests.** `CatalogRulesTest.RefreshFollowsTheOriginAndNotItsName`.
