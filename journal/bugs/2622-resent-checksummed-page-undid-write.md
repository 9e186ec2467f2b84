# A resent page with its own CRC-32C undid another process's write

A model that had not written the code found it. After a gateway's crash, the resend was admitted although another process had overwritten the block.

**Cause.** All pages that end with their CRC-32C have the same CRC-32C, so the two writes had one digest and counted as equal.

**Fix.** The digest uses XXH3-64, which is not linear.

**Test.** `tests/reproducers/clients/resent_checksummed_page_undoes_write.py`.
