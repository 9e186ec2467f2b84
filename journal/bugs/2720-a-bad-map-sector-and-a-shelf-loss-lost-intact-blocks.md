# A bad sector in a map page and the loss of a shelf lost intact blocks

A model that had not written the code found it. Every block below the page gave an I/O error, although it was intact.

**Cause.** Map pages had the parity of data, which the loss of a shelf uses up.

**Fix.** From feature level 4, metadata segments have a parity column in place of their last data column. Garbage collection rewrites
those of earlier levels. A second copy of each page would have doubled the map and changed every page pointer.

**Test.** `MetadataParityTest` and `tests/reproducers/disks/damaged_map_page_and_shelf_loss_lose_intact_blocks.py`.

**Cost.** Metadata takes and writes 2, 4/3 or 6/5 times as many bytes at 2+1, 4+2 or 6+3, within the parity reserve. The map is rewritten once after an upgrade.
A checkpoint that runs out of space falls back to the parity of data for a minute.
