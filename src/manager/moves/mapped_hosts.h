#pragma once

#include "manager/moves/move_context.h"

namespace pairstore {

// Gives both pools the newer of their records of each host that one of items is mapped to. An
// activation drops the mapping of a host that the destination lacks, and would give that of a
// deleted host to its successor.
Task<Status> synchronize_mapped_hosts(MoveContext& context,
                                      const std::vector<proto::MoveItem>& items);

}  // namespace pairstore
