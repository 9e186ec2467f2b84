# Waiting for original disks

## Problem

A shelf creates an empty file for each absent one, and the owner took every new disk ID for a replacement. With
the data disks of two shelves absent for 8 s, checkpoints went to the empty files and the disk table forgot the
originals. Once those were back, 9 of 16 MiB were unreadable. A rolled-back disk already waited until no segment
depended on it, but not if its whole shelf was rolled back.

## Options

| Option | Result |
|---|---|
| A shelf creates files only on request | An empty shelf cannot know that it had files, and replacing one shelf would need a command. |
| The shelf refuses an empty file if its mailbox disk lists another | Misses an unmounted directory, which lacks that disk too. |
| The owner waits while a segment depends on the original | Not enough with spare disks: in an almost empty pool no segment depends on most of them, and new stripes prefer the empty files. |
| **The same, and the replacements together may not exceed one stripe's parity** | Chosen. One rule covers replaced, rolled-back and undersized disks. |

The disk table keeps the original's ID and write generation during the wait, so each later owner reaches the same
decision. No stored format changes.

A read still tries the file in the slot, because it may be an original that was given a new ID. If that fails, it
waits and does not return an error: a missing mount is a pause, like a shelf that is down.

`disk replace` gave a new ID even to an original. It now checks first that no data depends on the disk.

## Mailbox and log disks

They needed no change. An empty mailbox disk does not vote, and recovery counts only the log disks that the record
lists. Both become valid only through a checkpoint of a serving owner. Scenarios and end-to-end tests now return
the originals after a takeover and after a power loss.

## What remains

Shelves that start without their files one after another, each after the previous rebuild, are ordinary
replacements. Putting the originals of two shelves back at once then removes two shelves of current data. The pool
waits for those files, so nothing is lost unless they were deleted.
