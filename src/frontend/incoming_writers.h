// Tells the stock writer of a volume that is moving to a pool from its clones. The pool has no
// claim of that volume before the activation.
#pragma once

#include "frontend/front_end.h"

namespace pairstore {

class PoolState;

// In ascending order of similarity.
enum class IncomingWriterMatch : uint8_t {
  kNoWriter,  // The machine's host writes no incoming volume over that protocol.
  kOtherMachine,
  // Only its address or only its Host Identifier differs. A machine can reach another pair from
  // another address, and can choose a Host Identifier for each connection.
  kUncertain,
  kSameBoot,
};

// Returns the best match among the writers of the imports' images.
IncomingWriterMatch match_incoming_writers(const PoolState& state, const StockMachine& machine);
// See PoolPort::must_yield_to_writer().
bool is_displaced_by_incoming_writer(const PoolState& state, const StockMachine& holder,
                                     const StockMachine& newcomer);

}  // namespace pairstore
