// Rebuilds a record that is damaged or torn in every copy, but at different offsets in two of them.
#pragma once

#include "ha/recovery/journal_copy.h"

namespace pairstore {

// Appends the successor of the ring's head if parts of two copies match its CRC, and the digests of
// its group do not reject them. Combines only the bytes that are loaded. Fails with kDataLoss if
// different records match.
Task<Result<bool>> try_append_spliced_record(Clock& clock, std::span<JournalCopy* const> copies,
                                             JournalRing& ring);

}  // namespace pairstore
