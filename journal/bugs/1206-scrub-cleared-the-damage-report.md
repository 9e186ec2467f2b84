# A scrub with a shelf down cleared the report of damaged rows

A model that had not written the code found it. The note of `status` and PairstoreDataDamaged ended while the row was still damaged.

**Cause.** The scrub skipped rows that the absent shelf might have repaired, and its count replaced the previous one.

**Fix.** Such rows count as lost, up to the previous scrub's count.

**Tests.** `disks/scrub_without_a_shelf_clears_damage_alert.py` and `ScrubWithoutAShelfKeepsTheCountOfLostRows`. No cost is known.
