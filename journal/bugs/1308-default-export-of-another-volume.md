# The default export reached another volume

A model that had not written the code found it. A process reconnected to the same URI and wrote another volume.

**Cause.** An idle close removed the process's record, a changed symbolic link led it to a socket with another file, and an inetd-style proxy
connected from a new program each time.

**Fix.** An idle close keeps a record that only names the volume. A process without a record is looked up in the files of all sockets
that have no gateway, which `/dev/shm/pairstore-clients-UID` indexes. A process whose standard input is an accepted connection counts as its parent too.

**Test.** `default_export_reaches_another_volume.py` and `default_export_follows_link_to_another_directory.py` in `tests/reproducers/admitted`,
and `tests/reproducers/clients/proxied_client_reaches_another_volume.py`.

**Cost.** A process or proxy whose default export was interrupted must name any other volume until that gateway returns.
