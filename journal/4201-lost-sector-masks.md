# Lost sectors in location entries

`loss discard` relieved a full table of partial blocks by destroying them, with the sectors that hosts had written since the damage (entry 1111).
The table is in every manifest, so it needs a limit, and a location entry had no free field for a mask.

| Option | Problem |
|---|---|
| A higher limit | The root's 56 KiB bound the manifest at about 800,000 entries. |
| A second location entry with the mask | Every overwrite would need a tombstone for it, or a read of the leaf. |
| The mask in the top 8 bits of the address | Leaves 2^29 segment IDs. A 4 GiB pool at 1.6 GB/s uses them up in weeks. |
| Add the mask to the existing entry, without a write | The replacement handler would free the block when the two entries meet, which can be after a third one has replaced the masked one. Garbage collection reads no leaf, and so would drop the mask. |
| **Write the block again, with the mask in its tag and its entry** | Chosen. The address is packed by the width of its offset, which leaves 2^50 blocks. |

Writing 131,072 blocks does not fit into one transaction's space plan. So the discard only edits the table: inherited sectors become lost ones, and the bases are freed.
Later checkpoints each move 64 masks while the table is over half full. The limit now counts the blocks with a base, and as many again without one.

A base that is itself a partial block is kept, because it has written sectors; its own base is discarded.
