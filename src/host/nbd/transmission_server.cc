#include "host/nbd/transmission_server.h"

#include <absl/cleanup/cleanup.h>

#include "base/logger.h"

namespace pairstore::nbd {

TransmissionServer::TransmissionServer(Clock& clock, std::vector<NbdExport> exports,
                                       const NbdLimits& limits)
    : clock_(clock),
      exports_(std::move(exports)),
      claims_(exports_.begin(), exports_.end()),
      transmissions_(exports_.size()),
      admission_(clock, limits, exports_.size()),
      disconnect_condition_(clock) {}

void TransmissionServer::open_sessions() {
  for (size_t index = 0; index < exports_.size(); ++index) {
    const NbdExport& volume = exports_[index];
    volume.client->add_resumption_handler([this, index] {
      for (Transmission* transmission : transmissions_[index]) {
        transmission->handle_write_resumption();
      }
    });
    session_tasks_.push_back(volume.is_read_only ? volume.client->open_session()
                                                 : claims_[index].start_gateway());
  }
}

Task<Status> TransmissionServer::serve_connection(std::unique_ptr<Stream> stream,
                                                  NegotiatedExport negotiated) {
  const size_t index = negotiated.export_index;
  std::list<Transmission*>& siblings = transmissions_[index];
  for (Transmission* sibling : siblings) sibling->handle_other_connection();
  Transmission transmission(clock_, std::move(stream), exports_[index], negotiated, admission_,
                            claims_[index]);
  if (!siblings.empty() || negotiated.is_spread) transmission.handle_other_connection();
  const auto entry = siblings.insert(siblings.end(), &transmission);
  ++connection_count_;
  const absl::Cleanup remove_entry = [this, &siblings, entry] {
    siblings.erase(entry);
    --connection_count_;
    disconnect_condition_.notify_all();
  };
  co_return co_await transmission.serve_requests();
}

Task<Status> TransmissionServer::confirm_export(size_t export_index) {
  const NbdExport& volume = exports_[export_index];
  if (!volume.is_read_only) co_return co_await claims_[export_index].attach_volume();
  const auto query = query_export(volume);
  const auto info = co_await query;
  co_return info ? Status() : forward_error(info);
}

Task<> TransmissionServer::shut_down(Duration timeout, bool keeps_claims) {
  for (const std::list<Transmission*>& siblings : transmissions_) {
    for (Transmission* transmission : siblings) transmission->shut_down();
  }
  const auto wait =
      disconnect_condition_.wait_until([this] { return connection_count_ == 0; }, timeout);
  const bool is_drained = co_await wait;
  if (!is_drained) {
    Logger("nbd").log_warning("closing {} connections that have unanswered requests",
                              connection_count_);
  }
  // An unanswered write may still be applied, so it needs the claim too.
  if (keeps_claims || !is_drained) co_return;
  // Exports can share a session, so none is closed before all have followed their moves.
  const TimePoint deadline = clock_.get_time() + timeout;
  std::vector<Task<>> followers;
  followers.reserve(exports_.size());
  for (const NbdExport& volume : exports_)
    followers.push_back(volume.client->follow_claim(timeout / 4 * 3));
  for (const Task<>& follower : followers) co_await follower;
  std::vector<Task<Status>> closures;
  closures.reserve(exports_.size());
  for (const NbdExport& volume : exports_)
    closures.push_back(volume.client->close_session(deadline - clock_.get_time()));
  for (const Task<Status>& closure : closures) {
    const Status status = co_await closure;
    if (!status) Logger("nbd").log_warning("cannot release a claim: {}", status.error().message);
  }
}

}  // namespace pairstore::nbd
