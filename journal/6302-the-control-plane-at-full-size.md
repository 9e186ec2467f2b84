# The control plane at full size

## The question

Do 320 pools, 20,000 volumes and 5,000 hosts keep a host's registration within 100 ms, and placement, `status` and the listings within a second? Their 280 processes need 32 cores to themselves.

## Changes

| Cost | Change |
|---|---|
| `dev up` created 320 pools one after another, and ran out of its 30 s on a busy machine | It creates them concurrently. |
| A host's change waited twice for the slowest pool: for the comparison, and then for the record. On [separate machines](6300-forty-pairs.md#the-control-plane) it took 327 ms. | A record that is still the newest is sent during the comparison. |
| After its own commit, a manager made etcd scan every host to find that record | It reads that key, and uses it if it is the only change since its snapshot. |
| A listing took 530 ms of the manager's CPU time, 160 of etcd's and 370 of the command's, one after another | The catalog is read while the pools answer, and four threads format the entries. |
| The change counter went to its two witnesses one after the other | Both at once |

## Figures

`bench/control_plane.py --pairs 40 --pools-per-controller 4 --hosts 5000 --volumes 20000`, on tmpfs, on one VM with 32 vCPUs of which other tenants took 5%. **One run each**, and the changes were not measured separately.
Latencies are the median and the worst of nine requests.

| | ac6eebdc | 64710bda |
|---|---|---|
| Create 20,000 volumes, s | 52 | 60 |
| Place and create a further one, ms | 26; 40 | 23; 40 |
| Register 5,000 hosts, s | 168 | 116 |
| Register a further one, ms | 73; 211 | 72; 144 |
| `volume list` before the hosts; after them, ms | 987, 1,379; 835, 1,118 | 681, 1,133; 678, 775 |
| `status` after the hosts, ms | 227; 282 | 273; 298 |
| `host list`, ms | 75; 107 | 92; 99 |
| Map a volume, ms | 12; 53 | 16; 21 |
| Cores in the next 10 s: manager; etcd; 80 controllers | 0.11; 0.05; 6.7 | 0.11; 0.04; 6.6 |

Every median meets its target. Concurrent registrations and the listing gained a quarter or so. **A single registration and the creation of volumes gained nothing here**: on one machine, 320 commits share the CPUs,
and no round trip is slow. The overlapped round trips are meant for separate machines, where only 16 pools have run with them, at 118 ms against 126.
