# Block devices, spares and unequal disks

## Problem

A data disk was a file at a fixed path, created whenever it was missing. A symbolic link to a device worked, but a renamed device became a foreign disk, a zeroed one was
labelled without a command, and every disk got the extents of the smallest.

## What formatting writes

| Option | Result |
|---|---|
| The label of one slot | The operator assigns dozens of slots, and a replacement formatted beside its failed predecessor ties with it. Spares need a second kind of label anyway. |
| Always a spare's label | Chosen. One command serves new pools, added disks, added shelves and replacements. `--pool` keeps control where sizes differ. |

## Who takes a spare

A shelf cannot know whether an absent device is dead or late, nor whether data still depends on it. So it fills a slot by itself only if the reservation's identity shows that the
pool never had a disk there. Every other spare is requested by the owner, under the conditions on which it would rebuild an empty disk.

The owner does not learn of spares. It repeats its request every 500 ms, and a shelf without one answers `kNotFound` and keeps the session. Reporting spares would need a new reservation for each formatted device.

A disk whose writes fail is suspended for 10 s and then tried again, so it would never fail for 60 s in a row. The failed time therefore shrinks while the disk works, instead of starting again.

`disk fail` repeats its request until the slot shows `failed`. With spares that could have failed the replacement too, so it now also stops when the disk's ID changes.

## Two devices with one slot's label

A replaced device keeps its label, and can return. The label has an installation number that starts with the epoch, so the order survives the loss of the mailbox disk.
Safety does not depend on it: the owner treats a wrong choice like any replaced disk.

Scans read labels through the event loop's asynchronous files, and requests use only the last result. A blocking scan would have let one hung device stop the mailbox and the log.

The first version let a new pool take devices with its names, as it does files. After the loss of the shelves' directories, `pool create` then overwrote the previous pool's intact devices.
A device with a membership now serves only that pool's UUID.

## Unequal disks

Each disk has its own extent count. The allocator already chose the emptiest disks, which is optimal here: a shelf holds min over r of (the extents outside its r largest disks) / (columns − r) segments.

| A disk's extent count | Result |
|---|---|
| All that fit | One large spare in a pool with two disks per shelf would require equally large ones ever after, and add no capacity. |
| Up to its highest used extent | A smaller replacement could take away the space that garbage collection needs. |
| All that fit, up to the number of segments that the pool can hold | Chosen. With as many disks as columns, that is the previous behaviour. |

Capacity is computed for equal disks that hold as many segments. `DeviceTest` fills such a pool to its limit, and overwrites it with a shelf down.

Shelves of different sizes gain nothing, because every segment spans every shelf (4500).

## Tests

`test_devices.py` uses loop devices. It counts their flushes in `/sys/block`, checks `O_DIRECT` in the shelf's descriptors, and fails a device by setting its capacity to 0.
No physical drive was tested, and the simulator has no devices: the owner's side is covered by the store's tests.
