#include "cli/deployment/etcd_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "config/tls_config.h"
#include "protocol/api/etcd_members.h"
#include "runtime/linux/socket.h"
#include "runtime/process/process_handle.h"

namespace pairstore {
namespace {

constexpr Duration kEtcdProbeTimeout = std::chrono::milliseconds(500);

std::vector<std::string> make_etcd_arguments(const ClusterConfig& config,
                                             const EtcdMemberConfig& member,
                                             const Address& listen_address) {
  const auto make_url = [&config](const Address& address) {
    return (is_tls_required(config, address) ? "https://" : "http://") + address.to_string();
  };
  const auto make_peer_url = [&make_url](Address address) {
    ++address.port;
    return make_url(address);
  };
  std::vector<std::string> peers;
  peers.reserve(config.etcd_members.size());
  for (const EtcdMemberConfig& peer : config.etcd_members) {
    peers.push_back(peer.name + "=" + make_peer_url(peer.address));
  }
  const std::string client_url = make_url(member.address);
  std::vector<std::string> arguments{
      "etcd",
      "--name",
      member.name,
      "--data-dir",
      member.directory,
      "--listen-client-urls=" + make_url(listen_address),
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + make_peer_url(listen_address),
      "--initial-advertise-peer-urls=" + make_peer_url(member.address),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--auto-compaction-retention=1h"};
  if (peers.size() == 1) {
    // With the default election timeout, a restarted member would wait a second to elect itself.
    arguments.insert(arguments.end(), {"--heartbeat-interval=20", "--election-timeout=100"});
  }
  if (!is_tls_required(config, member.address)) return arguments;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + get_certificate_path(config, kAuthorityName));
    arguments.push_back(prefix + "cert-file=" + get_certificate_path(config, member.name));
    arguments.push_back(prefix + "key-file=" + get_private_key_path(config, member.name));
  }
  return arguments;
}

// A member without data would form a second cluster beside a running one that does not expect it.
Status check_running_members(const ClusterConfig& config, const EtcdMemberConfig& member) {
  std::error_code error;
  if (std::filesystem::exists(member.directory + "/member", error)) return {};
  const TlsOptions identity = get_tls_options(config, member.name);
  for (const EtcdMemberConfig& peer : config.etcd_members) {
    if (peer.name == member.name) continue;
    const auto client = HttpClient::connect(add_tls_options(config, peer.name, peer.address),
                                            kEtcdProbeTimeout, &identity);
    if (!client) continue;
    Status status = check_etcd_member_count(**client, peer, config.etcd_members.size());
    if (!status && !status.error().is_retryable()) return status;
  }
  return {};
}

}  // namespace

Status run_etcd_member(const ClusterConfig& config, const std::string& node_name) {
  const auto member = std::ranges::find(config.etcd_members, node_name, &EtcdMemberConfig::name);
  if (member == config.etcd_members.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster file has no etcd member '{}'; see `pairstore config nodes`",
                      node_name);
  }
  if (Status checked = check_running_members(config, *member); !checked) return checked;
  // etcd listens only on IP addresses.
  const Result<Address> listen_address = resolve_host_name(member->address);
  if (!listen_address) return forward_error(listen_address);
  const Status status =
      replace_process({.executable = "etcd",
                       .arguments = make_etcd_arguments(config, *member, *listen_address),
                       .environment = get_environment()});
  return make_error(status.error().code, "{}; install the package etcd-server",
                    status.error().message);
}

}  // namespace pairstore
