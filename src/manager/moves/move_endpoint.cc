#include "manager/moves/move_endpoint.h"

#include "manager/moves/volume_move.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kMinCheckpointPollInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxCheckpointPollInterval = std::chrono::milliseconds(20);

}  // namespace

// A rollback between two queries fails the second with kDataLoss, because they use one client.
Task<Result<proto::MoveQueryResult>> MoveEndpoint::read_checkpointed_state() {
  proto::MoveQuery query = make_list_moves_query();
  const auto state = co_await send_query(query);
  if (!state) co_return state;
  query.set_required_checkpoint_offset(state->journal_offset());
  for (Duration interval = kMinCheckpointPollInterval;;
       interval = std::min(2 * interval, kMaxCheckpointPollInterval)) {
    const auto current = co_await send_query(query);
    if (!current) co_return current;
    if (current->checkpoint_offset() >= state->journal_offset()) co_return state;
    co_await sleep_for(clock_, interval);
  }
}

}  // namespace pairstore
