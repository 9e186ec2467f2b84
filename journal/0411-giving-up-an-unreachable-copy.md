# Giving up an unreachable copy of a damaged sector

## Problem

A damaged sector whose other copy was on a dead partner stopped checkpoints, and then all writes. The only way on
was a replacement controller with an empty journal. Restarting the owner made it worse: sector checksums live in
process memory, so its scan ends at the damaged record, and accepting that loss discards every later write.

## Options

| Option | Why not |
|---|---|
| Give up after a timeout | Discards a sector that a rebooting partner still has. |
| Checkpoint the sector as lost, and restore it when the partner returns | The resync overwrites that copy, so it needs a second repair protocol and stored state. |
| **`takeover PARTNER --accept-data-loss`** | Chosen. The operator already declares a controller lost with it. |

The decision covers the records that are live at that moment, so that damage which the scrub finds a little later
does not need the command again, and no later record is affected. It takes the path of a sector that is damaged
in every copy. The epoch and the data generation do not change, so hosts stay attached.
