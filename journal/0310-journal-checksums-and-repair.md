# Verifying and repairing the journal

## Problem

A record's CRC was checked when the mirror received it and when a restart scanned it, and never again.
One bit flipped in the owner's mapped file was returned to a host, and the checkpoint then gave the wrong
block a valid checksum, although the partner had the right bytes. A flipped header could abort the owner,
because `JournalRing::contains` read the next header from the ring. In a stopped journal a flip looked like a
torn tail, so writes of the last heartbeat interval vanished without an error.

## Where the checksums live

| Option | Why not |
|---|---|
| Verify the record at each use | A 4 KiB read of a 256 KiB write would read 64 times its size, and one flip would lose the whole write. |
| Sector checksums in the record | A new format, and dirty 0.1.0 journals would have none. |
| A copy of each header in memory | Headers would need no repair, but a journal of small records would double in size. |
| **Sector checksums and 16 bytes per record, in process memory** | Chosen. |

One pass computes the sectors' CRCs. The record's CRC and each block's follow from them by a table lookup per
sector (`append_sector_crc`), so the format is unchanged. The checkpoint hands the block's CRC to the store,
which compares it with the one that it computes on its own copy anyway. The pool's loop therefore reads no
block for a checkpoint, and there is no window between a check and the copy.

`append_record` into a cold 64 MiB ring, in ns, g++ -O2, three alternating runs, each the best of seven, on a
Xeon that other builds kept busy:

| Payload | Before | First version | Kept |
|---|---|---|---|
| 512 B | 386 to 409 | 688 to 712 | 593 to 643 |
| 4 KiB | 892 to 978 | 1,382 to 1,440 | 981 to 1,065 |
| 8 KiB | 968 to 1,456 | 1,915 to 1,962 | 1,412 to 1,535 |
| 256 KiB | 20,757 to 29,616 | 27,848 to 40,433 | 27,146 to 38,046 |

I expected ISA-L's cost per call to dominate, and tried the `crc32` instruction: 53 ns for a sector against
ISA-L's 13 ns, and 216 ns for eight interleaved sectors. The first version instead lost its time in a second CRC of
the header, whose wide load followed the payload's stores. The header's CRC now comes before the copy, once.

## Repair

The partner answers reads of its ring's raw memory in any role, and the reader trusts only its own checksums. So
the protocol has no state, epoch or fencing, and the same code repairs from a log disk, repairs the mirror from
the owner, and works between two stopped journals.

A sector is lost only if it was committed before the attempt began and every copy answered. Waiting for a dead
partner blocks checkpoints, which is the price of not discarding a sector that it probably has. Correcting single
bits with the CRC would avoid most such waits, but turns one in a million overwritten sectors into wrong data, so
it is not done.

The simulator found one error in 3,000 seeds (1754 at the time). An attempt restored a sector from the partner and
kept waiting for a stalled log disk. The sector was damaged again, and the attempt concluded that no copy had it. An
attempt now judges only the ranges that it has not restored, and ends when none is left.

## Stopped journals

Looking for valid records after the damaged one cannot expose damage to the last record, and a mirror that is
killed in `memcpy` can leave such records too. The region's header now holds the last acknowledged epoch and LSN,
written with plain stores before each acknowledgement.

A new owner first raised that position to the end of the chain that it had adopted. In one of 200,000 seeds (172718
at `8b803ec`), a flip then hit an inherited record that nobody had acknowledged or copied, and recovery reported a gap.
A journal that the fallback names now keeps its own position. Reading that code showed the opposite error: a resync
lowered the position of a journal whose records a fallback still relied on, which hid damage to them.
