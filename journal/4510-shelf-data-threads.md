# Data threads in a shelf

## Problem

A shelf served a pool on one thread: the log, the mailbox, checkpoints and all reads. With front-end threads on the controller, that loop was 94% busy at
a survivor's capacity of about 305,000 requests/s, and 91% busy at 79,000 writes/s. A log write also waited behind every 1 MiB checkpoint write.

## Options

| Option | Result |
|---|---|
| I/O threads for sockets and TLS, below the loop | Lost earlier: passing the bytes between cores costs more than their encryption (0921). |
| A complete server on each thread, with shared disk state | Labels, syncs, isolation and the device queue would all need locks. |
| A connection moves to a thread that executes only valid data transfers, and passes the rest to the loop | Chosen. No byte changes cores, and each refusal and each scheduling rule still exists once. |

Clients need no change, because a connection is classified by its requests. The shelves of 6cec25df therefore keep working with new controllers.

## Which thread gets a connection

The first version moved every data connection at once, and spread them evenly over three threads. `bench/deployed.py --trials 1 --duration 5 --capacity 2G` on a quiet machine with 32 vCPUs,
with both controllers, all shelves and the load on it, on tmpfs and with polling; three alternating runs:

| Thousand per second | One thread (a017a400) | Three, spread evenly (6a01ac1d) |
|---|---|---|
| Reads of one volume | 361; 429; 379 | 458; 531; 512 |
| A survivor's capacity, three reads per write | 337; 365; 367 | 317; 345; 335 |
| Writes of one volume | 70; 73; 74 | 68; 68; 67 |
| Shelves' CPU per request at that capacity, µs | 16.6; 15.3; 15.3 | 19.8; 19.2; 19.8 |

So the guess that more threads cannot hurt was wrong. Reads gained a third, and were then limited by the controller. The main job lost 8%, with 18 more threads, none over 38% busy.
Two likely causes, neither isolated: those threads poll on cores that the controller needs, and a faster log makes smaller commit groups, which cost the controller's loop 14.9 instead of 13.7 µs per write.

Now a connection stays on the loop until that is 90% busy without polling, and each thread is filled before the next. **This version is not measured yet.** On shelves with their own machines,
moving data off the loop at once may shorten the log's tail; `threads.mode = "always"` does that.

## The fence

| Option | Result |
|---|---|
| The loop posts the revocation, and waits for each thread's acknowledgement | A takeover waits for threads that have no I/O, and the stall detection sees nothing of a thread's operations. |
| An atomic token | A thread can be descheduled between its check and its system call. |
| A mutex for each thread and disk, over the token and the outstanding operations | Chosen. It is uncontended except during a reservation. |

A thread's descriptor is a `dup()`, and not a second `open()`. It shares the `flock`, so a restarted shelf waits for all of its predecessor's I/O.

## Slow devices

The device queue keeps the log and the mailbox from waiting behind a slow device's backlog. A queue on each thread would add 50 ms of backlog for each. A flag that any thread sets
after a slow transfer could sustain itself: a saturated loop measures its own delay as the device's. So only a data thread's own transfers start its back-off. The slow-disk scenarios
of the simulator pass with three data threads on every shelf.

## Copies

On tmpfs a write goes from the TLS buffer to `pwrite()` without a copy. With `O_DIRECT` it is copied once, into an aligned buffer. All copies together were 0.3 of the shelves' 12.3 µs per request,
and avoiding this one needs TLS to decrypt to an aligned address, so it stays.
