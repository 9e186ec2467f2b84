# The default export reached another volume

A known limit, which a model that had not written the code reproduced. A process reconnected to the same URI and wrote another volume.

Cause: an idle close without `NBD_CMD_DISC` removed the process's record, and a changed symbolic link led it to a socket with another file.

Fix: such a close keeps a record that only names the volume. A process without a record is also looked up in the files of the directory's sockets that have no gateway.

Still open: a link to a socket in another directory, and a proxy that starts a new program for each connection. The gateway sees neither the client's path nor its identity. Only removing the
default export closes those, and that breaks `nbd-client` and URIs without a name.

Test: `tests/reproducers/admitted/default_export_reaches_another_volume.py`, also with `--idle-close`.

Cost: a program that closes without `NBD_CMD_DISC`, and later wants another volume on that socket, must name it.
