#include "host/nbd/transmission_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logger.h"

namespace pairstore::nbd {

TransmissionServer::TransmissionServer(Clock& clock, std::vector<NbdExport> exports,
                                       const NbdLimits& limits)
    : clock_(clock),
      exports_(std::move(exports)),
      claims_(exports_.begin(), exports_.end()),
      transmissions_(exports_.size()),
      admission_(clock, limits, exports_.size()),
      disconnect_condition_(clock) {
  for (NbdExport& volume : exports_) {
    if (!volume.connection_order) volume.connection_order = std::make_shared<ConnectionOrder>();
  }
}

void TransmissionServer::open_sessions() {
  for (size_t index = 0; index < exports_.size(); ++index) {
    const NbdExport& volume = exports_[index];
    volume.client->add_resumption_handler([this, index] {
      exports_[index].connection_order->record_resumption();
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
  if (!negotiated.siblings) {
    negotiated.siblings = std::make_shared<SiblingWatch>(exports_[index].connection_order);
  }
  Transmission transmission(clock_, std::move(stream), exports_[index], negotiated, admission_,
                            claims_[index]);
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
  if (keeps_claims) co_return;
  std::vector<PoolClient*> clients;
  for (size_t index = 0; index < exports_.size(); ++index) {
    // An unanswered write may still be applied, so it needs the claim too.
    if (std::ranges::none_of(transmissions_[index], &Transmission::has_unfinished_writes)) {
      clients.push_back(exports_[index].client);
    }
    // A closed session fails its requests, and a client does not retry after an error.
    for (Transmission* transmission : transmissions_[index]) transmission->disconnect_client();
  }
  if (!is_drained) timeout /= 4;
  // Exports can share a session, so none is closed before all have followed their moves.
  const TimePoint deadline = clock_.get_time() + timeout;
  std::vector<Task<>> followers;
  followers.reserve(clients.size());
  for (PoolClient* client : clients) followers.push_back(client->follow_claim(timeout / 4 * 3));
  for (const Task<>& follower : followers) co_await follower;
  std::vector<Task<Status>> closures;
  closures.reserve(clients.size());
  for (PoolClient* client : clients) {
    closures.push_back(client->close_session(deadline - clock_.get_time()));
  }
  for (const Task<Status>& closure : closures) {
    const Status status = co_await closure;
    if (!status) Logger("nbd").log_warning("cannot release a claim: {}", status.error().message);
  }
}

}  // namespace pairstore::nbd
