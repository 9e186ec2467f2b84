// Rules for registered hosts that both the manager and the pool enforce.
#pragma once

#include "base/uuid.h"
#include "protocol/label_rules.h"
#include "protocol/principal.h"
#include "protocol/volume_rules.h"

namespace pairstore {

// For proto::Query. Not a valid volume name.
inline constexpr const char* kHostRecordSelector = "/hosts";
// Includes deleted hosts.
inline constexpr size_t kMaxHostCount = 16384;
inline constexpr size_t kMaxHostNqnLength = 223;
inline constexpr size_t kMaxIqnLength = 223;
inline constexpr int kMaxIqnCount = 16;  // Of one host.

inline Status validate_host_name(std::string_view name) {
  if (name != kAdministratorHostName) return validate_volume_name(name, "host");
  return make_error(ErrorCode::kInvalidArgument,
                    "host name '{}' is reserved for the holders of the cluster secret, who can use "
                    "every volume; use another name",
                    name);
}

inline Status validate_host_iqns(const proto::HostRecord& host) {
  if (host.iqns_size() > kMaxIqnCount) {
    return make_error(ErrorCode::kInvalidArgument, "host '{}' has {} IQNs; the limit is {}",
                      host.name(), host.iqns_size(), kMaxIqnCount);
  }
  for (const std::string& iqn : host.iqns()) {
    if ((iqn.starts_with("iqn.") || iqn.starts_with("eui.") || iqn.starts_with("naa.")) &&
        iqn.size() <= kMaxIqnLength && std::ranges::all_of(iqn, absl::ascii_isgraph)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "IQN {:?} is invalid; use the InitiatorName of "
                      "/etc/iscsi/initiatorname.iscsi, which starts with 'iqn.', 'eui.' or 'naa.' "
                      "and has at most {} characters",
                      iqn, kMaxIqnLength);
  }
  return {};
}

inline Status validate_host_record(const proto::HostRecord& host) {
  if (Status status = validate_host_iqns(host); !status) return status;
  if (Status status = validate_labels(host.labels()); !status) return status;
  if (!host.group_name().empty()) {
    if (Status status = validate_volume_name(host.group_name(), "host group"); !status)
      return status;
  }
  const std::string& nqn = host.nqn();
  if (nqn.empty() && host.allows_nqn_alone()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host '{}' has no NQN to be accepted alone; give its NQN too", host.name());
  }
  if (nqn.empty() && host.iqns().empty() && host.allows_multiple_addresses()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host '{}' has no IQN or NQN to use from multiple addresses; give one too",
                      host.name());
  }
  if (nqn.empty() && host.requires_tls()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host '{}' has no NQN for which to require TLS; give its NQN too",
                      host.name());
  }
  if (host.requires_tls() && host.allows_nqn_alone()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "host '{}' cannot both require TLS and be accepted by its NQN alone; choose one",
        host.name());
  }
  if (!nqn.empty() && (!nqn.starts_with("nqn.") || nqn.size() > kMaxHostNqnLength ||
                       !std::ranges::all_of(nqn, absl::ascii_isgraph))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "NQN {:?} is invalid; use the contents of /etc/nvme/hostnqn, which start "
                      "with 'nqn.' and have at most {} characters",
                      nqn, kMaxHostNqnLength);
  }
  return validate_host_name(host.name());
}

// Starts the name of the host with which a token attaches volumes.
inline constexpr std::string_view kTokenHostPrefix = "token.";

// Returns the UUID from which the SCSI identifiers of the volume with volume_uuid derive.
inline Uuid get_scsi_uuid(const std::string& volume_uuid, const proto::TargetIdentity& identity) {
  return Uuid::from_bytes(identity.scsi_uuid().empty() ? volume_uuid : identity.scsi_uuid())
      .value_or(Uuid());
}

inline bool is_host_deleted(const proto::HostRecord& host) { return host.credential_id() == 0; }

