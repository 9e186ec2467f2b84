# `--allow-multiple-addresses` fenced the only writer

A model that had not written the code found it. Setting the option stalled an NVMe host for 10 s, and clearing it gave Reservation Conflict.

**Cause.** The option removes the address from the boot ID, so the host looked like another boot.

**Fix.** From feature level 4 an identity without an address matches a holder with the same Host Identifier, and the reverse.

**Test.** `nvme/multiple_addresses_option_fences_host.py` and `ChangeOfMultipleAddressesOptionFencesNothing`.

**Cost.** None.
