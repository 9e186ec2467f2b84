# A replaced initiator took its claim back

A model that had not written the code found it. After a move, a clone took the volume of an iSCSI host with one path. The original returned and overwrote the clone's data.

**Cause.** The clone passed for the holder's other path, so it inherited the claim without a fence, and the pool forgot the original.

**Fix.** From feature level 4 a volume remembers the last 8 initiators whose claim was inherited (`former_paths`). One that later writes
through a controller which has seen the holder with another address is a different boot, and is fenced at once. This covers takeovers too.
A move within a pair keeps what the controllers know of the holder.

**Test.** `clients/move_gives_claim_to_clone_of_single_path_host.py` and `FormerPathIsFencedOnTheControllerOfItsSuccessor`.

**Cost.** `volume show` lists such a fence only once the original has tried to write.
