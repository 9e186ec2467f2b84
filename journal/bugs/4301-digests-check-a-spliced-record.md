# Digests check a spliced record

## Problem

If the same part of a record is broken in both copies, none of the 255 combinations is correct, and one matches the 32-bit CRC with a
probability of up to 2^-24 ([2103](2103-the-first-matching-splice-was-adopted.md)).

## Decision

The group's padding has a 64-bit digest of each lane. 2103 rejected such a check, because the rest of the group may be damaged too. But
a digest is a sum over sectors, so each other sector can come from either copy: up to 12 differing sectors in a lane give 4,096 sums.
A record is refused if a lane that it touches can reach no sum that equals the digest. Recovery then goes on to the parity, which rebuilds
the sector that both copies lack.

| If the digests cannot decide | Result |
|---|---|
| Refuse the record | The last acknowledged write could then pass for a torn one, and would be lost for certain. Not built. |
| Adopt it, as before | Chosen. It is wrong only if one part is broken in both copies, and then with 2^-24. |

They cannot decide if both copies have lost the descriptor, if the group has none, or if more than 12 further sectors of one lane differ.
Two histories then leave the same bytes: the host wrote the combination, or it wrote other data with the same CRC, which both disks lost.

**Test.** `TheGroupsDigestsRejectAWrongCombinationWithTheRightChecksum`
