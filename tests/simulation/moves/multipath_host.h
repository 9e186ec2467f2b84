// An NVMe or iSCSI host with one volume, whose paths lead to any pools. It selects, fails and
// restores them as Linux does.
#pragma once

#include "simulation/cluster/simulated_cluster.h"
#include "unit/frontend/iscsi/initiator.h"
#include "unit/frontend/nvme/initiator_queue.h"

namespace pairstore::simulation {

enum class HostProtocol : uint8_t { kIscsi, kNvme };

// A read of one block if value is absent. All bytes of a block have one value.
struct BlockCommand {
  uint64_t block = 0;
  std::optional<uint8_t> value;
};

struct BlockResult {
  enum class Outcome : uint8_t { kSuccess, kRetry, kPathError, kConflict, kError };

  Outcome outcome = Outcome::kPathError;
  uint8_t value = 0;
};

// The connections to one controller.
class MultipathPath {
 public:
  virtual ~MultipathPath() = default;

  // Connects, scans and checks the path without end.
  virtual Task<> maintain_path() = 0;
  virtual Task<BlockResult> execute_command(BlockCommand command) = 0;
  // Sends a COMPARE AND WRITE of the first sector. Returns false for a miscompare, or if
  // may_lose_volume is set and the volume has left the pool.
  virtual Task<bool> compare_and_write(uint8_t expected_value, uint8_t new_value) = 0;
  // The host abandons the path's connections after a write, which the network delays.
  virtual void delay_write(BlockCommand command) = 0;
  virtual void deliver_delayed_write() = 0;

  bool has_volume = false;
  bool is_usable = false;
  bool may_lose_volume = false;
  std::string volume_identity;  // As of the last scan that has found the volume.
  uint32_t group_id = 0;        // Its SCSI target port group, or its NVMe controller ID.
};

class IscsiMultipathPath final : public MultipathPath {
 public:
  IscsiMultipathPath(Process& process, const PoolLocator& pool, size_t controller_index,
                     const proto::HostRecord& host);

  Task<> maintain_path() override;
  Task<BlockResult> execute_command(BlockCommand command) override;
  Task<bool> compare_and_write(uint8_t expected_value, uint8_t new_value) override;
  void delay_write(BlockCommand command) override;
  void deliver_delayed_write() override { session_->deliver_delayed_output(); }
  // Sends request to the volume's LUN, and repeats it after unit attentions. Returns nullopt, and
  // abandons the session, after a timeout.
  Task<std::optional<iscsi::CommandResult>> execute_request(iscsi::CommandRequest request);

 private:
  Task<> scan_volume();

  Process& process_;
  Address portal_;
  iscsi::LoginOptions login_options_;
  std::shared_ptr<iscsi::Initiator> session_;
  uint16_t lun_ = 0;
  bool is_abandoned_ = false;
};

class MultipathHost {
 public:
  // The NVMe subsystem is that of first_pool.
  MultipathHost(World& world, HostProtocol protocol, proto::HostRecord record,
                const PoolLocator& first_pool, uint8_t host_identifier = 0,
                bool has_own_address = false);

  Process& get_process() { return process_; }
  // Adds one path for each controller.
  void connect_pool(const PoolLocator& pool);
  // Retries until a path gives an outcome other than kRetry and kPathError.
  Task<BlockResult> execute_command(BlockCommand command);

  std::vector<std::unique_ptr<MultipathPath>> paths;
  Duration longest_latency{};

 private:
  Process& process_;
  HostProtocol protocol_;
  proto::HostRecord record_;
  std::string subsystem_nqn_;
  uint8_t host_identifier_;
  size_t current_index_ = 0;
  std::vector<Task<>> path_tasks_;
};

}  // namespace pairstore::simulation
