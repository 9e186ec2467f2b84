#include "copier/copy_channel.h"

#include "copier/copy_lane.h"

namespace pairstore {
namespace {

// What a PoolClient sends without a reply.
constexpr uint64_t kWindowBytesPerStream = 4 * kMiB;
constexpr size_t kWindowRequestsPerStream = 512;
// For the data that is being read.
constexpr uint64_t kSourceWindowBytes = 4 * kMiB;
// The source's hosts wait behind these.
constexpr size_t kMaxReadCount = 64;
// A smaller range costs less than its hand-off to another thread.
constexpr uint64_t kMinLaneRangeBytes = 64 * kKiB;
// A lane gets a share of the ranges only while the earlier ones have that much in flight.
constexpr uint64_t kMinBusyLaneBytes = kMiB;
constexpr size_t kStreamGrowthFactor = 4;
constexpr Duration kIdleStreamTimeout = std::chrono::seconds(10);

}  // namespace

CopyChannel::CopyChannel(Runtime& runtime, PoolClient& source, PoolClient& destination)
    : runtime_(runtime), source_(source), condition_(runtime) {
  streams_.push_back({.client = destination});
}

CopyChannel::CopyChannel(Runtime& runtime, PoolClient& source, const PoolLocator& destination,
                         size_t stream_limit)
    : runtime_(runtime),
      source_(source),
      destination_pool_(destination),
      stream_limit_(stream_limit),
      condition_(runtime) {}

CopyChannel::~CopyChannel() = default;

void CopyChannel::add_lanes(std::span<const std::unique_ptr<WorkerLoop>> threads,
                            const PoolLocator& source) {
  for (const std::unique_ptr<WorkerLoop>& thread : threads) {
    lanes_.push_back(std::make_unique<CopyLane>(*thread, source, destination_pool_,
                                                divide_rounding_up(stream_limit_, threads.size())));
  }
}

bool CopyChannel::has_failed() const {
  return source_.get_statistics().has_failed ||
         std::ranges::any_of(lanes_, &CopyLane::has_failed) ||
         std::ranges::any_of(streams_, [](const DestinationStream& stream) {
           return stream.client.get_statistics().has_failed;
         });
}

bool CopyChannel::has_window(size_t request_count, uint64_t buffered_bytes) const {
  const auto copy_count = static_cast<size_t>(busy_token_.use_count() - 1);
  return read_count_ < kMaxReadCount &&
         request_count * copy_count <= stream_limit_ * kWindowRequestsPerStream &&
         buffered_bytes * copy_count <=
             (stream_limit_ * kWindowBytesPerStream) + kSourceWindowBytes;
}

void CopyChannel::copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset,
                             uint64_t length, Callback<Status> on_complete) {
  if (!lanes_.empty() && length >= kMinLaneRangeBytes) {
    select_lane().copy_range(source_id, destination_id, offset, length,
                             [this, on_complete = std::move(on_complete)](Status status) mutable {
                               on_complete(std::move(status));
                               condition_.notify_all();
                             });
    return;
  }
  auto buffer = std::make_unique<UninitializedBytes>(length);
  const MutableByteSpan data = buffer->get_bytes();
  ++read_count_;
  source_.read(source_id, offset, data,
               [=, this, buffer = std::move(buffer),
                on_complete = std::move(on_complete)](Status status) mutable {
                 --read_count_;
                 if (status) {
                   write_buffer(destination_id, offset, std::move(buffer), std::move(on_complete));
                 } else {
                   on_complete(std::move(status));
                 }
                 condition_.notify_all();
               });
}

void CopyChannel::write_buffer(VolumeId destination_id, uint64_t offset,
                               std::unique_ptr<UninitializedBytes> buffer,
                               Callback<Status> on_complete) {
  const ByteSpan data = buffer->get_bytes();
  DestinationStream& stream = acquire_stream();
  stream.unanswered_bytes += data.size();
  stream.client.write(destination_id, offset, data,
                      [this, &stream, buffer = std::move(buffer),
                       on_complete = std::move(on_complete)](Status status) mutable {
                        --stream.request_count;
                        stream.unanswered_bytes -= buffer->get_bytes().size();
                        on_complete(std::move(status));
                        condition_.notify_all();
                      });
}

void CopyChannel::zero_range(VolumeId destination_id, uint64_t offset, uint64_t length,
                             Callback<Status> on_complete) {
  DestinationStream& stream = acquire_stream();
  stream.client.zero(destination_id, offset, length,
                     [this, &stream, on_complete = std::move(on_complete)](Status status) mutable {
                       --stream.request_count;
                       on_complete(std::move(status));
                       condition_.notify_all();
                     });
}

CopyLane& CopyChannel::select_lane() {
  for (const std::unique_ptr<CopyLane>& lane : lanes_) {
    if (lane->get_unanswered_bytes() < kMinBusyLaneBytes) return *lane;
  }
  return **std::ranges::min_element(lanes_, {}, &CopyLane::get_unanswered_bytes);
}

CopyChannel::DestinationStream& CopyChannel::acquire_stream() {
  DestinationStream& stream = select_stream();
  ++stream.request_count;
  stream.is_recently_used = true;
  return stream;
}

// Filling the streams in order lets consecutive small writes share a system call. The destination
// may refuse a further stream at its limit of connections, so that is used only once it has a
// session.
CopyChannel::DestinationStream& CopyChannel::select_stream() {
  if (streams_.empty()) open_stream();
  DestinationStream* least_busy = &streams_.front();
  bool is_connecting = false;
  for (DestinationStream& stream : streams_) {
    if (&stream != &streams_.front() && stream.client.get_statistics().client_id == 0) {
      is_connecting = true;
      continue;
    }
    if (stream.unanswered_bytes < kWindowBytesPerStream / 2) return stream;
    if (stream.unanswered_bytes < least_busy->unanswered_bytes) least_busy = &stream;
  }
  const size_t stream_count = std::min(kStreamGrowthFactor * streams_.size(), stream_limit_);
  while (!is_connecting && streams_.size() < stream_count) open_stream();
  return *least_busy;
}

void CopyChannel::open_stream() {
  std::unique_ptr<PoolClient> client =
      create_pool_client(runtime_, destination_pool_, {.is_logging_enabled = false});
  streams_.push_back({.client = *client});
  streams_.back().session_opening = client->open_session();
  streams_.back().owned_client = std::move(client);
  if (!idle_timer_) idle_timer_ = runtime_.create_timer([this] { close_idle_streams(); });
  if (!idle_timer_->is_pending()) idle_timer_->start(kIdleStreamTimeout);
}

// The pools of one cluster share a limit of connections in the destination.
void CopyChannel::close_idle_streams() {
  while (streams_.size() > 1 && streams_.back().request_count == 0 &&
         !streams_.back().is_recently_used) {
    streams_.pop_back();
  }
  for (DestinationStream& stream : streams_) stream.is_recently_used = false;
  if (streams_.size() > 1) idle_timer_->start(kIdleStreamTimeout);
}

}  // namespace pairstore
