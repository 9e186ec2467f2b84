# Open: a mixed pair refuses a drained writer

A model that had not written the code found it. An idle client of a shared volume got `EPERM` after `SIGTERM` and a restart of its gateway, while
the pool's owner was upgraded and its partner ran b565d36. A pair of b565d36 alone admits the client.

**Cause.** The [exemption of a drained client](1351-orderly-restart-refused-a-shared-volumes-writer.md) needs feature level 4.

**Not fixed, and not tried.**

**Test.** `tests/reproducers/clients/mixed_pair_refuses_drained_writer_of_shared_volume.py`, which is expected to fail.
