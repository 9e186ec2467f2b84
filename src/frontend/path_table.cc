#include "frontend/path_table.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "pool/state/pool_state.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// A path that has timed out is unlikely to return at the host's next attempt.
constexpr Duration kSilentPathTimeout = std::chrono::seconds(2);

proto::HostPathList::Path encode_path(std::string_view protocol, const HostPath& path) {
  proto::HostPathList::Path entry;
  entry.set_protocol(std::string(protocol));
  entry.set_credential_id(path.credential_id);
  entry.set_client_id(path.client_id);
  entry.set_volume_id(path.volume_id);
  entry.set_boot_id(path.boot_id);
  entry.set_is_probing(path.is_probing);
  entry.set_awaits_path_checks(path.awaits_path_checks);
  return entry;
}

// Returns an empty name unless the client uses a volume. volume_id is one that it has accessed.
std::string find_host_name(const PoolState& state, CredentialId credential_id, ClientId client_id,
                           VolumeId volume_id) {
  const AccessControl& access = state.get_access();
  const bool needs_session = client_id != 0 || credential_id == kAdministratorCredentialId;
  if (needs_session && !state.get_sessions().check_owner(client_id, credential_id)) return "";
  if (credential_id != kAdministratorCredentialId) {
    if (access.select_mapped_volumes(credential_id, "").empty()) return "";
    return std::string(access.get_host_name(credential_id));
  }
  // Managers and commands have no origin, and so no writer name of their own.
  const WriterIdentity& writer = access.get_writer_identity(client_id);
  if (!writer.is_anonymous()) return format_writer_name(writer);
  // Nor has the library of release 0.1.0. A manager that moves a volume accesses only hidden ones.
  const auto is_named = [&state](VolumeId id) {
    const Volume* volume = state.get_catalog().find_by_id(id);
    return volume != nullptr && !volume->name().empty();
  };
  if (!is_named(volume_id) &&
      std::ranges::none_of(access.get_claims().list_session_volumes(client_id), is_named)) {
    return "";
  }
  return fmt::format("{} (client {})", kAdministratorHostName, client_id);
}

}  // namespace

std::vector<PathTable::ClientKey> PathTable::update_paths(std::vector<ProtocolPaths> local_paths,
                                                          const proto::PeerStatus* partner,
                                                          const PoolState* state) {
  const proto::PeerStatus& status = partner ? *partner : proto::PeerStatus::default_instance();
  const bool has_partner_failed =
      std::exchange(partner_incarnation_, status.incarnation()) != status.incarnation();
  const bool has_local_change = local_paths != local_paths_;
  if (has_local_change) local_paths_ = std::move(local_paths);
  if (has_local_change || status.host_paths() != encoded_partner_paths_) {
    encoded_partner_paths_ = status.host_paths();
    rebuild_clients(has_partner_failed);
    state_version_.reset();
  }
  // Only the owner can record a logout, so it must not expire before an owner has heard of it.
  if (partner == nullptr) postpone_logout_expiry();
  if (remove_outdated_disconnects() || has_local_change) encode_local_paths();
  if (state != nullptr) update_host_names(*state);
  return remove_departed_clients();
}

void PathTable::update_host_names(const PoolState& state) {
  const uint64_t version = state.get_metadata_version();
  if (std::exchange(state_version_, version) == version) return;
  credentials_by_alias_.clear();
  for (const auto& [name, host] : state.get_access().get_hosts().get_aliased_records()) {
    for (const CredentialId alias : list_valid_credentials(*host)) {
      credentials_by_alias_[alias] = host->credential_id();
    }
  }
  for (auto& [key, client] : clients_) {
    const auto& [protocol, credential_id, client_id] = key;
    client.host_name = find_host_name(state, credential_id, client_id, client.volume_id);
  }
}

void PathTable::record_disconnect(const ProtocolTraits& traits, const HostPath& path) {
  Client& client = add_client(traits, path);
  client.paths.is_direct = false;
  client.has_lost_path = false;
  client.has_disconnected = true;
  local_paths_.clear();  // The host may have connected again by the next update.
  disconnect_expiry_times_[{traits.name, path.credential_id, path.client_id}] =
      clock_.get_time() + traits.reconnect_timeout;
  if (path.boot_id == 0) return;
  // The time differs from the IDs of this controller's earlier processes.
  last_logouts_by_protocol_[{path.credential_id, std::string(traits.name)}] = {
      .boot_id = path.boot_id,
      .logout_id = static_cast<uint64_t>(clock_.get_time().time_since_epoch().count())};
}

