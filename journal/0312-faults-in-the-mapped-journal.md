# SIGBUS in the mapped journal

## Problem

`fallocate` guarantees space only for the first write on a copy-on-write file system. A later store can raise
SIGBUS, as can any access after the file is truncated, and the restarted controller would fault again.

## Options

| Option | Result |
|---|---|
| The NOCOW attribute | Set, but I was wrong to expect it to suffice. On a full 300 MB Btrfs loop device a controller with a NOCOW journal and no snapshot still faulted under writes. |
| Refuse copy-on-write file systems | Existing 0.1.0 pairs there could not upgrade. |
| Replace the faulting page by anonymous memory | The controller would acknowledge writes that no longer survive its crash. |
| `MADV_POPULATE_WRITE` of the whole file as a test at startup | Dirties the whole journal at each start, and proves nothing after the next writeback. |
| **Exit with a message, and refuse to start without room to rewrite the file** | Chosen. |

On that device the partner took over, three passes of 16 MiB read back correctly, a start was refused while the file
system was full, and the controller rejoined once space was freed.

The status page is a memfd. It is now allocated, and sealed against truncation through its link.
