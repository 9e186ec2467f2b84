#include "frontend/nvme/tls_keys.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "frontend/nvme/identifiers.h"
#include "protocol/host_rules.h"

namespace pairstore::nvme {
namespace {

// Each names its version, a retained key and SHA-256.
constexpr std::string_view kVersion0Prefix = "NVMe0R01";
constexpr std::string_view kVersion1Prefix = "NVMe1R01";
constexpr char kTlsKeySize = 32;

std::string compute_text_hmac(std::string_view key, std::string_view message) {
  return std::string(view_as_text(compute_hmac_sha256(key, view_as_bytes(message))));
}

// HKDF-Extract without a salt, and then HKDF-Expand-Label. context has at most 255 bytes.
std::string derive_labeled_key(std::string_view key, std::string_view label,
                               std::string_view context, LabelEncoding encoding) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string information =
      encoding == LabelEncoding::kRfc8446
          ? fmt::format("{}{}{}{}{}{}", '\0', kTlsKeySize, static_cast<char>(full_label.size()),
                        full_label, static_cast<char>(context.size()), context)
          : fmt::format("{}{}{}{}", kTlsKeySize, '\0', full_label, context);
  return compute_text_hmac(compute_text_hmac(std::string(kTlsKeySize, '\0'), key),
                           information + '\1');
}

std::string derive_configured_key(std::string_view host_secret) {
  return compute_text_hmac(host_secret, "pairstore NVMe TLS key");
}

}  // namespace

std::optional<TlsKey> derive_tls_key(std::string_view host_secret, std::string_view host_nqn,
                                     std::string_view subsystem_nqn, TlsIdentityVersion version,
                                     LabelEncoding encoding) {
  const std::string retained_key =
      derive_labeled_key(derive_configured_key(host_secret), "HostNQN", host_nqn, encoding);
  const std::string nqns = fmt::format("{} {}", host_nqn, subsystem_nqn);
  std::string identity = fmt::format("{} {}", kVersion0Prefix, nqns);
  std::string context = identity;
  if (version == TlsIdentityVersion::kVersion1) {
    const std::string digest =
        absl::Base64Escape(compute_text_hmac(retained_key, nqns + " NVMe-over-Fabrics"));
    identity = fmt::format("{} {} {}", kVersion1Prefix, nqns, digest);
    context = "01 " + digest;
  }
  if (context.size() > UINT8_MAX) return std::nullopt;
  return TlsKey{.identity = identity,
                .key = derive_labeled_key(retained_key, "nvme-tls-psk", context, encoding)};
}

std::string format_nvme_tls_key(std::string_view host_secret) {
  return format_nvme_key(kTlsKeyPrefix, derive_configured_key(host_secret));
}

void TlsKeyStore::set_hosts(std::shared_ptr<const HostIndex> hosts, std::string subsystem_nqn) {
  const std::scoped_lock lock(mutex_);
  hosts_.swap(hosts);
  subsystem_nqn_ = std::move(subsystem_nqn);
}

std::optional<PreSharedKey> TlsKeyStore::find_key(std::string_view identity) const {
  // The prefix, the host's NQN, the subsystem's NQN, and in version 1 a digest of the key.
  const std::vector<std::string> fields =
      absl::StrSplit(absl::string_view(identity.data(), identity.size()), absl::MaxSplits(' ', 4));
  if (fields.size() < 3) return std::nullopt;
  const auto version =
      fields[0] == kVersion0Prefix ? TlsIdentityVersion::kVersion0 : TlsIdentityVersion::kVersion1;
  std::shared_ptr<const HostIndex> hosts;
  bool is_own_subsystem = fields[2] == kDiscoveryNqn;
  {
    const std::scoped_lock lock(mutex_);
    is_own_subsystem |= fields[2] == subsystem_nqn_;
    hosts = hosts_;
  }
  const HostView* host = hosts ? hosts->find_host(fields[1]) : nullptr;
  if (host == nullptr || (!is_own_subsystem && !find_moved_subsystem(*host, fields[2]))) {
    return std::nullopt;
  }
  // Version 0 does not identify its key, so it gets the newest credential and the standard labels.
  for (const CredentialId credential_id : list_valid_credentials(host->record)) {
    const std::string host_secret = derive_handshake_key(
        cluster_secret_, {.host_name = host->record.name(), .credential_id = credential_id});
    for (const LabelEncoding encoding : {LabelEncoding::kRfc8446, LabelEncoding::kLegacyLibnvme}) {
      const auto key = derive_tls_key(host_secret, fields[1], fields[2], version, encoding);
      if (key && key->identity == identity)
        return PreSharedKey{.key = key->key, .id = credential_id};
    }
  }
  return std::nullopt;
}

}  // namespace pairstore::nvme
