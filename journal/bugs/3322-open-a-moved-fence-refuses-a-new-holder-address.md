# Open: a moved fence refuses a new address of the holder

A model that had not written the code reproduced the cost of [keeping a fence across a move](3215-a-move-lifts-an-earlier-fence-of-the-second-address.md).
The holder reached the other pair's second controller from a new address, and got Reservation Conflict. Before that fix, the write succeeded.

**Cause.** `check_other_paths()` refuses every address there that is not among the fence's `holder_boot_ids`.

**Not fixed.** The pool cannot tell that address from the fenced machine's. No data is lost, and `volume unfence` admits the holder.

**Test.** `tests/reproducers/clients/moved_fence_refuses_new_holder_address.py`, which is expected to fail.
