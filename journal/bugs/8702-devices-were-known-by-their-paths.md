# Devices were known by their paths

**Found** by a model that had not written the code.

| Trigger | Effect | Fix |
|---|---|---|
| A drive in use gets a second path | It was listed as `replaced`, and `disk format --force` erased the live disk | A path with the UUID of a held disk has that disk's state. The formatter opens every path with the label's UUID exclusively. |
| A spare has two paths | Two slots took it, and one stayed failed | A spare is offered under its first path only. A slot releases a device that turns out to be taken, and tries the next. |
| A new device at the path of a failed one | It never became a spare | The paths of failed disks are scanned |
| A spare with 8 KiB sectors | It failed when it was taken | Opening it is refused, with the reason |

**Cause.** The inventory and `O_EXCL` both identify a device node, not a drive. Nothing checked the sector size.

**Cost.** A block-level copy of a disk cannot be formatted while a shelf holds the original. The formatter does not see a holder on another machine.

**Tests.** `test_drive_with_two_paths_is_taken_once_and_not_formatted`, `test_spare_at_the_path_of_a_failed_device_replaces_it` and `test_format_refuses_sectors_above_the_block_size`.
