#include "copier/copy_lane.h"

#include "base/test_hooks.h"

namespace pairstore {

CopyLane::CopyLane(WorkerLoop& thread, const PoolLocator& source, const PoolLocator& destination,
                   size_t stream_limit)
    : thread_(thread),
      source_pool_(source),
      destination_pool_(destination),
      stream_limit_(stream_limit) {}

CopyLane::~CopyLane() {
  thread_.run_on_worker([this] {
    channel_.reset();
    source_.reset();
  });
}

void CopyLane::copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset,
                          uint64_t length, Callback<Status> on_complete) {
  record_probe("replication.lane_used");
  unanswered_bytes_ += length;
  const uint64_t number = next_copy_number_++;
  callbacks_[number] = std::move(on_complete);
  auto complete_copy = [this, number, length, lifetime = lifetime_.make_observer()](
                           Status status, bool has_channel_failed) {
    if (lifetime.expired()) return;
    has_failed_ |= has_channel_failed;
    unanswered_bytes_ -= length;
    callbacks_.extract(number).mapped()(std::move(status));
  };
  auto post_result = [this, complete_copy = std::move(complete_copy)](Status status) mutable {
    const bool has_channel_failed = !status && channel_->has_failed();
    thread_.post_to_parent(
        std::bind_front(std::move(complete_copy), std::move(status), has_channel_failed));
  };
  thread_.post_to_worker([=, this, post_result = std::move(post_result)]() mutable {
    get_channel().copy_range(source_id, destination_id, offset, length, std::move(post_result));
  });
}

CopyChannel& CopyLane::get_channel() {
  if (channel_) return *channel_;
  Runtime& runtime = thread_.get_runtime();
  source_ = create_pool_client(runtime, source_pool_, {.is_logging_enabled = false});
  return channel_.emplace(runtime, *source_, destination_pool_, stream_limit_);
}

}  // namespace pairstore
