# Two losses that remain

Entries 0411 and 0425 admitted both. A model that had not written the code reproduced the first. Neither design below was built.

## A restart after a damaged journal sector discards the later writes

With `journal.sync` off and the partner lost, an owner that restarts ends its scan at the damaged record, and `--accept-data-loss` discards the intact writes after it.

The next record's link would let the scan continue. But one CRC covers a record's header and payload, and the sector checksums were only in memory. Nothing then shows that
the damaged write's volume and offset are intact. Marking the wrong range as lost would serve old data in the right one, beside later writes. A fix needs a
checksum of the header alone, and a resync that accepts a record whose payload is known to be lost.

## `loss discard` drops the written sectors of partly overwritten blocks

A block's readable sectors are recorded only in the manifest's table of partial blocks, whose limit of 131,072 is what the command relieves. A higher limit would only move
the loss. A fix needs the mask of lost sectors in the location entry, which has no free field.

It showed in one run on the real programs. The data cells of a volume of 520 MiB were damaged, and the first sector of each block was written.
All 33 sampled sectors were readable before the command, and none after it. That run took 160 s on a busy machine, so it did not become a test.
