#include "cli/deployment/failure_domains.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "cli/deployment/node_list.h"
#include "config/tls_config.h"
#include "runtime/linux/socket.h"

namespace pairstore {
namespace {

// Returns values of which at least one is the same for any two addresses of a machine.
std::set<std::string> get_machine_identities(const Address& address) {
  if (is_loopback_host(address.host)) return {"localhost"};
  std::set<std::string> identities{absl::AsciiStrToLower(address.host)};
  const auto resolved = resolve_address({address.host, 1}, NameLookup::kBlocking);
  for (const SocketAddress& entry : resolved.value_or(SocketAddresses())) {
    identities.emplace(reinterpret_cast<const char*>(&entry.storage), entry.size);
  }
  return identities;
}

// Nodes that must each have a machine of their own.
class NodeGroup {
 public:
  explicit NodeGroup(std::set<std::string>& problems) : problems_(problems) {}

  void add_address(const std::string& node_name, const Address& address) {
    for (const std::string& identity : get_machine_identities(address)) {
      const std::string& first_name = node_names_.try_emplace(identity, node_name).first->second;
      if (first_name != node_name) {
        problems_.insert(fmt::format("{} and {} share a machine", first_name, node_name));
      }
    }
  }

 private:
  std::set<std::string>& problems_;
  std::map<std::string, std::string> node_names_;  // By machine identity.
};

// Requires that some of the nodes are on different machines.
Status check_reachability(const ClusterConfig& config) {
  for (const ClusterNode& node : list_nodes(config)) {
    // A single manager can have its etcd member on loopback.
    if (node.role == kEtcdRole || !is_loopback_host(node.machine)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "other machines cannot reach {} at {}; give its machine's name or IP address",
                      node.name, node.machine);
  }
  return {};
}

}  // namespace

Status check_failure_domains(const ClusterConfig& config) {
  std::set<std::string> problems;
  for (const PairConfig& pair : config.pairs) {
    // A machine can have one vote and one shelf's columns.
    NodeGroup voters(problems);
    NodeGroup data_holders(problems);
    for (NodeGroup* nodes : {&voters, &data_holders}) {
      for (const ControllerConfig& controller : pair.controllers) {
        nodes->add_address(controller.name, controller.address);
        nodes->add_address(controller.name, controller.link_address);
      }
    }
    for (size_t index = 0; index < pair.shelves.size(); ++index) {
      const ShelfConfig& shelf = pair.shelves[index];
      if (index < kQuorumShelfCount) voters.add_address(shelf.name, shelf.address);
      if (shelf.has_data_disks) data_holders.add_address(shelf.name, shelf.address);
    }
  }
  NodeGroup members(problems);
  for (const EtcdMemberConfig& member : config.etcd_members)
    members.add_address(member.name, member.address);
  if (problems.empty()) return check_reachability(config);
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}; one failure would stop both, so give each its own machine, or pass "
                    "--allow-shared-machines for a test cluster",
                    fmt::join(problems, "; "));
}

}  // namespace pairstore
