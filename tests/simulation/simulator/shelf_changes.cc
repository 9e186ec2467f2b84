// An operator retires the data disks of shelves and adds them again, beside any other fault.
#include "simulation/simulator/fault.h"

namespace pairstore::simulation {
namespace {

Task<> send_shelf_change(Fault fault, proto::AdminRequest request) {
  SimulatedCluster& cluster = fault.context.cluster;
  const auto pending_request =
      cluster.send_admin_request(cluster.find_owner().value_or(0), std::move(request));
  co_await fault.wait_until_end();
}

uint32_t draw_changed_shelf_index(const Fault& fault) {
  return static_cast<uint32_t>(fault.context.random.draw_between(0, fault.get_shelf_count() - 1));
}

Task<> retire_data_shelf(Fault fault) {
  proto::AdminRequest request;
  request.mutable_retire_shelf()->set_shelf_index(draw_changed_shelf_index(fault));
  return send_shelf_change(fault, std::move(request));
}

Task<> retire_and_add_data_shelf(Fault fault) {
  const uint32_t shelf_index = draw_changed_shelf_index(fault);
  proto::AdminRequest request;
  request.mutable_retire_shelf()->set_shelf_index(shelf_index);
  co_await send_shelf_change(fault, request);
  request.mutable_add_shelf()->set_shelf_index(shelf_index);
  co_await send_shelf_change(fault, request);
}

}  // namespace

std::vector<FaultType> list_shelf_changes() {
  return {{"retire_data_shelf", retire_data_shelf},
          {"retire_and_add_data_shelf", retire_and_add_data_shelf}};
}

}  // namespace pairstore::simulation
