# Hosts and fences outgrew a small pool

**Found** by a model that had not written the code. About 4,000 hosts with 16 long IQNs stopped the checkpoints of a pool of 16 MiB, and then all its writes. So did 136,000 unmappings in a full pool of 1 MiB.

**Cause.** A pool stores its metadata in the disk space beyond its capacity. Volumes and mappings have limits that follow the capacity, and host records and fences had none.

**Fix.** `MetadataLimits` refuses a host record that grows beyond 2 MiB plus 1/16 of the capacity, and the manager checks every pool's limit before it stores the record. Credentials count with a fixed size,
so no rotation or deletion is refused. An unmapping is never refused either: from one fence per 4 KiB of capacity, and at least 16,384, a mapping is refused if its unmapping would add another.
Both checks precede the journal, so stored records replay as before.

**Cost.** A small pool limits the hosts of its cluster: 16 MiB holds all 16,384 with one short IQN each, or about 850 with 16 long ones. A smaller pool that joins later refuses the hosts that do not fit.

**Tests.** `SpaceTest.HostRecordsAreLimitedByTheCapacity` and `FencesOfUnmappingsLimitNewMappings`, and the scripts `host_records_stop_writes_of_small_pool.py` and `unmappings_outgrow_metadata_space.py` in `tests/reproducers/store`.
