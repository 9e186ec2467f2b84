# A new device pool offered its parity reserve to hosts

**Found** by a model that had not written the code. A pool whose `capacity` exceeded its devices wrote without parity when it was full and a shelf was down.

**Cause.** A pool whose capacity never had the reserve passed for one of 0.1.0.

**Fix.** A new pool with devices starts with a protected capacity, and offers as much as keeps the reserve. A pool that 0.2.0 created without it keeps the capacity that it has promised, and `status` goes on warning.

**Cost.** On three shelves with two columns each, such a pool offers about a quarter less, as the manual's table says.

**Tests.** `OversizedDevicePoolTest.FullNewPoolKeepsParityWithAShelfDown` and `DeviceTest.RaisedCapacityIsOfferedAsFarAsItHasTheParityReserve`.
