# A resent write undid a write of the same machine

A model that had not written the code found it. Two processes wrote one volume through one gateway, which crashed. QEMU resent an
applied write after the other process had read and overwritten it.

**Cause.** The reconnect guard knew only of other boots.

**Fix.** A client's record lists the digests of up to four writes whose replies it has not been seen to read, and beyond that stands for any
write. Another process's write marks the record before it is submitted. A write of another attached writer of the boot counts as such a mark.
After a reconnection, a marked process gets `EPERM` for those writes, or for all if the record stands for any.
A first version without digests refused two idle QEMU processes after a crash, which the upgrade test forbids.

**Left.** Processes outside the gateway's PID namespace count as one. A kernel device is not covered, nor below feature level 4 a gateway or library
client of the boot that [attaches and detaches again](2922-a-resend-undid-a-detached-writers-write.md).

**Test.** `tests/reproducers/clients/resent_write_undoes_write_of_same_machine.py`, and `test_reconnecting_clients.py`.

**Cost.** Two processes that are both busy writing one volume at a crash must restart, as on two hosts. The first five writes after an
idle second each overwrite `SOCKET.clients`.

**Open.** `clients/resend_to_container_gateway_undoes_write.py` and `clients/crash_beside_local_writer_fails_busy_client.py` show what is left, and are expected to fail. A kernel device has no test. In a Linux guest, its resend undid the write of a second gateway
in 8 of 10 runs, and the set-up failed in the other two.
