# Discovery announced a wildcard address

A model that had not written the code found it.

**Symptom.** With `iscsi_address` or `nvme_address` on `0.0.0.0`, hosts were told to connect to that address.

**Cause.** The listening address was announced unchanged.

**Fix.** Discovery, the list commands and `pairstore connect` replace a wildcard with the host of the controller's `address`. Refusing it would stop
clusters whose files have one.

**Tests.** `wildcard_portal_address.py`.

**Cost.** None.
