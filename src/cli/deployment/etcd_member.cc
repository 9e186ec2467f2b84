#include "cli/deployment/etcd_member.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <optional>
#include <thread>

#include "cli/deployment/etcd_directory.h"
#include "config/tls_config.h"
#include "protocol/api/etcd_members.h"
#include "runtime/linux/socket.h"
#include "runtime/linux/socket_listener.h"
#include "runtime/process/process_handle.h"

namespace pairstore {
namespace {

constexpr Duration kEtcdProbeTimeout = std::chrono::milliseconds(500);
// etcd drops a request that it has forwarded to a failed leader.
constexpr Duration kEtcdChangeTimeout = std::chrono::seconds(2);
// Outlasts an election, and the 5 s for which the members must be connected before an addition.
constexpr Duration kEtcdReplacementTimeout = std::chrono::seconds(30);

std::string make_etcd_url(const ClusterConfig& config, const Address& address) {
  return (is_tls_required(config, address) ? "https://" : "http://") + address.to_string();
}

std::string make_etcd_peer_url(const ClusterConfig& config, Address address) {
  ++address.port;
  return make_etcd_url(config, address);
}

std::vector<std::string> make_etcd_arguments(const ClusterConfig& config,
                                             const EtcdMemberConfig& member,
                                             const Address& listen_address) {
  const auto make_url = std::bind_front(make_etcd_url, std::cref(config));
  const auto make_peer_url = std::bind_front(make_etcd_peer_url, std::cref(config));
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

// The removal of member would stop another instance of it, and etcd refuses the addition that
// follows while any other member is down.
Status check_member_is_replaceable(const ClusterConfig& config, const EtcdMemberConfig& member) {
  if (Status status = check_local_address(member.address); !status) return status;
  const TlsOptions identity = get_tls_options(config, member.name);
  for (const EtcdMemberConfig& other : config.etcd_members) {
    const auto client = HttpClient::connect(add_tls_options(config, other.name, other.address),
                                            kEtcdChangeTimeout, &identity);
    if (client && other.name == member.name) {
      return make_error(ErrorCode::kFailedPrecondition, "etcd member {} already runs at {}",
                        member.name, member.address.to_string());
    }
    // The kernel accepts connections for a frozen member.
    if (other.name != member.name && !(client && send_etcd_member_request(**client, "list"))) {
      return make_error(
          ErrorCode::kUnavailable,
          "etcd member {} has no data, and cannot be replaced while {} is down; start "
          "that member first",
          member.name, other.name);
    }
  }
  return {};
}

// Raft forbids a member to return under its ID without its log and its vote. So if the cluster of
// peer has seen member run, this replaces it with a new member. Returns true if that cluster waits
// for member to join.
Result<bool> replace_emptied_member(const ClusterConfig& config, const EtcdMemberConfig& member,
                                    const EtcdMemberConfig& peer) {
  const TlsOptions identity = get_tls_options(config, member.name);
  const auto send_request = [&](std::string_view operation, const Json& body) -> Result<Json> {
    const auto client = HttpClient::connect(add_tls_options(config, peer.name, peer.address),
                                            kEtcdChangeTimeout, &identity);
    return client ? send_etcd_member_request(**client, operation, body) : forward_error(client);
  };
  const Json peer_urls = Json::array({make_etcd_peer_url(config, member.address)});
  const auto is_own_entry = [&peer_urls](const Json& entry) {
    return entry.contains("ID") && entry.value("peerURLs", Json()) == peer_urls;
  };
  std::string last_error = "timeout";
  const auto deadline = std::chrono::steady_clock::now() + kEtcdReplacementTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    Result<Json> reply = send_request("list", Json::object());
    if (reply) {
      const Json entries = reply->at("members");
      const auto entry = absl::c_find_if(entries, is_own_entry);
      if (entry == entries.end()) {
        reply = send_request("add", {{"peerURLs", peer_urls}});
      } else if (entry->contains("clientURLs")) {
        const Status status = check_member_is_replaceable(config, member);
        if (!status) return forward_error(status);
        reply = send_request("remove", {{"ID", entry->at("ID")}});
      } else {
        // A member that has never run has a name only if it belongs to the initial cluster.
        return !entry->contains("name");
      }
    }
    if (!reply) last_error = reply.error().message;
    std::this_thread::sleep_for(kEtcdProbeTimeout);
  }
  return make_error(ErrorCode::kUnavailable,
                    "etcd member {} has no data, and {} cannot replace it: {}; start the other "
                    "members, or stop all members, empty their directories and start them again",
                    member.name, peer.name, last_error);
}

// A member without data would form a second cluster beside a running one that does not expect it.
// Returns true if member must join a running cluster.
Result<bool> check_running_members(const ClusterConfig& config, const EtcdMemberConfig& member) {
  const EtcdMemberConfig* running_peer = nullptr;
  const TlsOptions identity = get_tls_options(config, member.name);
  for (const EtcdMemberConfig& peer : config.etcd_members) {
    if (peer.name == member.name) continue;
    const auto client = HttpClient::connect(add_tls_options(config, peer.name, peer.address),
                                            kEtcdProbeTimeout, &identity);
    if (!client) continue;
    Status status = check_etcd_member_count(**client, peer, config.etcd_members.size());
    // An interrupted replacement leaves a cluster of several members that lacks one.
    if (!status && config.etcd_members.size() > 2 &&
        check_etcd_member_count(**client, peer, config.etcd_members.size() - 1)) {
      status = {};
    }
    if (!status && !status.error().is_retryable()) return forward_error(status);
    if (status) running_peer = &peer;
  }
  return running_peer == nullptr ? false : replace_emptied_member(config, member, *running_peer);
}

// Returns true if a member of stored.cluster_id answers, and none that does lists stored.member_id.
bool is_etcd_member_removed(const ClusterConfig& config, const EtcdMemberConfig& member,
                            const EtcdIdentity& stored) {
  const TlsOptions identity = get_tls_options(config, member.name);
  const auto has_stored_id = [&stored](const Json& entry) {
    return entry.value("ID", Json()) == std::to_string(stored.member_id);
  };
  bool is_removed = false;
  for (const EtcdMemberConfig& peer : config.etcd_members) {
    if (peer.name == member.name) continue;
    const auto client = HttpClient::connect(add_tls_options(config, peer.name, peer.address),
                                            kEtcdProbeTimeout, &identity);
    const Result<Json> listing =
        client ? send_etcd_member_request(**client, "list") : forward_error(client);
    if (!listing) continue;
    if (absl::c_any_of(listing->at("members"), has_stored_id)) return false;
    is_removed |= listing->value("header", Json::object()).value("cluster_id", Json()) ==
                  std::to_string(stored.cluster_id);
  }
  return is_removed;
}

// A start with an empty directory, such as a mount point without its file system, removes the ID
// that the original directory has. etcd cannot run on that data, so member is replaced again.
// Returns true if member must join a running cluster.
Result<bool> replace_removed_member(const ClusterConfig& config, const EtcdMemberConfig& member) {
  const std::optional<EtcdIdentity> stored = read_etcd_identity(member.directory);
  if (!stored || !is_etcd_member_removed(config, member, *stored)) return false;
  const Result<bool> is_joining = check_running_members(config, member);
  // A listing can be outdated, and the cluster may need this member for its quorum.
  if (!is_joining) {
    fmt::print(stderr, "the etcd cluster does not list the member ID {:x} of {}: {}\n",
               stored->member_id, member.directory, is_joining.error().message);
    return false;
  }
  if (!*is_joining || !is_etcd_member_removed(config, member, *stored)) return false;
  const Status status = archive_etcd_data(member.directory, stored->member_id);
  if (!status) return forward_error(status);
  fmt::print(stderr,
             "the etcd cluster has removed the member ID {:x} of {}; joining as a new member\n",
             stored->member_id, member.directory);
  return true;
}

}  // namespace

Status run_etcd_member(const ClusterConfig& config, const std::string& node_name) {
  const auto member = std::ranges::find(config.etcd_members, node_name, &EtcdMemberConfig::name);
  if (member == config.etcd_members.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster file has no etcd member '{}'; see `pairstore config nodes`",
                      node_name);
  }
  const Result<bool> is_joining = has_etcd_log(member->directory)
                                      ? replace_removed_member(config, *member)
                                      : check_running_members(config, *member);
  if (!is_joining) return forward_error(is_joining);
  // etcd listens only on IP addresses.
  const Result<Address> listen_address = resolve_host_name(member->address);
  if (!listen_address) return forward_error(listen_address);
  std::vector<std::string> arguments = make_etcd_arguments(config, *member, *listen_address);
  if (*is_joining) arguments.emplace_back("--initial-cluster-state=existing");
  const Status status = replace_process(
      {.executable = "etcd", .arguments = std::move(arguments), .environment = get_environment()});
  return make_error(status.error().code, "{}; install the package etcd-server",
                    status.error().message);
}

}  // namespace pairstore
