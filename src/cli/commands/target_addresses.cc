#include "cli/commands/target_addresses.h"

#include "config/units.h"
#include "manager/admin/running_configuration.h"
#include "runtime/linux/socket.h"

namespace pairstore {
namespace {

// Returns the address on which the controller listens. The cluster file stands in for a controller
// that does not report it.
std::optional<Address> find_target_address(const PoolView& view, const TargetProtocol& protocol,
                                           size_t controller_index) {
  const ControllerConfig& controller = view.pool.get_pair().controllers[controller_index];
  if (const auto value = find_running_value(view, controller_index, protocol.address_key)) {
    const Result<Address> address = parse_address(*value);
    return address ? std::optional(controller.get_announced_address(*address)) : std::nullopt;
  }
  const Address address = controller.get_announced_address(controller.*protocol.address);
  return address.port != 0 ? std::optional(address) : std::nullopt;
}

}  // namespace

std::vector<std::string> list_target_addresses(const PoolView& view, const TargetProtocol& protocol,
                                               size_t first_index) {
  std::vector<std::string> addresses;
  for (const size_t index : {first_index, 1 - first_index}) {
    const std::optional<Address> node_address = find_target_address(view, protocol, index);
    if (!node_address) continue;
    const Address address = get_pool_address(*node_address, view.pool.pool_index);
    // nvme-cli takes only IP addresses.
    addresses.push_back(resolve_host_name(address).value_or(address).to_string());
  }
  return addresses;
}

Status make_no_target_error(std::span<const PoolView> views, const TargetProtocol& protocol) {
  for (const PoolView& view : views) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (find_running_value(view, index, protocol.address_key)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the cluster file has no {1} for {0}, which does not answer; if {0} was "
                        "started with one, it listens there until it is restarted",
                        view.get_controller_name(index), protocol.address_key);
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "no controller is an {} target; set {} in the cluster file, and "
                    "run 'pairstore rolling-restart'",
                    protocol.name, protocol.address_key);
}

}  // namespace pairstore