uint64_t PathTable::find_logout_id(CredentialId credential_id, std::string_view protocol,
                                   uint64_t boot_id) const {
  const auto entry =
      last_logouts_by_protocol_.find(std::pair(credential_id, std::string(protocol)));
  return entry != last_logouts_by_protocol_.end() && entry->second.boot_id == boot_id
             ? entry->second.logout_id
             : 0;
}

void PathTable::cancel_disconnect(const ProtocolTraits& traits, CredentialId credential_id) {
  if (disconnect_expiry_times_.erase(ClientKey{traits.name, credential_id, 0}) > 0) {
    local_paths_.clear();  // The next update encodes the paths again.
  }
}

absl::btree_map<PathTable::LoginKey, PathTable::LoginMasks> PathTable::list_logins(
    size_t controller_index) const {
  const uint32_t local_mask = 1U << controller_index;
  const uint32_t partner_mask = 1U << (1 - controller_index);
  absl::btree_map<LoginKey, LoginMasks> logins;
  for (const auto& [key, client] : clients_) {
    if (client.traits.instance_name.empty()) continue;
    logins[{std::get<1>(key), client.traits.instance_name}].login_mask =
        (client.paths.is_direct ? local_mask : 0) |
        (client.paths.reaches_partner ? partner_mask : 0);
  }
  const auto add_logout = [&](std::string_view protocol, CredentialId credential_id,
                              uint32_t mask) {
    const std::string_view instance_name = get_instance_name(protocol);
    if (!instance_name.empty()) logins[{credential_id, instance_name}].logout_mask |= mask;
  };
  for (const auto& [key, expiry_time] : disconnect_expiry_times_) {
    add_logout(std::get<0>(key), std::get<1>(key), local_mask);
  }
  for (const std::string& encoded_entry : partner_disconnects_) {
    const auto entry = parse_message<proto::HostPathList::Path>(view_as_bytes(encoded_entry));
    if (entry) add_logout(entry->protocol(), resolve_alias(entry->credential_id()), partner_mask);
  }
  return logins;
}

std::vector<PathTable::ClientKey> PathTable::take_arrived_clients() {
  std::vector<ClientKey> keys;
  for (auto& [key, client] : clients_) {
    if (client.paths.reaches_partner && !std::exchange(client.has_arrived, true)) {
      keys.push_back(key);
    }
  }
  return keys;
}

void PathTable::postpone_logout_expiry() {
  for (const ProtocolPaths& protocol : local_paths_) {
    for (auto& [key, expiry_time] : disconnect_expiry_times_) {
      if (!protocol.traits.instance_name.empty() && std::get<0>(key) == protocol.traits.name) {
        expiry_time = clock_.get_time() + protocol.traits.reconnect_timeout;
      }
    }
  }
}

// Returns true if it has removed any.
bool PathTable::remove_outdated_disconnects() {
  const auto is_outdated = [this](const auto& entry) {
    const auto client = clients_.find(entry.first);
    return clock_.get_time() >= entry.second ||
           (client != clients_.end() && client->second.paths.is_direct);
  };
  return absl::erase_if(disconnect_expiry_times_, is_outdated) != 0;
}

PathTable::Client& PathTable::add_client(const ProtocolTraits& traits, const HostPath& path) {
  Client& client = clients_
                       .try_emplace({traits.name, path.credential_id, path.client_id},
                                    Client{.traits = traits, .creation_time = clock_.get_time()})
                       .first->second;
  if (path.volume_id != 0) client.volume_id = path.volume_id;
  return client;
}

void PathTable::encode_local_paths() {
  proto::HostPathList list;
  for (const ProtocolPaths& protocol : local_paths_) {
    for (const HostPath& path : protocol.paths) {
      if (path.is_relayed || path.is_silent) continue;
      proto::HostPathList::Path& entry = *list.add_paths() =
          encode_path(protocol.traits.name, path);
      entry.set_logout_id(find_logout_id(path.credential_id, protocol.traits.name, path.boot_id));
    }
  }
  for (const auto& [key, expiry_time] : disconnect_expiry_times_) {
    const auto& [protocol, credential_id, client_id] = key;
    *list.add_disconnected_paths() =
        encode_path(protocol, {.credential_id = credential_id, .client_id = client_id});
  }
  encoded_paths_ = list.SerializeAsString() + encoded_delivery_reports_;
}

