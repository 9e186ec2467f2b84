#pragma once

#include "store/store.h"

namespace pairstore {

// The baseline Store: thin extents that are updated in place, with copies on two shelves. It has no
// clones and no checksums of data blocks, and each checkpoint rewrites its whole extent table.
std::unique_ptr<Store> create_in_place_store(StoreEnvironment environment);

}  // namespace pairstore
