# The first matching splice was adopted

A model that had not written the code listed it. With two damaged copies of a record, one of which had a wrong sector with the right
checksum, recovery adopted wrong data although the correct combination existed.

**Cause.** It stopped at the first of up to 255 combinations that matched the 32-bit checksum.

**Fix.** It tries all, and waits for a copy if two different records match. So copies that are damaged in different parts never yield
a wrong record.

**Test.** `RecordSpliceTest.TwoCombinationsWithTheRightChecksumAreDamage`

**Cost.** A successful splice takes as long as a failed one.

**Not fixed.** If the same part is broken in both copies, no combination is correct, and one matches with a probability of up to 2^-24.
The record header has no room for a wider checksum. One in the group's padding was not built: it could verify a record only if the
rest of its group were intact, which a torn group seldom is.
