#include "cli/bench/version_verifier.h"

#include <algorithm>

namespace pairstore {

void VersionVerifier::begin_request(LoadRequest& request, FastRandom& /*random*/) {
  if (request.is_write) {
    begin_write(request);
  } else {
    request.value = block_states_[request.offset / block_size_] / 2;
  }
}

void VersionVerifier::begin_write(LoadRequest& write) {
  uint64_t block = write.offset / block_size_;
  while (block_states_[block].fetch_or(1) % 2 == 1) block = (block + 1) % block_states_.size();
  write.offset = block * block_size_;
  write.value = block_states_[block] / 2 + 1;
  for (uint64_t index = 1; index < write.length / block_size_; ++index) {
    ++block_states_[block + index];
  }
}

Status VersionVerifier::end_request(const LoadRequest& request) {
  if (!request.success_time) return {};
  if (!request.is_write) return check_read(request);
  for (uint64_t index = 0; index < request.length / block_size_; ++index) {
    ++block_states_[request.offset / block_size_ + index];
  }
  return {};
}

Status VersionVerifier::check_read(const LoadRequest& read) const {
  for (uint64_t offset = read.offset; offset < read.offset + read.length; offset += kSectorSize) {
    const Result<uint64_t> version = decode_value(read, offset);
    if (!version) return forward_error(version);
    const uint64_t state = block_states_[offset / block_size_];
    const uint64_t acknowledged_version = read.length == block_size_ ? read.value : state / 2;
    const uint64_t sent_version = (state + 1) / 2;
    if (*version < acknowledged_version || *version > sent_version) {
      return make_error(ErrorCode::kCorruption,
                        "offset {} holds version {}, expected {} (acknowledged) to {} (sent)",
                        offset, *version, acknowledged_version, sent_version);
    }
  }
  return {};
}

bool VersionVerifier::may_be_written(uint64_t offset, uint64_t length) const {
  return std::ranges::any_of(
      std::span(block_states_).subspan(offset / block_size_, length / block_size_),
      [](const std::atomic<uint32_t>& state) { return state != 0; });
}

}  // namespace pairstore
