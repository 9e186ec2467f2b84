#pragma once

#include <memory>

#include "store/tree/tree_page.h"

namespace pairstore {

// Returns an uninitialized page. Thread-safe.
//
// Any thread can replace the cached pages that another one has allocated. The heap would keep their
// memory for that other thread, so freed pages pass through one list of the process instead. A page
// is also separate from its reference counts, with which it would take 5 KiB (journal/7401).
std::shared_ptr<TreePage> allocate_page();

}  // namespace pairstore
