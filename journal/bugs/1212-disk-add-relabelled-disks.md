# `disk add` relabelled disks with data, and could not be repeated

Models that had not written the code found both. Shelves that restarted with the cluster file from before `disk add` lacked the added disks. Each
further `disk add` gave one of them a new ID, until six intact disks were `missing`. Separately, a second or resumed `disk add` was refused over `data_disk_size`.

**Cause.** A shelf opened only its configured slots, and `disk add` took the others for empty. Its size check derived the column count from the shelf's slots.

**Fix.** A shelf also opens the existing files of further slots. `disk add` refuses a slot in which the pool has data, and takes the column count from the owner.

**Tests.** `disks/disk_add_relabels_disks_with_data.py` and `disks/disk_add_cannot_be_resumed.py`. No cost is known.
