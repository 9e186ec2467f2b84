#pragma once

#include <vector>

#include "base/task.h"
#include "journal/journal_region.h"

namespace pairstore {

// False if the bytes of ring are all zero, or include a record that ends at one of pool_positions
// and follows a request. The first session's record holds a random incarnation, so no other
// installation has such a position.
Task<bool> may_hold_foreign_records(Clock& clock, const JournalRing& ring,
                                    std::vector<JournalPosition> pool_positions);

// Copies region to the same offset of the first file journal.unidentified.N that has no complete
// copy of another ring there, and returns that file's path. The ring must not change meanwhile.
Task<Result<std::string>> back_up_region(Runtime& runtime, PoolLocator pool,
                                         size_t controller_index, const JournalRegion& region);

}  // namespace pairstore
