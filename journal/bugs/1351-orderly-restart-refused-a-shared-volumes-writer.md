# An orderly gateway restart refused a shared volume's writer

Found by a model that had not written the code. Since journal/bugs/1306, an idle QEMU got `EPERM` after `SIGTERM` and a restart while another host was attached.

Cause: the record did not say whether the client had a write that it could repeat.

Fix: a stopping gateway marks a connection as drained if its client has read the reply to every submitted write. Other writers of the shared volume do not count against such a record.
An unmap still must, so `writer_change_count` now has the joins of a shared volume in its upper half, and counts new writable mappings in its lower half.

Tests: `tests/reproducers/clients/gateway_restart_fails_idle_writer_of_shared_volume.py`, also with `--crashed-peer`, and `test_drained_client_of_a_shared_volume_resumes_unless_its_host_was_unmapped`.

Cost: a client that does not read its replies delays the gateway's exit by 0.5 s. If the volume has been shared, mapping any host for writing during a restart refuses the interrupted writers.
Still refused: a client of a crashed gateway, a device in use, a client whose volume gets its second writer only during the restart, and any client of a shared volume below feature level 4.
