#include "frontend/host_notifier.h"

#include "pool/access/host_table.h"

namespace pairstore {

HostNotifier::HostNotifier(Runtime& runtime, PoolPort& port, std::string instance_name,
                           std::function<bool(CredentialId)> has_session)
    : runtime_(runtime),
      port_(port),
      instance_name_(std::move(instance_name)),
      has_session_(std::move(has_session)),
      close_timer_(runtime.create_timer([this] { close_ready_sessions(); })) {}

void HostNotifier::notify_pool(CredentialId credential_id, bool is_departure) {
  const HostTable* hosts = port_.find_hosts();
  const proto::HostRecord* host =
      hosts == nullptr ? nullptr : hosts->find_by_credential(credential_id);
  // A further session would fence that of the front end, which has pinned the host.
  if (!port_.is_serving() || host == nullptr || has_session_(credential_id)) return;
  Notification& notification = notifications_[credential_id];
  notification.is_departure = is_departure;
  notification.session = std::make_unique<PoolSession>(
      PoolSession::Options{.clock = runtime_,
                           .port = port_,
                           .principal = {.host_name = host->name(), .credential_id = credential_id},
                           .incarnation = runtime_.generate_random(),
                           .on_change = [this] { close_timer_->start(Duration::zero()); },
                           .on_failure = [](const Error& /*error*/) {},
                           .instance_name = instance_name_});
  notification.session->open();
}

void HostNotifier::close_ready_sessions() {
  std::erase_if(notifications_, [this](const auto& entry) {
    const auto& [session, is_departure] = entry.second;
    if (!session->is_ready()) return false;
    session->close(/*is_final=*/is_departure && !has_session_(entry.first));
    return true;
  });
}

}  // namespace pairstore