void PathTable::set_delivery_reports(const DeliveryReports& reports) {
  std::string encoded_reports = encode_delivery_reports(reports);
  if (encoded_reports == encoded_delivery_reports_) return;
  encoded_delivery_reports_ = std::move(encoded_reports);
  encode_local_paths();
}

void PathTable::add_local_paths() {
  for (const ProtocolPaths& protocol : local_paths_) {
    for (const HostPath& path : protocol.paths) {
      if (path.is_silent) {
        const auto entry =
            clients_.find(ClientKey{protocol.traits.name, path.credential_id, path.client_id});
        if (entry != clients_.end()) entry->second.has_silent_path = true;
        continue;
      }
      Client& client = add_client(protocol.traits, path);
      (path.is_relayed ? client.paths.is_relayed : client.paths.is_direct) = true;
      client.is_local_path_checked |= path.is_checked;
      client.is_local_path_probing |=
          path.is_probing || (path.awaits_path_checks && path.is_checked);
      client.has_arrived |= !path.is_relayed;
    }
  }
}

void PathTable::add_partner_paths() {
  partner_boots_.clear();
  partner_paths_by_protocol_.clear();
  const auto list = parse_message<proto::HostPathList>(view_as_bytes(encoded_partner_paths_));
  if (!list) return;
  partner_delivery_reports_.assign(list->delivered_replies().begin(),
                                   list->delivered_replies().end());
  for (const proto::HostPathList::Path& entry : list->paths()) {
    if (Client* client = add_partner_client(entry)) {
      client->paths.reaches_partner = true;
      client->is_partner_path_probing |=
          entry.is_probing() || (entry.awaits_path_checks() && client->is_local_path_checked);
    }
    if (entry.boot_id() == 0) continue;
    partner_boots_.emplace(entry.credential_id(), entry.boot_id());
    partner_paths_by_protocol_[{entry.credential_id(), entry.protocol()}] = {
        .boot_id = entry.boot_id(), .logout_id = entry.logout_id()};
  }
  const auto known_disconnects = std::exchange(partner_disconnects_, {});
  for (const proto::HostPathList::Path& entry : list->disconnected_paths()) {
    const std::string& encoded_entry =
        *partner_disconnects_.insert(entry.SerializeAsString()).first;
    if (known_disconnects.contains(encoded_entry)) continue;
    Client* client = add_partner_client(entry);
    if (client != nullptr && !client->paths.is_direct) client->has_disconnected = true;
  }
}

// Returns null if this controller does not serve the entry's protocol.
PathTable::Client* PathTable::add_partner_client(const proto::HostPathList::Path& entry) {
  const auto protocol = std::ranges::find_if(
      local_paths_, [&entry](const auto& other) { return other.traits.name == entry.protocol(); });
  if (protocol == local_paths_.end()) return nullptr;
  return &add_client(protocol->traits, {.credential_id = resolve_alias(entry.credential_id()),
                                        .client_id = entry.client_id(),
                                        .volume_id = entry.volume_id()});
}

CredentialId PathTable::resolve_alias(CredentialId credential_id) const {
  const auto alias = credentials_by_alias_.find(credential_id);
  return alias == credentials_by_alias_.end() ? credential_id : alias->second;
}

std::string_view PathTable::get_instance_name(std::string_view protocol) const {
  const auto entry = std::ranges::find_if(
      local_paths_, [protocol](const auto& other) { return other.traits.name == protocol; });
  return entry == local_paths_.end() ? "" : entry->traits.instance_name;
}

void PathTable::rebuild_clients(bool has_partner_failed) {
  for (auto& [key, client] : clients_) {
    client.previous_paths = std::exchange(client.paths, ClientPaths());
    client.is_local_path_checked = false;
    client.is_local_path_probing = client.is_partner_path_probing = false;
  }
  add_local_paths();
  add_partner_paths();
  for (auto& [key, client] : clients_) {
    const ClientPaths& previous = client.previous_paths;
    client.has_silent_path &= !client.paths.is_direct;
    if (client.paths == previous) continue;
    if (client.paths.is_direct || (client.paths.reaches_partner && !previous.reaches_partner)) {
      client.has_disconnected = false;
    }
    client.change_time = clock_.get_time();
    client.has_lost_path |= (previous.is_direct && !client.paths.is_direct) ||
                            (previous.reaches_partner && has_partner_failed);
  }
}

