# A frozen data disk took its shelf out

A model that had not written the code found it. With one failed disk and one frozen disk in another shelf, reads hung although four disks worked.

**Cause.** A reservation waited for the I/O of every disk, and any stalled disk closed the shelf's connections.

**Fix.** The shelf isolates a stalled data disk, and reports it as failed. No token admits I/O to it until its own has finished and a new
reservation has fenced it. Its transfers no longer count against the device window.

**Test.** `ReservationExcludesAStalledDataDiskUntilItsIoHasFinished` and `tests/reproducers/store/frozen_disk_takes_its_shelf_out.py`.

**Cost.** The disk's return ends the shelf's session once more. A frozen log or mailbox disk still takes its shelf out.
