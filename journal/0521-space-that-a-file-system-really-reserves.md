# Space that a file system really reserves

## Problems

- XFS needs the whole length of a `fallocate` call to be free, even where it is allocated. A controller could not
  restart on an almost full file system.
- Preallocation reserves nothing for overwrites on Btrfs, or in extents that a reflinked copy shares.
- New disks include the parity reserve, so an empty shelf that was sized for 0.1.0 could not allocate them.

## Choices

| Problem | Option | Verdict |
|---|---|---|
| XFS | Allocate in small steps | Still needs one step of free space. |
| | `SEEK_HOLE` | Reports unwritten extents as holes, and does not show sharing. |
| | **`FIEMAP`, then allocate only holes and shared extents** | Chosen, for journals, disks and the spare file. |
| Btrfs | NOCOW files | A snapshot makes them copy-on-write again. |
| | **Refuse to preallocate** | Chosen. Existing disks keep working. |
| Reflinks | Unshare at each start | Can copy terabytes before the shelf answers, or fail all three shelves after a backup. |
| | **Unshare in `disk grow`** | Chosen. It checks the free space first. |
| Old shelf size | Fall back to `data_disk_size` | The pool may have grown, and a new pool would lose its reserve. |
| | **The reservation carries the size that the pool uses** | Chosen. Only an empty disk that does not fit shrinks to it. |

The mailbox and log disks are allocated first, without regard to empty data disks, because a reservation needs them.