inline bool has_credential_aliases(const proto::HostRecord& host) {
  return !is_host_deleted(host) && host.aliases().credential_id() == host.credential_id();
}

// Revokes the older of two overlapping credentials.
inline void end_credential_overlap(proto::HostRecord& host) {
  if (!has_credential_aliases(host)) return;
  host.mutable_aliases()->clear_previous_id();
  host.mutable_aliases()->clear_end_unix_seconds();
}

// Returns the credentials with which the host may authenticate, the newest first.
inline std::vector<CredentialId> list_valid_credentials(const proto::HostRecord& host) {
  std::vector<CredentialId> ids{host.credential_id()};
  if (has_credential_aliases(host))
    ids = {host.aliases().current_id(), host.aliases().previous_id()};
  std::erase(ids, 0);
  return ids;
}

inline bool is_credential_valid(const proto::HostRecord& host, CredentialId credential_id) {
  return std::ranges::count(list_valid_credentials(host), credential_id) > 0;
}

// A stock host uses its operating system's initiator. Its requests have no IDs, so the pool cannot
// recognize a retry, and it knows nothing of moves or data generations.
inline bool can_be_stock_host(const proto::HostRecord& host) {
  return !host.nqn().empty() || !host.iqns().empty();
}

// Returns the NQN and the IQNs of the host.
inline std::vector<std::string> list_initiator_names(const proto::HostRecord& host) {
  std::vector<std::string> names(host.iqns().begin(), host.iqns().end());
  if (!host.nqn().empty()) names.push_back(host.nqn());
  return names;
}

inline std::string format_stock_identity(const proto::HostRecord& host) {
  std::string text = fmt::format("NQN '{}'{}", host.nqn(),
                                 host.allows_nqn_alone() ? ", which is accepted alone" : "");
  if (host.requires_tls()) text += ", which requires TLS";
  for (const std::string& iqn : host.iqns()) text += fmt::format(", IQN '{}'", iqn);
  return host.allows_multiple_addresses() ? text + ", from multiple addresses" : text;
}

// Of the sessions that controllers hold for stock hosts. Release 0.1.0 has stored this value.
inline constexpr const char* kStockInstanceName = "nvme";
// The same for iSCSI, so that the sessions of a host's two protocols do not fence each other.
inline constexpr const char* kIscsiInstanceName = "/iscsi";

// Starts the same for each NVMe subsystem that another pool has created.
inline constexpr std::string_view kSubsystemInstancePrefix = "/nvme/";

inline bool is_stock_instance_name(std::string_view name) {
  return name == kStockInstanceName || name == kIscsiInstanceName ||
         name.starts_with(kSubsystemInstancePrefix);
}

inline std::unexpected<Error> make_duplicate_write_error(ErrorCode code,
                                                         std::string_view volume_name,
                                                         std::string_view host_name) {
  return make_error(
      code,
      "host '{1}' may not write '{0}' over NVMe or iSCSI while it is shared, because a "
      "retried write can be applied twice and undo another host's write; map it "
      "with --read-only, or accept that with 'pairstore volume map {0} {1} "
      "--allow-duplicate-writes'",
      volume_name, host_name);
}

// Refuses a move under a stock host, because a pool or the manager lacks standby mappings.
inline std::unexpected<Error> make_pinned_host_error(std::string_view host_name) {
  return make_error(
      ErrorCode::kReservationConflict,
      "host '{0}' uses a volume over NVMe or iSCSI, or may be reconnecting, and cannot follow the "
      "move until the managers and both pairs are upgraded; upgrade them, disconnect it with 'nvme "
      "disconnect' or an iSCSI logout, or use 'pairstore volume unmap VOLUME {0}'",
      host_name);
}

inline std::unexpected<Error> make_missing_host_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound,
                    "host '{}' is not registered; 'pairstore host list' shows the hosts", name);
}

}  // namespace pairstore