std::vector<PathTable::ClientKey> PathTable::remove_departed_clients() {
  const TimePoint now = clock_.get_time();
  std::vector<ClientKey> disconnected_keys;
  absl::erase_if(clients_, [&](const auto& entry) {
    const Client& client = entry.second;
    if (client.paths.is_any_live()) return false;
    if (client.has_lost_path) return now - client.change_time >= client.traits.path_loss_timeout;
    if (client.has_disconnected) disconnected_keys.push_back(entry.first);
    return true;
  });
  return disconnected_keys;
}

std::vector<std::string> PathTable::list_hosts_without_partner() const {
  const TimePoint now = clock_.get_time();
  std::set<std::string> names;
  for (const auto& [key, client] : clients_) {
    if (client.host_name.empty() || client.paths.reaches_partner) continue;
    if (client.is_active(now)) {
      names.insert(client.host_name);
    }
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> PathTable::list_hosts_probing_partner() const {
  std::set<std::string> names;
  for (const auto& [key, client] : clients_) {
    if (!client.host_name.empty() && client.paths.is_direct && client.is_partner_path_probing) {
      names.insert(client.host_name);
    }
  }
  return {names.begin(), names.end()};
}

bool PathTable::is_partner_reached() const {
  return std::ranges::any_of(clients_, [](const auto& entry) {
    return !entry.second.host_name.empty() && entry.second.paths.reaches_partner;
  });
}

bool PathTable::are_all_hosts_cut_off() const {
  const TimePoint now = clock_.get_time();
  bool is_any_cut_off = false;
  for (const auto& [key, client] : clients_) {
    if (client.host_name.empty()) continue;
    if (client.paths.is_direct) return false;
    // A new client without a relay may still be connecting to this controller.
    is_any_cut_off |= client.traits.has_relay
                          ? client.paths.is_relayed
                          : client.paths.reaches_partner &&
                                now - client.creation_time > client.traits.reconnect_timeout;
  }
  return is_any_cut_off;
}

std::optional<std::string> PathTable::find_stalled_host() const {
  const TimePoint now = clock_.get_time();
  for (const auto& [key, client] : clients_) {
    if (!client.host_name.empty() && !client.traits.has_relay && !client.paths.is_direct &&
        client.paths.reaches_partner &&
        now - client.change_time >
            (client.has_silent_path ? kSilentPathTimeout : client.traits.reconnect_timeout)) {
      return client.host_name;
    }
  }
  return std::nullopt;
}

std::vector<proto::HostPathStatus> PathTable::describe_hosts() const {
  std::map<std::pair<std::string_view, std::string_view>, proto::HostPathStatus> hosts;
  for (const auto& [key, client] : clients_) {
    if (client.host_name.empty()) continue;
    const auto [entry, is_new] = hosts.try_emplace({client.host_name, client.traits.name});
    proto::HostPathStatus& host = entry->second;
    proto::PathState local = proto::PATH_STATE_DOWN;
    if (client.paths.is_relayed) local = proto::PATH_STATE_RELAYED;
    if (client.paths.is_direct) local = proto::PATH_STATE_LIVE;
    const proto::PathState partner =
        client.paths.reaches_partner ? proto::PATH_STATE_LIVE : proto::PATH_STATE_DOWN;
    host.set_host_name(client.host_name);
    host.set_protocol(std::string(client.traits.name));
    if (client.is_active(clock_.get_time())) host.set_is_active(true);
    if (client.is_local_path_probing) host.set_is_local_path_probing(true);
    if (client.is_partner_path_probing) host.set_is_partner_path_probing(true);
    host.set_local_path(is_new ? local : std::min(local, host.local_path()));
    host.set_partner_path(is_new ? partner : std::min(partner, host.partner_path()));
  }
  const auto statuses = std::views::values(hosts);
  return {statuses.begin(), statuses.end()};
}

}  // namespace pairstore
