# Host records by digest

## Problem

Registering a host took 1.3 to 4.7 s with 80 pools and 2,400 hosts. Each change read every record from etcd three or more times and from every pool once,
and then wrote the pools one after another, each after a further query that identified release 0.1.0. Mapping a volume, or a host's request to the API, also read every record from etcd.

## Options

| Option | Verdict |
|---|---|
| A sequence number for changes, and "send what is after N" | A pool can be rolled back and etcd restored, so equal numbers prove nothing. |
| One digest of all records | Concurrent changes make it differ all the time, and each difference costs a whole list. |
| Send the record, and compare nothing | Misses a newer version that only a pool has. |
| 256 digests by name, and a change compares only its own | Chosen. One mechanism serves a change and the periodic comparison, and a pool that ignores the digests gives a correct, longer answer. |
| Index keys in etcd for NQNs and IQNs | Needs a migration, and managers of 6cec25df would not maintain them. The manager scans its cache instead. |

The cache is a snapshot with shared buckets, so no lock is held while etcd is read. It is dropped with the store epoch, because a restored etcd reuses revisions.

## Figures

`bench/control_plane.py` with 80 pools on one quiet 32-vCPU VM, on tmpfs, in three alternating runs. Each figure is a run's median of nine requests.
6cec25df got a smaller cluster, because its time grows with the hosts.

| | 6cec25df: 96 hosts, 500 volumes | c360958e: 2,400 hosts, 4,000 volumes |
|---|---|---|
| Create a host, ms | 76; 82; 88 | 34; 35; 34 (worst 62) |
| Create a volume, ms | 15; 16; 17 | 19; 17; 18 |
| `status`, ms | 54; 56; 68 | 55; 64; 62 |
| `volume list`, ms | 51; 57; 60 | 276; 263; 260 |

At that slope, `volume list` takes over a second with 20,000 volumes. 320 pools and separate machines are not measured.

## What still grows with the cluster

- etcd scans the prefix to find the newer records, and the check of unique initiator names scans the cache.
- `build_access_view` copies every host record on the pool's loop at each change.
- Each manager reads all records from etcd once a minute.
- The catalog's synchronization, `volume list` and the creation of volumes are unchanged.
