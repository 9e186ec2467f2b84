#pragma once

#include "store/log/manifest.h"

namespace pairstore {

// Reads every segment, page and mapped block, and recomputes every count in the manifest. Returns
// one line for each defect, up to a limit. No transaction may run until the task ends.
Task<std::vector<std::string>> verify_checkpoint(PageStore& pages, const Checkpoint& checkpoint);

}  // namespace pairstore
