#include "ha/mirror/journal_read_service.h"

#include "ha/mirror/mirror_protocol.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr int kJournalReadTimeoutPeriods = 4;  // Of detection.peer_timeout.
constexpr Duration kSuspicionPollInterval = std::chrono::milliseconds(5);

}  // namespace

void JournalReadService::add_connection(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  connection_->set_callbacks({
      .on_frame = [this](FrameType type, ByteSpan body) { handle_request(type, body); },
      .on_close = [this](const Error& /*error*/) { connection_.reset(); },
  });
}

void JournalReadService::handle_request(FrameType type, ByteSpan body) {
  const auto request = consume_struct<JournalReadRequest>(body);
  if (type != FrameType::kJournalReadRequest || !request) {
    connection_->close_with_error(make_malformed_frame_error(type));
    return;
  }
  if (request->size > kMaxJournalReadSize || connection_->get_queued_bytes() > 0) {
    connection_->close_with_error(
        {.code = ErrorCode::kProtocolError,
         .message = fmt::format(
             "journal read of {} bytes with {} reply bytes unsent, expected at most {} and 0",
             request->size, connection_->get_queued_bytes(), kMaxJournalReadSize)});
    return;
  }
  ring_.wait_for_threads();
  const uint64_t offset = request->offset % ring_.get_capacity();
  connection_->send_frame(FrameType::kJournalReadReply,
                          {ring_.get_contiguous_bytes(offset, offset + request->size)});
}

Task<Result<Bytes>> read_partner_journal(Clock& clock, const Settings& settings,
                                         PartnerMonitor& partner, uint64_t offset, uint64_t size) {
  Result<Bytes> result = make_error(ErrorCode::kUnavailable, "the partner does not answer");
  const Duration timeout = kJournalReadTimeoutPeriods * settings.detection.peer_timeout;
  // The suspicion ends one way or the other much sooner than a read would time out.
  for (const TimePoint deadline = clock.get_time() + timeout;
       partner.is_suspected() && clock.get_time() < deadline;) {
    co_await sleep_for(clock, kSuspicionPollInterval);
  }
  if (!partner.is_presumed_running()) co_return result;

  Condition finished(clock);
  const std::unique_ptr<Connection> connection = partner.connect_to_partner(Service::kJournalRead);
  connection->set_callbacks({
      .on_frame =
          [&](FrameType type, ByteSpan body) {
            if (type == FrameType::kJournalReadReply && body.size() == size) {
              result = copy_bytes(body);
            }
            finished.notify_all();
          },
      .on_close = [&](const Error& /*error*/) { finished.notify_all(); },
  });
  const JournalReadRequest request{.offset = offset, .size = size};
  connection->send_frame(FrameType::kJournalReadRequest, {view_struct_bytes(request)});
  co_await finished.wait(timeout);
  co_return result;
}

}  // namespace pairstore
