# Open: a moved fence admits swapped addresses

A model that had not written the code found it. b565d36 had fenced a replaced host with two networks, and the volume moved to another pair.
The fenced machine reached that pair's first controller from its second address, and overwrote its replacement's write.

**Cause.** The fence covers unknown addresses only on the controller that never saw the fenced boot. `may_be_other_path()` takes that from the fence's `controller_mask`,
which describes the former pair. The bug predates [the fix for moves](3215-a-move-lifts-an-earlier-fence-of-the-second-address.md).

**Not fixed, and not tried.** Covering both controllers after a move would refuse every new address of that host until `volume unfence`.

**Test.** `tests/reproducers/clients/moved_fence_admits_second_address_on_first_controller.py`, which is expected to fail.
