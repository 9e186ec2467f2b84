#pragma once

#include <functional>

#include "base/error.h"

namespace pairstore {

// Of a controller whose cluster file gives another journal_size than its journal file has.
struct PendingJournalResize {
  uint64_t capacity_bytes = 0;  // Of the new ring, or 0 if no resize is pending.
  Status allocation;            // Of the new file.
  // Called once the pool needs the new ring, and nothing in the present one. Can be repeated.
  std::function<void()> on_sealed = [] {};
};

}  // namespace pairstore
