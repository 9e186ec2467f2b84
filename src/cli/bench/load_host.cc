#include "cli/bench/load_host.h"

#include <algorithm>

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

constexpr Duration kCloseTimeout = std::chrono::seconds(5);
constexpr double kPreallocatedBacklogSeconds = 0.2;

bool uses_read_buffer(const LoadRequest& request) {
  return !request.is_write && request.length <= kMaxTransferSize;
}

}  // namespace

LoadHost::LoadHost(const LoadContext& context, uint32_t index, LoadVolume& volume,
                   std::unique_ptr<PoolClient> client)
    : context_(context),
      index_(index),
      volume_(volume),
      client_(std::move(client)),
      random_(context.runtime.generate_random()) {}

Task<> LoadHost::claim_volume() {
  const Status status =
      co_await client_->attach_volume(volume_.description.id, /*is_forced=*/false);
  if (!status) record_error(status.error());
}

Task<> LoadHost::open_session() {
  const Status status = co_await client_->open_session();
  if (!status) record_error(status.error());
}

Task<> LoadHost::close_session() {
  context_.statistics.resend_count += client_->get_statistics().resend_count;
  // A session that cannot be closed expires.
  std::ignore = co_await client_->close_session(kCloseTimeout);
}

Task<> LoadHost::sweep_volume(Sweep sweep, std::atomic<uint64_t>& cursor) {
  const uint64_t block_size = context_.workload.block_size;
  const uint64_t chunk_size = align_up(kMaxTransferSize, block_size);
  const uint64_t end_offset = volume_.block_count * block_size;
  const bool is_read_back = sweep == Sweep::kReadBack;
  const bool skips_unwritten = is_read_back && !context_.workload.keeps_data;
  LoadRequest request{.is_write = sweep == Sweep::kPrefill, .is_scan = sweep == Sweep::kScan};
  while (is_read_back || !context_.should_stop) {
    request.offset = cursor.fetch_add(chunk_size);
    if (request.offset >= end_offset) break;
    request.length = std::min(chunk_size, end_offset - request.offset);
    if (skips_unwritten && !volume_.verifier->may_be_written(request.offset, request.length))
      continue;

    Completion<bool> completion;
    request.on_complete = completion.make_callback();
    send_request(request);
    const bool is_successful = co_await completion;
    if (!is_successful) break;
    if (is_read_back) context_.statistics.verified_block_count += request.length / block_size;
  }
}

Task<> LoadHost::allocate_buffers(double rate_share) {
  const Workload& workload = context_.workload;
  const double count =
      std::min<double>(workload.queue_depth,
                       workload.requests_per_second * rate_share * kPreallocatedBacklogSeconds);
  for (size_t index = 0; index < static_cast<size_t>(count * (1 - workload.read_fraction));
       ++index) {
    context_.buffers.release_buffer(Bytes(workload.block_size));
  }
  co_return;
}

void LoadHost::send_request(LoadRequest& request) {
  request.host_index = index_;
  volume_.verifier->begin_request(request, random_);
  if (!uses_read_buffer(request)) request.buffer = context_.buffers.acquire_buffer(request.length);
  request.send_time = context_.runtime.get_time();
  const auto on_reply = [this, &request](const Status& status) {
    finish_request(request, status);
    std::exchange(request.on_complete, nullptr)(status.has_value());
  };

  const VolumeId volume_id = volume_.description.id;
  if (!request.is_write) {
    Bytes& buffer = uses_read_buffer(request) ? context_.buffers.get_read_buffer() : request.buffer;
    client_->read(volume_id, request.offset, std::span(buffer).first(request.length), on_reply);
  } else if (request.value == 0) {
    client_->zero(volume_id, request.offset, request.length, on_reply);
  } else {
    volume_.verifier->fill_buffer(request);
    client_->write(volume_id, request.offset, request.get_data(), on_reply);
  }
}

void LoadHost::finish_request(LoadRequest& request, const Status& status) {
  request.success_time = status ? std::optional(context_.runtime.get_time()) : std::nullopt;
  if (!status) record_error(status.error());
  if (uses_read_buffer(request)) request.buffer.swap(context_.buffers.get_read_buffer());
  const Status verified = request.is_scan && status ? volume_.verifier->record_kept_data(request)
                                                    : volume_.verifier->end_request(request);
  if (uses_read_buffer(request)) {
    request.buffer.swap(context_.buffers.get_read_buffer());
  } else {
    context_.buffers.release_buffer(std::move(request.buffer));
  }
  if (!verified) {
    ++context_.statistics.mismatch_count;
    add_failure_message(verified.error());
  }
}

void LoadHost::record_error(const Error& error) {
  ++context_.statistics.error_count;
  add_failure_message(error);
  context_.should_stop = true;
}

void LoadHost::add_failure_message(const Error& error) {
  context_.statistics.add_failure_message(
      fmt::format("volume '{}': {}", volume_.description.name, error.message));
}

}  // namespace pairstore
