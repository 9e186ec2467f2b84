# Where the time goes at dfb81060

[performance.md](../docs/performance.md#figures) has the method and the rates of these alternating runs, on a VM with 32 vCPUs without AVX-512, tmpfs and polling threads.
The vCPUs waited for their host for 3.5, 6 and 13 s in the three main runs of 143 s, and for 38 s in the run of 170 s that had the loads of 20 s and the many hosts.
A rehearsal on b5faca00 met a host on which they waited for 825 s in 148 s. It carried 93,000 requests/s, as 6cec25df did, and is not in the table.

## The limit

The roofline program carried 511,000 to 541,000 requests/s, and a survivor 385,000 to 399,000: **1.3 to 1.4 times the least time per request**. At the scaled target load, the roofline's p99 was 1.3 to 1.8 ms.
The rise from 71 to 73% since [6204](6204-where-the-time-goes-at-74e3d3b5.md) is within the noise. The run with 78% had the lowest roofline.

| Target load, median of three runs, ms | Typical write; read | Slowest 1% |
|---|---|---|
| Healthy | 0.71; 0.71 | 25; 25 |
| Survivor | 1.3; 0.90 | 19; 19 |

The healthy pair's tail is longer than 6204's 11 and 14 ms, and the survivor's shorter than its 33 and 29. Runs of one build differ by a factor of 2.5 to 8, so three of them show neither change.

## CPU by thread

Each cell is the median CPU time per request in µs, polling included, and the busy share of the busiest such thread.

| Threads | Survivor's capacity | One volume's reads | Its writes | Streams, per MiB |
|---|---|---|---|---|
| Front ends | 22.1 (79%) | 18.9 (99%) | 24.7 (83%) | 2,165 (47%) |
| Loops | 3.9 (76%) | 1.6 (98%) | 7.2 (100%) | 603 (98%) |
| Log threads | 3.5 (69%) | | 6.1 (85%) | 541 (90%) |
| Mirror threads | | | 7.5 (98%) | 934 (99%) |
| Workers | 1.6 (31%) | | 5.9 (82%) | 477 (77%) |
| Encoders | 5.7 (38%) | | 24.5 (82%) | 2,291 (83%) |
| Partner | | 1.5 (89%) | 18.2 (97%) | 2,060 (99%) |
| Shelves' loops | 9.7 (74%) | 4.9 (99%) | 14.2 (70%) | 958 (64%) |
| Shelves' data threads | 9.8 (66%) | 5.7 (88%) | 10.8 (52%) | 1,313 (66%) |
| **All servers** | **57** | **33** | **120** | **11,600** |
| Those of 6cec25df | 58 | 43 | 125 | 13,300 |
| The load generator | 11.3 | 11.1 | 25.1 | 1,500 |

At capacity, 27 of the 32 vCPUs compute or poll, and nothing waits for a disk. The gain over 6cec25df comes from using more cores, and hardly from cheaper requests.

## Why the last requests are last

A burst offered 0.90, 0.97 and 0.99 times a survivor's capacity, so any delay in it queues until its end. These runs were not traced.
[7102](7102-what-limits-a-survivor.md) found that the first burst sets the p99 of a load of 5 s, and that later seconds have 5 to 8 ms. The loads of 20 s do not confirm that: they had 17 and 23 ms, though on a busier host.

## Missed targets

| Figure | Attacked | What stands in the way, and the measurement |
|---|---|---|
| Capacity: 73% of the roofline, against 75 | Allocation, scheduling classes and the shelves' thresholds ([6200](6200-what-does-not-raise-the-capacity.md)); batching, polling, the cipher and the generator (7102) | GCM, copies and wake-ups are 40% of the profile. Halving the waits for a vCPU left the rate unchanged (7102). A faster GCM gave 8%, and was [rejected](7101-gcm-with-256-bit-vectors.md). |
| p99 at the target load: 19 to 25 ms, against 3 | [Checkpoints in bursts](5201-checkpoints-beside-bursts.md), [speed probes](6101-the-healthy-pairs-tail-was-the-speed-probe.md), and seven variants of scheduling (7102) | The bursts' share of the capacity, above. Also, 2 to 3 threads wait for a vCPU on average (7102). Measure next with the generator and the shelves on other machines. |
| Pause at a kill: 99 ms at worst in 58 kills, against 50 in 100 | The windows, and a prefetch of the map ([7002](7002-the-pause-at-a-kill.md)) | The median fell from about 84 to 60 ms, at a 6% lower rate; the prefetch was not measured alone. In the run of 46, the worst was 86 ms in a burst and 75 between bursts, so the bursts are not the whole cause. The pause of 310 ms in run 3 was outside the kills' periods, and is not explained. |
| A scan through a kill: 3.6 times the p99, against 2 | [Threads for bulk connections](7200-threads-for-bulk-connections.md) | It is 1.4 to 1.8 ms. The longest pause is 33 to 49 ms, against 2 to 6 without the kill, and so covers most of the slowest 1%. It was 13 ms in one run beside a slower scan ([5203](5203-what-remains-of-the-tail-and-the-disk-rows.md)). Not traced. |
| A rebuild: 1.6 to 2.7 times the read p99, against 2 | The baseline and the tolerance ([7201](7201-a-rebuilds-baseline.md)) | The tolerance is too high. With a lower one, two runs had 1.4 and 1.6, in 12 and 20 s. The duration per live byte was not measured again after [4520](4520-rebuild-of-live-data.md). |
| 2,400 hosts on 6 CPUs: 69%, against 80 | Two designs of the fair queue ([7100](7100-the-bypass-of-the-fair-queue.md)) | Serving all hosts in turn costs the rate. The cause is not isolated. |
| The peak's p99: 3.1 to 4.7 ms healthy, and 1.8 to 2.9 on a survivor, against 2 | Only by the changes for the target load | Not isolated |
| Idle CPU: 9.6% of a core, against 8.4 | Not attacked | Not isolated. 6204 had 8.4 against 8.2. |
| Streams on the disk: 19% of fio, against 50 | Measured only | See below. |
| The unscaled rates of one volume | The mirror and the encoders ([7000](7000-a-second-mirror-connection.md)) | The owner's loop is at 98 to 100% in all three loads. The pool would have to be partitioned. |

## Streams on one disk

fio now replays the pattern: two logs, each with one synced batch of 4 MiB in flight, and 1.5 times as many bytes of stripes. Each row is one run on another VM, in MiB/s of the hosts.

| Run | Plain fio | The replay | pairstore | Its device's writes |
|---|---|---|---|---|
| dfb81060, the replay in thirds of one file | 3,442 | 807 | 431 | 1,499 |
| a012f7d8, in three files | 1,925 to 4,276 | 558 | 563 | 1,935 |
| The same VM, in overlapping ranges of one file | | 921 | | |
| b5faca00 on the contended host, in thirds | 2,836 | 458 | 395 | 1,292 |

**fio itself reaches only 20 to 43% after parity with that pattern, so no change of the store reaches 50% while the logs share the device.** pairstore gets 53 to 100% of the replay, and this virtual disk varies too much to say which holds.
Batches of 16 instead of 4 MiB gave fio no gain: 442 against 558. On the last commit the servers used only 4.8 cores, so hosts wait for the device. A second batch in flight for each log is untried.
Without the logs on that device, an earlier build reached 37%, limited by the mirror ([6203](6203-quiet-figures-of-full-pools-and-disks.md)), which has since become 40% faster. That was not measured again.
