# Pools run the schedules

## Problem

A drain split 58 of 200 sets of volumes that had been created with `--beside`. Snapshots needed an external job, and 20,000 volumes need one run per period through any failure.

## Options

| Option | Result |
|---|---|
| Managers run them, from etcd | Needs a leader or a race for each run, and stops with etcd. 20,000 creations and deletions an hour are each an intent and a completion. |
| A table of groups and schedules in the pool | A move would need new commands to copy, withhold and revert it, and a deletion a second record. |
| Attributes of the volumes, run by the pool's owner | Chosen. They travel in the catalog entries that moves and deleted volumes already keep. A run and its period are one record. |

The cost is that no pool knows all names. A creation asks every pool, and two simultaneous ones can both succeed.

## Once per period

The snapshot's name alone is not enough: a deleted snapshot would be taken again within a second, and with `--keep 1`, two controllers whose clocks differ by a second would
alternate between two periods. So the volumes store the last period. A move ignores changes of that field, or a short schedule would restart its round forever.

Retention orders by a run number, not by name. A snapshot taken while the clock was a year ahead would otherwise displace every new one for a year.

## Scale

In the simulator, 340 schedules in one pool, which is its share of 20,000 volumes on 30 pairs, all run and prune in each 10 s period beside a writer.
The runner yields after about 4,096 catalog entries or 64 snapshots.
