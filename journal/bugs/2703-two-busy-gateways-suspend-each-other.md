# Two busy gateways of one volume suspend each other (open)

A model that had not written the code found it. With `--iops 100` and depths of 128 and 16, the first gateway completed 724 writes in 30 s,
against 1,619 without the [retry filter](1310-write-retried-on-second-gateway.md). Its longest wait rose from 2.7 s to 8.5 s, and both together got
15 to 25% less than the limit. No request failed.

**Cause.** A gateway whose oldest write has waited for 500 ms counts as delayed. Its peer suspends it with an attach before it answers a
write, and again after each resumption.

**Why it is open.** The suspension keeps an original that is already in the network from landing after its retry. The peer could omit it only
if it knew the delayed gateway's pending writes, which the files do not hold. No code was tried.

**Test.** `tests/reproducers/clients/second_gateway_slows_delayed_writer.py`, which is expected to fail. It compares only the throughput.
