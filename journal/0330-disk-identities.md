# Disk identities

## Problem

Labels held names and a disk index, and segments address disks by shelf position. With two shelf tables
exchanged, the owner saw four "replaced" disks and rebuilt over them. A shelf of another installation with equal
names had a valid label, and its higher epoch made the two real shelves look rolled back.

## Options

| Option | Result |
|---|---|
| Derive UUIDs from the secret or the names | Equal in the installations that must be told apart, and changed by a secret rotation. |
| Pool UUIDs in the cluster file | 0.1.0 files would need an edit. Only the cluster's UUID is there, and it is optional. |
| The controller inspects, then reserves | One more round trip per takeover, and files can change in between. |
| Write the UUID into the labels with the first reserve | The UUID has no majority yet. After an interrupted first start, the next owner chooses another, and the first shelf looks foreign for good. |
| The reserve carries the expected identity, and labels get it after the record has a majority | Chosen. The shelf checks and refuses in the request that would write. |

Labels of 0.1.0 have no UUID, but the mailbox record already lists each shelf's random log and data disk IDs.
Two records belong to one pool if they share a log disk ID, and a listed ID gives a shelf's true index. That
covers the first start after an upgrade, and a creation that was interrupted.

Two agreeing shelves decide which pool is served, or one shelf and the journal. A controller stores what a shelf
says about the others only after that, because one foreign reply used to poison its journal header permanently.

## Mistakes

- A 0.1.0 journal got its controller's name when it was opened. Two exchanged journals were then refused after they
  had been put back. It now gets the name when the controller first writes records to it.
- The simulator first gave all foreign shelves one identity. Two of them and an empty journal are a majority of that
  pool, which is then served. Only the cluster's UUID can refuse that.
- A shelf that retried a stalled mailbox disk, and `disk replace`, wrote labels without any reservation. Both now
  wait until a controller has accepted the disks.
