# Long host names reduced the number of registrations

A model that had not written the code found it.

**Symptom.** With a name of 40 characters, the 96th registration failed.

**Cause.** Each registration stores its host's name, and all shared 12 KiB.

**Fix.** At feature level 4, the first 100 may take 15.5 KiB.

**Tests.** `long_host_name_limits_registrations.py`.

**Cost.** They share a move's 16 KiB with the volume's mappings, so such a move can be refused.
