# What remains of the front ends

## The pause at a kill

Two kills between bursts, at half of the target load on a quiet Zen 3 machine, with a timeline of 4 ms:

| Front-end threads | The takeover's steps, ms | Longest pause, ms | Page faults in 100 ms: front ends; workers |
|---|---|---|---|
| As `ActiveThreads` chose | 4.1 | 38 | 7,500; 4,700 |
| All 12 for both pools | 7.7 | 46 | 9,000; 4,000 |

The survivor's rate had recovered after about 20 ms, but was then only 10 to 35% above the load, so the backlog took another 30 to 60 ms. At an assumed 3 µs each, the front ends' faults are 2 ms on each thread.
So nothing is pre-faulted: the pause at the full target load depends on the survivor's spare capacity. Kills in a burst, and the worst of 100, were not measured again.

## Next steps

1. **A large first request can wait for memory without a bound** ([5102](5102-read-connections-and-login-storms.md#2400-native-hosts)). It can break the limit of 15 s, and it is what the reconnect storm measures now.
   - Reserve for a `kMoveQuery` or `kQuery` what its kind can return, as `set_query_length` begins to. A location needs far less than 17 KiB.
   - That leaves a host's read or write of 256 KiB. So also let a connection that holds nothing rise by one tier for each 100 ms of its wait, in `MemoryAccount::find_tier`, within the last tier's threshold.
   - Test both with 2,400 simulated hosts and one large request, and then run `bench/many_hosts.py` again.
2. **`ActiveThreads` chooses one or two threads too many** ([5100](5100-fewer-front-end-threads.md)). Try the lower of two consecutive samples, and leave out the samples of a load's first 300 ms. Compare with a fixed number on a quiet machine.
3. **Depth 1 and the peak's median** have not been timed alternately with 6cec25df since these changes.
4. **A read is copied once more than in the roofline**, from the shelf's reply into its buffer, where it is decrypted. On Zen 3 a front-end thread spends 28% in its own code, 18% in TLS, 6% in copies, 5% in XTS and about 35% in the kernel, a third of that for polling and waiting.
5. **The `FairQueue` lets a flow bypass it without a bound** while the scheduler is held only by its limit per iteration. No measurement has shown harm. Commit 875e2ad1 has a bound, which is not in the tree.
6. **iSCSI writes that need an R2T** are copied and encrypted on the loop ([5101](5101-iscsi-on-the-front-end-threads.md)).
7. A login storm pauses a database of the same pool for up to 0.3 s. The cause is not isolated.
8. Each thread's `BufferPool` may still keep 64 MiB outside the budget, and each `ReadRunner` 4 MiB.
