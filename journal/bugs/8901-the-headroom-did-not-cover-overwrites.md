# The headroom did not cover overwrites

**Found** by a model that had not written the code. In a full pool, overwrites of a compressed thin volume got `ENOSPC`, although compression saved less than 1/8 of the capacity.

| Trigger | Cause | Fix |
|---|---|---|
| A volume and its clone are both reserved | Each promise counted as covering the family's whole saving, so their sum cancelled the saving of other families | The covered saving is limited for each family |
| Partial trims of shared blocks | They may take the balance 1/64 of the capacity below zero, and overwrites only 1/128 | While the headroom covers all expansion, no overwrite lowers the balance, so their limit includes the trims' allowance |

**Cost.** The first pool keeps the headroom that it lacked, so it is full earlier.

**Tests.** `CompressedSpaceTest.ReservedClonesCoverTheSavingOfTheirFamilyOnlyOnce` and `PartialTrimsOfSharedBlocksLeaveTheHeadroom`, and the scripts `two_reserved_clones_take_all_headroom.py`
and `partial_trims_make_compressed_overwrites_fail.py` in `tests/reproducers/store`.
