#include "ha/mirror/log_request_sender.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

void send_log_requests(ShelfSessions& sessions, LogRequestSender::Requests& requests,
                       ByteSpan data) {
  for (LogRequestSender::Request& request : requests) {
    const std::array payload{ByteSpan(request.payload_prefix),
                             request.has_data ? data : ByteSpan()};
    sessions.send_request(
        request.shelf_index, request.header, payload,
        [on_reply = std::move(request.on_reply)](const Result<ByteSpan>& reply) mutable {
          on_reply(reply ? Status() : forward_error(reply));
        });
  }
}

}  // namespace

LogThreadShelves::LogThreadShelves(WorkerLoop& thread, const PoolLocator& pool) : thread_(thread) {
  thread_.post_to_worker(
      [this, pool] { clients_ = connect_to_quorum_shelves(thread_.get_runtime(), pool); });
}

LogThreadShelves::~LogThreadShelves() {
  thread_.run_on_worker([this] { clients_.clear(); });
}

template <typename... Arguments>
Callback<Arguments...> LogRequestSender::bind_to_loop(Callback<Arguments...> callback) const {
  return [thread = thread_, lifetime = lifetime_.make_observer(),
          shared = std::make_shared<Callback<Arguments...>>(std::move(callback))](
             Arguments... arguments) {
    thread->post_to_parent([lifetime, shared, arguments...] {
      if (!lifetime.expired()) (*shared)(arguments...);
    });
  };
}

LogRequestSender::LogRequestSender(JournalRing& ring, ShelfReservation& reservation,
                                   const LogThreads& threads, LogThreadShelves* thread_shelves)
    : ring_(ring),
      reservation_(reservation),
      threads_(threads),
      thread_(threads.find_log_thread()) {
  if (thread_ == nullptr) return;
  DelegatedShelfSessions::Callbacks callbacks{
      .on_disk_state_change = [] {},
      .on_session_failure = bind_to_loop<size_t, uint64_t, const Error&>(
          {std::bind_front(&ShelfReservation::end_session, &reservation)}),
      .on_conflict = bind_to_loop<const Error&>(
          {std::bind_front(&ShelfReservation::handle_reservation_conflict, &reservation)})};
  thread_->post_to_worker([this, thread_shelves, epoch = reservation.get_epoch(),
                           callbacks = std::move(callbacks)]() mutable {
    thread_sessions_ = std::make_unique<DelegatedShelfSessions>(thread_shelves->get_clients(),
                                                                epoch, std::move(callbacks));
  });
}

LogRequestSender::~LogRequestSender() {
  if (thread_ != nullptr) thread_->run_on_worker([this] { thread_sessions_.reset(); });
}

bool LogRequestSender::try_send_requests(const Range& range,
                                         absl::FunctionRef<Requests()> make_requests,
                                         Callback<> on_damage) {
  const ByteSpan data = ring_.get_contiguous_bytes(range.begin_offset, range.end_offset);
  const uint64_t first_verified_offset = std::max(range.begin_offset, range.verified_offset);
  // The thread stores a group's parity before it runs a later callback.
  if (thread_ == nullptr ||
      (!threads_.is_active() && !range.is_ordered && (data.size() < kMinThreadedSize || get_switch(2)) &&
       range.end_offset <= ring_.get_stable_offset())) {
    if (!ring_.verify_records(first_verified_offset, range.end_offset)) return false;
    Requests requests = make_requests();
    send_log_requests(reservation_, requests, data);
    return true;
  }

  record_probe("log_thread.sent_to_shelves");
  update_sessions();
  Requests requests = make_requests();
  for (Request& request : requests) {
    request.on_reply = bind_to_loop<const Status&>(std::move(request.on_reply));
  }
  ring_.post_verification(
      *thread_, range.begin_offset, first_verified_offset, range.end_offset,
      [this, data, requests = std::move(requests),
       on_damage = std::move(on_damage)](bool is_intact) mutable {
        if (is_intact) {
          send_log_requests(*thread_sessions_, requests, data);
          return;
        }
        bind_to_loop(std::move(on_damage))();
        for (Request& request : requests) {
          request.on_reply(make_error(ErrorCode::kCorruption, "the journal awaits a repair"));
        }
      });
  return true;
}

void LogRequestSender::update_sessions() {
  for (size_t index = 0; thread_ != nullptr && index < kQuorumShelfCount; ++index) {
    const ShelfSession& session = reservation_.get_session(index);
    if (std::exchange(delegated_tokens_[index], session.get_token()) == session.get_token())
      continue;
    thread_->post_to_worker(
        [this, index, session] { thread_sessions_->set_session(index, session); });
  }
}

}  // namespace pairstore
