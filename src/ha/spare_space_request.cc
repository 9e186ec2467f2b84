#include "ha/spare_space_request.h"

#include <algorithm>

namespace pairstore {

void request_spare_space(const PoolState& state, ShelfSessions& shelves) {
  const auto has_deletion = [](const JournalGeneration& generation) {
    return std::ranges::count(generation.index.get_volume_operations(), VolumeId{0},
                              &VolumeOperation::source_id) > 0;
  };
  if (std::ranges::none_of(state.get_generations(), has_deletion)) return;
  for (size_t shelf_index = 0; shelf_index < shelves.get_shelf_count(); ++shelf_index) {
    shelves.send_request(shelf_index, {.opcode = ShelfOpcode::kReleaseSpareSpace}, {},
                         [](const Result<ByteSpan>& /*reply*/) {});
  }
}

}  // namespace pairstore
