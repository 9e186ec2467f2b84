# Independent check of the promises

The other tests share authors with the code. This check was made by a model that had written none of
it, with its own NBD client, recorder and checker, which are not in the repository.

It found no wrong answer, I/O error or lost write. It found one throughput collapse and two smaller
defects. The last run used commit `a7e6ca0`.

## Promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives the loss of a controller or a shelf | Each cold block is read before it is overwritten, and at the end | Held |
| Reads return the latest write, and resends apply once | Linearizability of each sector, across two hosts | Held |
| A former owner's writes never land | The same, while frozen and isolated owners return. Disk writes were not observed directly. | Held |
| A takeover or giveback stalls requests for at most 15 s | Longest request | Held at the gateways; but see run 2 |
| Offline rather than rolled back | The owner of a stale mirror loses power; both controllers do | Held |
| Writes of up to 256 KiB are atomic | Concurrent reads and snapshots see no mixture | Held |
| Snapshots show one point and never change; clones are independent | A snapshot counts as a read during its command; one client alternates between two of its volumes | Held, 106 times |
| One host writes; fenced and unmapped hosts cannot | `attach --force` against a running or stopped writer, then `volume unmap` | Held, 160 and 158 times |
| Attached hosts and takeover need no manager | Manager and etcd lose power; in run 2 a controller then crashes | Held |
| A script can wait for the gateway's socket | Connect once it appears | **Failed**; fixed |
| `status` tells whether a pool is offline | Compared with the record | **Failed**; partly fixed |

## Method

Eight AMD EPYC VMs ran two controllers with their watchdogs (4 cores each), three shelves (4), a manager
with etcd (2) and two hosts (8). They were deployed with `config generate`, default settings, TLS, 2 GiB
pools and 512 MiB journals, all on virtual disks. Their network is tunnelled: one controller could send
253 MB/s in total, and the median request took 4 ms or more.

Twenty-one NBD clients ran closed loops, twelve of them on 128 hot sectors of two volumes. Each written
sector has a unique ID and incompressible contents. Beside them, `pairstore bench` offered 5,000
skewed requests/s per pool in an open loop, 70% of them writes. The checker applies Gibbons and Korach's
zone test, with intervals widened by the measured clock uncertainty of at most 1.2 ms. It detected a
lost write and a stale read that were inserted into records.

| Run | Commit | Seconds | Recorded requests | `bench` requests | Errors and violations |
|---|---|---|---|---|---|
| Three rehearsals on one machine | Up to `801b790` | 194 | 1,069,610 | | 0 |
| 1 | `ce81c07` | 181 | 278,806 | 1.7 million | 0 |
| 2 | `f38035c` | 482 | 277,862 | 4.5 million | 0 |
| 3 | `a7e6ca0` | 238 | 284,190 | 2.3 million | 0 |

The rehearsals added double faults, volume moves during faults, and a rolling restart.

## Longest request, in seconds

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Planned takeover | 0.04 | 0.07, 0.08, 0.36 | 0.09, 0.08, 0.06 |
| Controller crash | 0.16 | 3.6, 0.24, 1.5 | 0.16, 0.18, 0.11 |
| Controller hang | 0.55 | 0.55, 0.49, 0.43 | 0.48, 0.52, 0.43 |
| Controller VM loses power | 1.1 | 1.3 | 1.4, returns empty |
| Controller VM is destroyed and replaced | | 1.7 | |
| Controller and watchdog freeze | 1.7 | 1.2 | 1.5 |
| Controller is isolated: outbound, inbound, both | 1.2, 1.4, 1.6 | 2.0, 2.6, 1.4 | 1.5, 1.4, 1.2 |
| Partners cannot reach each other | 1.1 | 1.3 | 1.1 |
| One host cannot reach the owner | 3.0 | 3.7 | 2.6 |
| Owner cannot reach the shelves | 3.1 | 3.4 | 3.2 |
| Shelf loses power | 0.04 | 0.04 | 0.38, returns empty |
| Shelf VM is destroyed and replaced | | 5.6 | |
| Shelf freezes | 0.03 | 0.70 | 1.9 |
| All shelves are without power for 3 s | | 3.7 | 3.5 |
| Manager and etcd lose power | | 0.08 | 0.06 |
| Slowest giveback, with its resync | 0.11 | 3.8 | 1.3 |

When the owner of a stale mirror lost power, its pool stayed offline until `takeover --from-disk-log`
or the owner's return, and lost nothing. When both controllers lost power and restarted, no request was
answered for 18 s, and `--from-disk-log` was refused. After `--accept-data-loss`, every request of the
old gateways failed and a new gateway worked.

## Findings

1. **Throughput collapsed in run 2** while one controller served both pools. The median request took
   up to 1.5 s, and the open loop fell **47 s** behind its schedule, although requests kept completing.
   Healthy disks were declared stalled, and at least 89 checkpoints were rolled back. With the backoff
   of `d4223d3`, run 3 rolled back 13, and the pool that never lost its owner fell 7 s behind. It
   also had no outage as long as the VM replacement of run 2, and the network may have been the limit, so this does not
   show that the collapse is fixed.
2. **The gateway's socket refused a connection**, once: its path existed between `bind` and `listen`.
   The path is now linked after `listen`.
3. **`status` showed a serving pool as offline** if a takeover finished while it waited for the former
   owner. It now asks the new owner again. From a machine that alone cannot reach the owner it still
   shows `offline`, as the runbook now says.
4. Not changed: `--accept-data-loss` can print "at least 0 bytes" when writes after the last mailbox
   heartbeat are lost. A host that is unmapped and mapped again is not fenced, so its old gateway can
   write again.

The 1.9 s request during the shelf freeze of run 3 was not explained. Another shelf had returned empty
18 s earlier, so reads may have waited for its rebuild. Entry 0210 reproduces this and the collapse.

## Not checked

- NVMe/TCP, kernel block devices, libpairstore, the package and its systemd units, the console,
  several pairs or managers, session expiry, and the secrecy of encryption.
- A full journal at 30,000 writes/s, and hundreds of resending hosts. The fault suite covers both.
- A real reboot. Power loss killed the processes and dropped unsynced writes, but kept the boot ID and
  tore no block.
