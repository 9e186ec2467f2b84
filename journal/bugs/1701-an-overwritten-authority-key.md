# `certificates create` overwrote the authority's key

A model that had not written the code found it. With `ca.crt` absent, it replaced `ca.key` and exited with 0.

**Cause.** Only the certificate was tested for, so that an interrupted run could be repeated.

**Fix.** It refuses if the key exists. The commands that write host files, NVMe TLS keys, the secret and the key file already
checked their targets.

**Test.** `tests/reproducers/cli/certificates_create_overwrites_authority_key.py`

**Cost.** After a run that was interrupted between the two files, the operator must move the key away.
