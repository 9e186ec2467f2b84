#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "frontend/delivery_reports.h"
#include "frontend/front_end.h"
#include "protocol/host_paths.pb.h"
#include "protocol/pair.pb.h"
#include "runtime/clock.h"

namespace pairstore {

class PoolState;

struct ProtocolPaths {
  ProtocolTraits traits;
  std::vector<HostPath> paths;

  bool operator==(const ProtocolPaths& other) const { return paths == other.paths; }
};

// The working paths of one client.
struct ClientPaths {
  bool is_direct = false;
  bool is_relayed = false;
  bool reaches_partner = false;

  [[nodiscard]] bool is_any_live() const { return is_direct || is_relayed || reaches_partner; }
  bool operator==(const ClientPaths&) const = default;
};

// Which controllers each client of a pool reaches. Both controllers keep one, from their own paths
// and the partner's heartbeats. Only clients that use a volume count as hosts, so managers and
// commands do not.
class PathTable {
 public:
  using ClientKey = std::tuple<std::string_view /*protocol*/, CredentialId, ClientId>;
  using LoginKey = std::pair<CredentialId, std::string_view /*instance_name*/>;
  // Of controllers. A path that is lost or unknown is in neither.
  struct LoginMasks {
    uint32_t login_mask = 0;
    uint32_t logout_mask = 0;
  };

  explicit PathTable(const Clock& clock) : clock_(clock) {}

  // partner is null if it is down or silent, and state if it may be out of date. Returns the
  // clients that have disconnected from a controller on purpose, and now have no path.
  std::vector<ClientKey> update_paths(std::vector<ProtocolPaths> local_paths,
                                      const proto::PeerStatus* partner, const PoolState* state);
  void record_disconnect(const ProtocolTraits& traits, const HostPath& path);
  // The host has connected to this controller again, however briefly.
  void cancel_disconnect(const ProtocolTraits& traits, CredentialId credential_id);
  // Covers the protocols with an instance_name. controller_index is this controller's.
  [[nodiscard]] absl::btree_map<LoginKey, LoginMasks> list_logins(size_t controller_index) const;
  // Returns the clients that have reached only the partner so far, each of them once.
  std::vector<ClientKey> take_arrived_clients();

  // The heartbeats carry reports to the partner.
  void set_delivery_reports(const DeliveryReports& reports);
  [[nodiscard]] const DeliveryReports& get_partner_delivery_reports() const {
    return partner_delivery_reports_;
  }

  // For PeerStatus.host_paths.
  [[nodiscard]] const std::string& get_encoded_paths() const { return encoded_paths_; }
  // Returns the names of the hosts that reach this controller, or may be reconnecting to it, and do
  // not reach the partner. A handover would take their last path.
  [[nodiscard]] std::vector<std::string> list_hosts_without_partner() const;
  // Returns the names of the hosts that reach this controller, and whose path to the partner is
  // still being probed. A handover would take their last usable path.
  [[nodiscard]] std::vector<std::string> list_hosts_probing_partner() const;
  // True if the partner has reported a path with this boot_id, which is not 0.
  [[nodiscard]] bool has_partner_path(CredentialId credential_id, uint64_t boot_id) const {
    return partner_boots_.contains({credential_id, boot_id});
  }
  // Returns the host's path of that protocol to the partner, whose boot_id is 0 if it has none.
  [[nodiscard]] StockPath find_partner_path(CredentialId credential_id,
                                            const std::string& protocol) const {
    const auto entry = partner_paths_by_protocol_.find(std::pair(credential_id, protocol));
    return entry == partner_paths_by_protocol_.end() ? StockPath() : entry->second;
  }
  // Identifies the last orderly logout of the host from this controller. Returns 0 unless this
  // process has seen one, and it was that of boot_id.
  [[nodiscard]] uint64_t find_logout_id(CredentialId credential_id, std::string_view protocol,
                                        uint64_t boot_id) const;
  // True if the stock host has a path of that protocol to the partner, and it is not being probed.
  [[nodiscard]] bool has_usable_partner_path(std::string_view protocol,
                                             CredentialId credential_id) const {
    const auto entry = clients_.find(ClientKey{protocol, credential_id, 0});
    return entry != clients_.end() && entry->second.paths.reaches_partner &&
           !entry->second.is_partner_path_probing;
  }
  // True if any host reaches the partner.
  [[nodiscard]] bool is_partner_reached() const;
  // True if hosts need this controller, and none of them reaches it directly.
  [[nodiscard]] bool are_all_hosts_cut_off() const;
  // Returns the name of a host that has no relay, and has reached only the partner for longer than
  // it needs to reconnect, or briefly after its direct path has become silent.
  [[nodiscard]] std::optional<std::string> find_stalled_host() const;
  // Returns one entry per host and protocol, with the worst state that any of its clients has.
  [[nodiscard]] std::vector<proto::HostPathStatus> describe_hosts() const;

 private:
  struct Client {
    ProtocolTraits traits;
    std::string host_name;  // Empty if the client is not a host.
    VolumeId volume_id = 0;
    ClientPaths paths;
    ClientPaths previous_paths;
    bool is_local_path_checked = false;
    bool is_local_path_probing = false;
    bool is_partner_path_probing = false;
    bool has_silent_path = false;   // Since it last had a direct one.
    bool has_lost_path = false;     // It has lost a path without disconnecting on purpose.
    bool has_disconnected = false;  // From either controller, on purpose.
    bool has_arrived = false;  // It has had a direct path, or take_arrived_clients() returned it.
    TimePoint creation_time;
    TimePoint change_time;  // Of paths.

    [[nodiscard]] bool is_active(TimePoint now) const {
      return paths.is_any_live() || now - change_time < traits.reconnect_timeout;
    }
  };

  Client& add_client(const ProtocolTraits& traits, const HostPath& path);
  void postpone_logout_expiry();
  bool remove_outdated_disconnects();
  void encode_local_paths();
  void add_local_paths();
  void add_partner_paths();
  Client* add_partner_client(const proto::HostPathList::Path& entry);
  [[nodiscard]] CredentialId resolve_alias(CredentialId credential_id) const;
  [[nodiscard]] std::string_view get_instance_name(std::string_view protocol) const;
  void rebuild_clients(bool has_partner_failed);
  std::vector<ClientKey> remove_departed_clients();
  void update_host_names(const PoolState& state);

  const Clock& clock_;
  absl::btree_map<ClientKey, Client> clients_;
  std::vector<ProtocolPaths> local_paths_;
  // Until when each orderly disconnect from this controller is reported to the partner.
  absl::btree_map<ClientKey, TimePoint> disconnect_expiry_times_;
  absl::btree_set<std::string> partner_disconnects_;  // Serialized HostPathList.Path messages.
  absl::btree_set<std::pair<CredentialId, uint64_t>> partner_boots_;
  absl::btree_map<std::pair<CredentialId, std::string>, StockPath> partner_paths_by_protocol_;
  absl::btree_map<std::pair<CredentialId, std::string>, StockPath> last_logouts_by_protocol_;
  // A partner without the pool's state reports aliases. See proto::CredentialAliases.
  absl::btree_map<CredentialId, CredentialId> credentials_by_alias_;
  DeliveryReports partner_delivery_reports_;
  std::string encoded_delivery_reports_;
  std::string encoded_paths_;
  std::string encoded_partner_paths_;
  uint64_t partner_incarnation_ = 0;
  std::optional<uint64_t> state_version_;
};

}  // namespace pairstore
