#include "host/nbd/transmission_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logger.h"

namespace pairstore::nbd {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(1);
constexpr Duration kProgressInterval = kMinRetryDelay / 5;

}  // namespace

TransmissionServer::TransmissionServer(Clock& clock, std::vector<NbdExport> exports,
                                       const NbdLimits& limits)
    : clock_(clock),
      exports_(std::move(exports)),
      retry_filters_(exports_.begin(), exports_.end()),
      admission_(clock, limits, exports_.size()),
      disconnect_condition_(clock),
      input_time_(clock.get_time()),
      last_tick_time_(input_time_) {}

void TransmissionServer::publish_progress() {
  const TimePoint previous_time = std::exchange(last_tick_time_, clock_.get_time());
  // After a pause of the process, its timers can run before it has read its sockets.
  if (last_tick_time_ - previous_time > 2 * kProgressInterval) return;
  input_time_ = previous_time;
  std::vector<TimePoint> input_times(exports_.size(), input_time_);
  for (Transmission* transmission : transmissions_) {
    transmission->advance_input_time(input_time_);
    TimePoint& time = input_times[transmission->get_export_index()];
    time = std::min(time, transmission->get_input_time());
  }
  for (size_t index = 0; index < exports_.size(); ++index) {
    retry_filters_[index].publish_progress(input_times[index]);
  }
}

void TransmissionServer::open_sessions() {
  for (const NbdExport& volume : exports_) {
    if (volume.peer_writes && !progress_timer_) {
      progress_timer_.emplace(clock_, kProgressInterval, [this] { publish_progress(); });
    }
    volume.client->set_resumption_handler([this, &volume] {
      for (size_t index = 0; index < exports_.size(); ++index) {
        if (exports_[index].client == volume.client) retry_filters_[index].handle_resumption();
      }
      for (Transmission* transmission : transmissions_) {
        if (exports_[transmission->get_export_index()].client == volume.client) {
          transmission->handle_write_resumption();
        }
      }
    });
    session_tasks_.push_back(
        volume.is_read_only ? volume.client->open_session()
                            : volume.client->attach_volume(volume.volume_id, /*is_forced=*/false));
  }
}

Task<Status> TransmissionServer::serve_connection(std::unique_ptr<Stream> stream,
                                                  NegotiatedExport negotiated) {
  bool is_export_shared = false;
  for (Transmission* other : transmissions_) {
    if (other->get_export_index() != negotiated.export_index) continue;
    other->handle_other_connection();
    is_export_shared = true;
  }
  // A write cannot be undone by the resend of one whose reply has been read.
  const auto confirm_idle_clients = [this, export_index = negotiated.export_index] {
    for (Transmission* other : transmissions_) {
      if (other->get_export_index() == export_index) other->confirm_idle_client();
    }
  };
  Transmission transmission(clock_, std::move(stream), exports_[negotiated.export_index],
                            negotiated, admission_, retry_filters_[negotiated.export_index],
                            input_time_, confirm_idle_clients);
  if (is_export_shared) transmission.handle_other_connection();
  const auto entry = transmissions_.insert(transmissions_.end(), &transmission);
  const absl::Cleanup remove_entry = [this, entry] {
    transmissions_.erase(entry);
    disconnect_condition_.notify_all();
  };
  co_return co_await transmission.serve_requests();
}

Task<WriteConfirmations> TransmissionServer::confirm_write_replies(size_t export_index) {
  for (Transmission* transmission : transmissions_) {
    if (transmission->get_export_index() == export_index) transmission->set_write_barrier();
  }
  const TimePoint deadline = clock_.get_time() + kConfirmationTimeout;
  while (true) {
    WriteConfirmations confirmations;
    bool is_complete = true;
    for (Transmission* transmission : transmissions_) {
      if (transmission->get_export_index() != export_index) continue;
      const bool is_confirmed = transmission->confirm_write_barrier();
      confirmations[transmission->get_connection_id()] = is_confirmed;
      is_complete = is_complete && is_confirmed;
    }
    if (is_complete || clock_.get_time() >= deadline) co_return confirmations;
    co_await sleep_for(clock_, kReplyPollInterval);
  }
}

Task<> TransmissionServer::shut_down(Duration timeout, bool keeps_claims) {
  for (Transmission* transmission : transmissions_) transmission->shut_down();
  const auto wait =
      disconnect_condition_.wait_until([this] { return transmissions_.empty(); }, timeout);
  const bool is_drained = co_await wait;
  if (!is_drained) {
    Logger("nbd").log_warning("closing {} connections that have unanswered requests",
                              transmissions_.size());
  }
  // An unanswered write may still be applied, so it needs the claim too.
  if (keeps_claims || !is_drained) co_return;
  std::vector<Task<Status>> closures;
  closures.reserve(exports_.size());
  for (const NbdExport& volume : exports_)
    closures.push_back(volume.client->close_session(timeout));
  for (const Task<Status>& closure : closures) {
    const Status status = co_await closure;
    if (!status) Logger("nbd").log_warning("cannot release a claim: {}", status.error().message);
  }
}

}  // namespace pairstore::nbd
