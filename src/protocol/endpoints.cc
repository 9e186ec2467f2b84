#include "protocol/endpoints.h"

#include "config/tls_config.h"

namespace pairstore {
namespace {

Endpoint make_endpoint(const PoolLocator& pool, const std::string& node_name,
                       const Address& node_address) {
  return {.address = add_tls_options(*pool.cluster, node_name,
                                     get_pool_address(node_address, pool.pool_index)),
          .node_name = node_name,
          .pool_name = pool.get_pool().name,
          .secret = pool.cluster->secret,
          .principal = pool.cluster->principal};
}

}  // namespace

Endpoint get_controller_endpoint(const PoolLocator& pool, size_t controller_index) {
  const ControllerConfig& controller = pool.get_pair().controllers[controller_index];
  return make_endpoint(pool, controller.name, controller.address);
}

Endpoint get_link_endpoint(const PoolLocator& pool, size_t controller_index) {
  const ControllerConfig& controller = pool.get_pair().controllers[controller_index];
  return make_endpoint(pool, controller.name, controller.link_address);
}

Endpoint get_shelf_endpoint(const PoolLocator& pool, size_t shelf_index) {
  const ShelfConfig& shelf = pool.get_pair().shelves[shelf_index];
  return make_endpoint(pool, shelf.name, shelf.address);
}

}  // namespace pairstore
