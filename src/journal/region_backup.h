#pragma once

#include "base/task.h"
#include "journal/journal_region.h"

namespace pairstore {

// Copies region to the same offset of the file journal.unidentified, and returns that file's path.
// Fails if the file has the complete copy of another ring there. The ring must not change
// meanwhile.
Task<Result<std::string>> back_up_region(Runtime& runtime, PoolLocator pool,
                                         size_t controller_index, const JournalRegion& region);

}  // namespace pairstore
