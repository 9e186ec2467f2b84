#pragma once

#include <atomic>
#include <vector>

#include "cli/bench/verifier.h"

namespace pairstore {

// Allows one unfinished write per block, so that a block's values are the versions 1, 2, 3 and so
// on. A read must return at least the last version acknowledged before it began, and at most the
// last version sent before it ended.
//
// There must be no more unfinished or failed writes than blocks. A request for several blocks must
// not overlap an unfinished write, and such a write requires blocks of equal version.
class VersionVerifier final : public Verifier {
 public:
  VersionVerifier(uint64_t volume_key, uint64_t block_size, uint64_t block_count,
                  bool keeps_data = false)
      : Verifier(volume_key, keeps_data ? block_size * block_count : 0),
        block_size_(block_size),
        block_states_(block_count) {}

  // Moves a write whose block has an unfinished write to the next block that has none.
  void begin_request(LoadRequest& request, FastRandom& random) override;
  Status end_request(const LoadRequest& request) override;
  [[nodiscard]] bool may_be_written(uint64_t offset, uint64_t length) const override;

 private:
  void begin_write(LoadRequest& write);
  [[nodiscard]] Status check_read(const LoadRequest& read) const;

  uint64_t block_size_;
  // Twice the last acknowledged version, plus 1 if the next version is unfinished or has failed.
  std::vector<std::atomic<uint32_t>> block_states_;
};

}  // namespace pairstore
