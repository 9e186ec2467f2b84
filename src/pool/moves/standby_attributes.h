// The queries with which a manager compares the standby mappings of a move with its source.
#pragma once

#include "pool/state/pool_state.h"

namespace pairstore {

// For MoveQuery.list_standby_attributes.
proto::MoveQueryResult list_standby_attributes(const PoolState& state, uint64_t move_id,
                                               const proto::StandbyAttributes::Entry& previous);
// For MoveQuery.correct_standby_attributes.
proto::MoveQueryResult correct_standby_attributes(const PoolState& state,
                                                  const proto::StandbyAttributes& attributes);

}  // namespace pairstore
