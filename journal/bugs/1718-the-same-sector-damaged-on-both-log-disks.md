# The same sector damaged on both log disks

A model that had not written the code found it. After a power loss of every machine, such a write was dropped as a torn tail.
Without `journal.sync`, `--accept-data-loss` also rolled a damaged last write back, where it makes any other unreadable.

**Cause.** An acknowledged record with one damaged sector on both disks equals one whose write was torn there.

| Option | Result |
|---|---|
| Wait whenever two copies are broken | An ordinary torn write would need `--accept-data-loss`. Not built. |
| Keep the record with an unreadable range | Reads would fail after an ordinary torn write. Not built. |
| Acknowledge only after a later group is durable | Adds a log round trip to each write. Tried, see below. |
| Parity sectors in the group's padding | Chosen. Adopting the rebuilt record is correct whether it was torn or damaged. |

**Fix.** The padding was undefined, and now holds up to 8 parity sectors: 6 after one write of whole blocks. A 64-bit digest of each
lane locates the wrong sector and confirms the result. An accepted loss treats the last acknowledged write like the others.

**Test.** `tests/reproducers/journal/same_sector_damaged_on_both_log_disks.py`, `GroupParityTest`,
`ParityRebuildsASectorThatIsDamagedOnBothDisks` and `AnAcceptedLossMakesADamagedLastWriteUnreadable`. The tests of waits for a copy now
erase the parity too.

**Cost.** The owner reads each logged byte once more. A group with less than 1,088 bytes of padding takes a further block.

**Not fixed.** Damage beyond the parity still equals a torn write: `same_block_damaged_on_both_log_disks.py` is expected to fail.

**Attempt.** A commit marker: the owner acknowledged a record only once a later durable group stated that it was durable, and wrote an
empty group if none followed. Recovery already takes that statement as proof of damage. It was not kept:

- Each isolated write took a second log round trip and a further block on two disks.
- `AFullJournalAtMostDoublesThePauseAtAShelfLoss` failed, with a pause of 60 ms against a limit of 4 ms.
- A ring without room for the marker had to acknowledge without one.
- 64 of 135 simulator tests of the log and the journal failed, most in a fixture that assumes one group for each write. Those tests tear a write after its
  acknowledgement, so they must be rewritten before they can show that an ordinary power loss still needs no command. That was not done, nor was the script run.
