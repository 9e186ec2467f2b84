# The promise check of release 0.2.0

A model that had not written the product's code checked the real programs, last at **dfb81060**. No acknowledged write was lost, no read returned wrong data, no host got an error that the manual does not promise,
and nothing crashed. It found [two defects](#defects), which are fixed. One of them broke a writer rule.

[tests/record_check](../tests/record_check/README.md) has the programs, which now also cover replication, maintenance commands, a cluster on separate machines and the writer rules.

## Separate machines

Two pairs had the default settings, so TLS, `journal.sync` and local logs, and pools of 1 GiB. Each controller, each shelf and the manager had its own VM. Four more VMs each ran 32 clients of all four protocols,
with snapshots. One of them also moved volumes, and one killed and paused its gateways and clients. Each checked its own volumes, so no clocks were compared.

A power loss killed a VM's processes without closing their connections, and dropped its unsynced writes. The nodes then started with a new boot ID.

| Power loss of | Started again after | Longest request, 6f03c94e | The same, dfb81060 |
|---|---|---|---|
| All controllers | 3 s | 7.1 s | 4.9 s |
| All controllers, shelves and the manager | 3 s | 6.3 s | 4.6 s |
| One controller, and 10 s later the survivor | 3 s, only the survivor | 5.1 s | 6.2 s |
| One controller, and within 1 s the other | 4 s, only the first | 8.6 s | 10.9 s |
| An owner, 6 s after its pair link had failed | 9 s | 1.5 s | 1.7 s |
| All controllers, silently | 4 s | 7.8 s | 7.4 s |
| One controller, and 6 s later the survivor with every shelf | 3 s | 6.0 s | 10.2 s |
| Three in 10 s, during each other's recovery | 2 s each | 14.2 s | 14.9 s |
| All controllers, which keep their boot IDs | 3 s | 6.1 s | 6.0 s |
| All 15 VMs, with the hosts | At once | The volumes were read afterwards. | The same |

The times include the outage, and omit the moving volumes and the host with faults of its own. The runs had 4,385,764 and 4,304,860 successful requests, and no violation. Every pool returned without a command.

The second run's VMs were slower and uneven: a sync took 1 to 7 ms, and commands about four times as long as in the first. Their speed was not measured in the first run, so the cause is not established.
Two controllers were [found slow](../docs/detection.md#slow-controllers), so one pair met several of the power losses without a mirror.

**Writes with `O_DIRECT` survive such a power loss**, and local logs use it. So these runs lose the journals' pages, but cannot show a missing sync of a local log. Only the simulator can.

## One machine

All runs had TLS, `journal.sync`, local logs, compressed volumes, `threads.mode = "always"`, tmpfs and clients of all four protocols. The load average of the 32 cores was mostly 50 to 200.

| Commit | Runs | Successful requests | Faults | Cases |
|---|---|---|---|---|
| 6f03c94e | 7 | 3,418,461 | 682 | Replication, host faults, retired shelves, key rotations, damaged local logs |
| b955e219, 65c849d7 | 6 | 4,746,105 | 512 | 83 journal resizes, 51 of them with a fault that starts within 200 ms of the pools' stop |
| 8167a89e to 2fee8076 | 4 | 2,740,714 | 103 | A full pool, corruption, streams that open the mirror's second connection |
| **dfb81060** | 13 | 15,828,706 | 838 | All of these, with 158 live moves and 13 resizes. Six runs had `--host-faults`. |

The fault counts include repeated resizes that did nothing. At dfb81060:

- **Replication** had 29 test clones, 10 promotions under the source's load with their failbacks, and 3 planned switches, among 246 faults of both clusters and of the link between them.
  Each copy was one point across four volumes, and no older than any recovery point or lag that either site had reported.
- **High rates**, of 4 KiB writes with one fault at a time and `--host-faults`: **37,769 and 41,098** per controller in the median second. An earlier run offered a third less, and had 29,012 and 34,322.
  The longest pause of both was 3.0 s, which is how long the check pauses a host.
- **The longest pause** with one fault at a time was 9.3 s, of an iSCSI host under packet loss. With overlapping faults, for which no bound is promised, it was 22 s, and 110 s in the run that sets volume limits.

One run with one fault at a time **exceeded 15 s**, at 8167a89e. Open-loop streams fell up to 51 s behind their schedule on the busy machine. The longest attempt took 3.4 s,
and that client got a reply in every second. The run at dfb81060 with the same faults had mixed requests instead of streams.

## The writer rules

`writer_rules.py` ran over 30,000 random actions, of which 4,182 at dfb81060, and broke one rule once. Two of its own expectations were wrong, and were corrected to the manual:
a fenced gateway that still runs reads a restored volume, and a shared volume refuses `attach --force`.

## Defects

| Defect | State |
|---|---|
| After a reboot, the socket's record allowed for the new boot's own claim, which a shared volume does not have. That hid another writer's claim from before the sharing, and `attach` needed no `--reset`. | Fixed in 390401bc. `reboot_hides_claim_of_shared_volume.py` |
| A second instance of a controller read the journal's size before it had the lock, and extended a journal that had shrunk meanwhile. Every later resize failed. | Fixed in 6ca1c6ac. `waiting_instance_extends_resized_journal.py` |

## Planted defects

| Planted | Result |
|---|---|
| One acknowledged write that never happened, in each host VM's record | Reported in all eight |
| Recovery points that claim to be 50 ms newer | Reported as lost writes |
| The socket's record is deleted before each `attach` | Reported after 44 actions |

## The `extended` tests

87 of 93 ran once: the two of systemd at 50789b63, and the others at 6f03c94e. 45 passed, 38 showed their open bugs, and one bug that shows in some runs did not. Three failed:

| Script | Cause |
|---|---|
| `shared_read_waits_for_full_journal` | Its set-up failed in 3 of 3 runs, because local logs do not pad records. It now selects the disk log, and passes. |
| `abrupt_cap_of_all_shelves_pauses_hosts` | A stream waited over 20 s. Four further runs had 11 to 12 s. The cause is unknown, and it is a [known issue](../docs/known-issues.md#pools-that-stop-or-pause). |
| `failed_disks_count_as_free_space` | Its set-up needs a write rate that a load average of 200 did not leave. It passed on a quieter machine. |

The other six need builds of releases before 6cec25df.

## Not checked

- The loss of unsynced writes of local logs, and of torn blocks on any disk.
- A volume that hosts on separate machines share, and replication between separate machines.
- Linux's own initiators under recorded load, NVMe with TLS, block devices, tokens, locks and schedules.
- A replica that moves or fills its pool, pools over 1 GiB, and `journal.sync = false`.
- The `extended` tests at dfb81060, and new simulator seeds.
