# A new boot could not register

A model that had not written the code found it. The replacement of a dead machine that had reserved an unshared volume could
neither register nor write. The stricter check of reservers had introduced this.

**Cause.** Only a write takes the claim from an earlier boot, and the reservation refused that write.

**Fix.** A boot that a write could make the holder may use reservation commands, as in b565d36. A fenced boot, and an initiator
beside a gateway, are still refused.

**Test.** `tests/reproducers/iscsi/new_boot_cannot_register_or_preempt.py`

**Cost.** An unfenced clone of a running iSCSI host can still reserve the volume, and then excludes its original.
