#pragma once

#include "simulation/simulator/catalog_model.h"
#include "simulation/simulator/host.h"

namespace pairstore::simulation {

// Sends volume commands, reads and writes for volumes that no other host uses. It sends one request
// at a time, so a CatalogModel predicts every answer.
class CatalogHost final : public Host {
 public:
  explicit CatalogHost(RunContext& context) : Host(context, "catalog-host", 1) {}

  // Compares the catalog and the contents of every volume with the model.
  Task<> verify_volumes(PoolClient& client);

 private:
  Task<> send_request() override;
  Task<> send_command();
  // Detaches this host from a volume if the pool refuses to delete or restore it under a writer.
  Task<Status> execute_when_detached(proto::Command command);
  Task<> send_write(SectorRange range, SectorValues& expected_values);
  Task<> verify_catalog(PoolClient& client);
  Task<> verify_range(PoolClient& client, SectorRange range, const SectorValues& expected_values);

  CatalogModel model_;
  std::map<std::string, VolumeId> volume_ids_;
  uint64_t last_value_ = uint64_t{1} << 32U;  // Above every value in the shared volumes.
  // A request that failed with kDataLoss may or may not have been applied.
  bool has_unknown_command_outcome_ = false;
};

}  // namespace pairstore::simulation
