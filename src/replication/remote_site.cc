#include "replication/remote_site.h"

#include <absl/strings/escaping.h>

#include "config/tls_config.h"
#include "protocol/host_rules.h"
#include "protocol/principal.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr size_t kRemoteKeySize = 32;
// A saturated wide-area link delays the replies to keepalives for longer than a host's network
// does.
constexpr Duration kRemoteHostTimeout = std::chrono::seconds(10);

Result<PairConfig> make_remote_pair(const proto::RemoteSite::Pair& source) {
  if (source.controllers_size() != kControllerCount || source.pool_names().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pair has {} controllers and {} pools, expected {} and at least 1",
                      source.controllers_size(), source.pool_names_size(), kControllerCount);
  }
  PairConfig pair;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const auto& controller = source.controllers(static_cast<int>(index));
    if (Status status = validate_volume_name(controller.name(), "controller"); !status) {
      return forward_error(status);
    }
    // Port 0 would select a Unix socket.
    if (controller.host().empty() || controller.port() == 0 ||
        uint64_t{controller.port()} + source.pool_names_size() - 1 > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "controller {} has the invalid address {}:{}",
                        controller.name(), controller.host(), controller.port());
    }
    pair.controllers[index].name = controller.name();
    pair.controllers[index].address = {controller.host(), static_cast<uint16_t>(controller.port())};
  }
  for (const std::string& name : source.pool_names()) {
    if (Status status = validate_volume_name(name, "pool"); !status) return forward_error(status);
    pair.pools.push_back({.name = name});
  }
  return pair;
}

}  // namespace

proto::RemoteSite describe_site(const ClusterConfig& config,
                                const std::vector<PoolLocator>& pools) {
  proto::RemoteSite site;
  if (is_tls_required(config)) site.set_authority_pem(config.authority_pem);
  for (const PoolLocator& pool : pools) {
    if (pool.pool_index != 0) continue;
    proto::RemoteSite::Pair& pair = *site.add_pairs();
    for (const ControllerConfig& source : pool.get_pair().controllers) {
      proto::RemoteSite::Controller& controller = *pair.add_controllers();
      controller.set_name(source.name);
      controller.set_host(source.address.host);
      controller.set_port(source.address.port);
    }
    for (const PoolConfig& member : pool.get_pair().pools) pair.add_pool_names(member.name);
  }
  return site;
}

std::string apply_key_mask(std::string_view cluster_secret, const proto::RemoteSite& site,
                           std::string key) {
  // Each key has its own credential ID, so no mask is used twice.
  const Bytes mask = compute_hmac_sha256(
      cluster_secret, view_as_bytes(fmt::format("pairstore remote key {} {}", site.credential_id(),
                                                site.host_name())));
  for (size_t index = 0; index < std::min(key.size(), mask.size()); ++index) {
    key[index] = static_cast<char>(static_cast<std::byte>(key[index]) ^ mask[index]);
  }
  return key;
}

Result<ClusterConfig> make_remote_config(std::string_view cluster_secret,
                                         const proto::RemoteSite& site) {
  if (Status status = validate_host_name(site.host_name()); !status) return forward_error(status);
  if (site.credential_id() == kAdministratorCredentialId ||
      site.masked_key().size() != kRemoteKeySize || site.pairs().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it needs a credential ID, a key of {} bytes and at least one pair",
                      kRemoteKeySize);
  }
  ClusterConfig config{
      .secret = absl::BytesToHexString(apply_key_mask(cluster_secret, site, site.masked_key())),
      .principal = {site.host_name(), site.credential_id()},
      .authority_pem = site.authority_pem()};
  config.settings.tls.mode = site.authority_pem().empty() ? TlsMode::kNever : TlsMode::kAlways;
  config.settings.detection.host_timeout = kRemoteHostTimeout;
  for (const proto::RemoteSite::Pair& source : site.pairs()) {
    Result<PairConfig> pair = make_remote_pair(source);
    if (!pair) return forward_error(pair);
    config.pairs.push_back(std::move(*pair));
  }
  return config;
}

}  // namespace pairstore
