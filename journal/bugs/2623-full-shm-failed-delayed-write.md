# A full /dev/shm failed a delayed write

A model that had not written the code found it. A gateway was cut off while its peer applied 300 writes to other blocks, and then answered
with `EIO`. 8a6f83a2 caused it.

**Cause.** The reports did not fit, and a lost report may be that of a retry.

**Fix.** A gateway keeps 16 KiB allocated beyond the reports that it has read, which it does every 100 ms.

**Left.** With a full `/dev/shm`, over 1,024 reports between two reads, as during a pause of the gateway's process, still fail its delayed writes.

**Test.** `tests/reproducers/clients/full_shm_fails_delayed_write.py` and `clients/full_shm_fails_writes_of_two_gateways.py`.

**Cost.** 20 KiB of `/dev/shm` for each gateway and writable volume, instead of 4 KiB.

**Open.** `clients/full_shm_fails_write_of_paused_gateway.py` shows what is left, and is expected to fail.
