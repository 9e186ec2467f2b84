# Host data defeated the CRC

Models that had not written the code found it three times, each in an unencrypted pool whose host ends its sectors or blocks with their own CRC32C.

- After a power loss, recovery accepted a record in which one page still held the previous lap.
- A stale mirror took half a record and the previous lap's bytes for the whole record.
- A read returned a misdirected block of a data disk, and a scrub rewrote the parity to match it.

Each returned other sectors' data without an error.

**Cause.** CRC32C is linear. All such sectors have one CRC32C, so exchanging them changes no checksum of a sector, a block or a record. A seed does not help.

**Fix.** From feature level 4, a sector's checksum is 32 bits of XXH3. Those of blocks and records are combined from their sectors' as before, so one pass still yields all
of them, and no field has grown. A write's header names the algorithm in its unused status byte. A block pointer does not: a block may match either. That is sound, because
an XXH3 value is unrelated to the CRC32C of any other block, and it costs one bit of the 32.

Recovery tells a flipped bit from a torn write. Linearity made that a calculation. It now tries each bit of the payload, and only if two log disks may have held the record.

**Tests.** `EqualCrcTest`, `EqualCrcBlockTest`, `SectorChecksumTest`, and the reproducers `power_loss_accepts_stale_page_with_equal_crc.py`,
`stale_mirror_accepts_partial_record_with_equal_crc.py` and `misdirected_write_with_equal_crc_is_served.py`.

**Cost.** On a loaded machine, XXH3 took 23 ns per sector and CRC32C 20 ns, but the CRC32C of a whole block only 104 ns. Without the run-time
dispatcher, Debian's XXH3 took 150 ns. The portable build's library has no dispatcher, and was not measured. Metadata and older blocks are checksummed twice when read.
The search of a 256 KiB record computes 2 million hashes per copy, and yields to the event loop.

**Not fixed.** Data written below level 4 keeps its CRC32C until it is overwritten, and so does all data of a pair with an older controller.
[2103](2103-the-first-matching-splice-was-adopted.md) covers the splices of two damaged copies.
