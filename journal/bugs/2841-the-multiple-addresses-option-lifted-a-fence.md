# `--allow-multiple-addresses` lifted a boot fence

A model that had not written the code found it. After `host set-nqn` had set or cleared the option, a fenced NVMe machine took its volume back and overwrote its replacement's write.

**Cause.** The option changes the boot ID. Holders were matched across that change, and fences were not.

**Fix.** From feature level 4 a boot fence also refuses its Host Identifier with or without an address, unless a writer has that identifier too.
iSCSI has no such identifier, so there the option still admits every machine.

**Test.** `clients/multiple_addresses_option_lifts_boot_fence.py`, also with `--clear`, and `InitiatorClaimRulesTest`.

**Cost.** None.
