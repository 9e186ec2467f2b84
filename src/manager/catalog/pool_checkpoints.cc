#include "manager/catalog/pool_checkpoints.h"

#include "config/units.h"

namespace pairstore {

Status wait_for_checkpoints(PoolGateway& gateway, const std::vector<PoolLocator>& pools,
                            Duration timeout) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  proto::MoveQuery query;
  query.mutable_list_moves();
  const auto states = gateway.query_moves(pools, query, timeout);
  std::map<size_t, uint64_t> required_offsets;  // By index into pools.
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!states[index]) return forward_error(states[index]);
    required_offsets[index] = states[index]->journal_offset();
  }
  while (true) {
    for (const auto& [index, offset] : std::exchange(required_offsets, {})) {
      query.set_required_checkpoint_offset(offset);
      const auto state = gateway.query_moves({pools[index]}, query, timeout).front();
      if (!state) return forward_error(state);
      if (state->checkpoint_offset() < offset) required_offsets[index] = offset;
    }
    if (required_offsets.empty()) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "pool {} did not complete a checkpoint within {}; see `pairstore status`",
                        pools[required_offsets.begin()->first].get_pool().name,
                        format_duration(timeout));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace pairstore
