#pragma once

#include <map>
#include <set>

#include "pool/access/access_control.h"

namespace pairstore {

// The stock hosts that rely on this pool's target, and so need a path to a move's destination.
// A host is pinned from its first connection until its orderly shutdown. A lost connection, a
// takeover and the expiry of its session do not release it, because it may be reconnecting.
class PinnedHosts {
 public:
  explicit PinnedHosts(const AccessControl& access) : access_(access) {}

  void load(const proto::PoolMetadata& metadata);
  void save(proto::MoveState& state) const;

  [[nodiscard]] bool is_pinned(const std::string& host_name) const;
  // See proto::StockLogins. Always 0 below feature level 4.
  [[nodiscard]] uint32_t get_login_mask(const std::string& host_name,
                                        const std::string& instance_name) const;
  void set_login_mask(const proto::StockLogins& logins);
  void set_pinned(CredentialId credential_id, bool is_pinned);
  // A later host of that name starts without logins.
  void remove_host(const std::string& host_name);
  // For a state that may lack connections: pins every host that can be a stock host.
  void pin_all_hosts();
  // Returns the pinned hosts to which the volumes are mapped, and their digest.
  [[nodiscard]] proto::MovePaths list_users(std::span<const Volume* const> volumes) const;

 private:
  // See MovePaths.Host.instance_name. Empty unless the host is pinned.
  [[nodiscard]] std::vector<std::string> list_protocols(const proto::HostRecord& host) const;

  const AccessControl& access_;
  std::set<std::string> host_names_;
  // By host name and instance name. None is 0.
  std::map<std::pair<std::string, std::string>, uint32_t> login_masks_;
};

}  // namespace pairstore
