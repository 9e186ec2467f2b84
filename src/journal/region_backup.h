#pragma once

#include "base/task.h"
#include "journal/journal_region.h"

namespace pairstore {

// Copies region to the same offset of the first file journal.unidentified.N that has no complete
// copy of another ring there, and returns that file's path. The ring must not change meanwhile.
Task<Result<std::string>> back_up_region(Runtime& runtime, PoolLocator pool,
                                         size_t controller_index, const JournalRegion& region);

}  // namespace pairstore
