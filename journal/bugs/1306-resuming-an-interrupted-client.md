# An interrupted client's kept write undid another host's

Found by a model that had not written the code. QEMU and the kernel resend their writes to a restarted gateway. Four scripts got such a write past the guard, and a fifth was refused without a reason.

| Script in `tests/reproducers/clients` | Cause |
|---|---|
| `device_resumed_after_lost_claim.py` | A device had no record of the volume's writers. The pool's check accepted a claim that an operator had given back, and a read-only mapping skipped it. |
| `read_only_attach_erases_reconnect_record.py` | A read-only connection replaced the record of a writable one. |
| `unmapped_host_replays_write_on_shared_volume.py`, `gateway_restart_applies_write_twice.py` | `writer_change_count` ignored the writers of a shared volume. |
| `gateway_restart_after_unshare_refuses_qemu.py` | A shared volume recorded no last writer, so its only writer counted as a new one. |

## Fix

One rule, in `writer_state.h`, for sockets and devices: a client resumes writing only if `writer_change_count` is unchanged, and no other boot was attached then or is now.
From feature level 4 the pool also counts each boot that joins a shared volume. A device has its record in `/run/pairstore-nbdN.sock.device.clients`.
A read-only connection leaves a writable one's record alone.

A record from the handshake would refuse a VM for good after a live migration. A gateway that is the only writer therefore refreshes the records of its connected clients every second.

Also tested by `StrictFencesTest` and `test_client_of_a_shared_volume_resumes_once_the_other_writers_have_left`.

## Cost

- While another host has a shared volume attached, QEMU gets `EPERM` for writes after a gateway restart, and a device in use is not resumed. Both used to continue.
- One query per second for each volume with a writable connection.
- `SOCKET.clients` has version 3. An earlier gateway ignores such a file. A device that an earlier gateway has left has no record, and gets only the pool's check once.
