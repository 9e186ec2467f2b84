# A raised capacity was filled without parity

It was a documented limit, and a model that had not written the code reproduced it. After `capacity` was raised from 64M to 140M without `disk grow`,
a shelf stopped, and 150 MiB were written without parity.

**Cause.** Admission used the new capacity at once, and a full pool gave up parity rather than stop.

**Fix.** The root stores the last capacity for which the disks had their parity reserve. While they lack it for the configured one, the pool admits
only the stored one, and keeps a parity column.

**Tests.** `store/raised_capacity_writes_without_parity.py` and `RaisedCapacityIsNotOfferedWithoutTheReserve`.

**Cost.** Hosts get ENOSPC at the old capacity until `disk grow`. The field needs feature level 4.

**Not fixed.** A pool that already lacks the reserve, such as one of 0.1.0, may hold more than fits with parity. Limiting it would fail writes that work
today, so it behaves as before until `disk grow`.
`tests/reproducers/manager/first_release_pool_writes_without_parity.py` is expected to fail. It has one data disk per shelf; a full pool of 96 MiB with two kept its parity.
