#pragma once

#include <absl/functional/function_ref.h>

#include "host/client/pool_client.h"
#include "simulation/runtime/world.h"

namespace pairstore::fuzz {

// A simulated host, and a pair with one pool whose nodes start on request. Each input gets a new
// one, so a failing input reproduces by itself.
class FuzzCluster {
 public:
  static constexpr const char* kVolumeName = "a";
  static constexpr VolumeId kVolumeId = 1;

  static PoolLocator get_pool();
  static Address get_gateway_address() { return {"127.0.0.1", 10809}; }

  Runtime& get_runtime() { return host_; }

  void start_shelf(size_t shelf_index);
  // Returns once controller 0 owns the pool, the mirror is in sync and the volume exists.
  void start_pair();
  void kill_owner() { owner_.kill(); }
  // Cuts the owner off from every machine but the host, or restores its links.
  void set_owner_isolated(bool is_isolated);

  // Calls send for each message, and lets the receiver finish all the work that they cause.
  void deliver_messages(std::span<const ByteSpan> messages, absl::FunctionRef<void(ByteSpan)> send);

  // run_until() and run_task() abort on a timeout.
  void run_until(const std::function<bool()>& predicate) {
    PAIRSTORE_CHECK(world_.run_until(predicate));
  }
  template <typename T>
  T run_task(Task<T> task) {
    return world_.run_task(std::move(task));
  }

 private:
  simulation::World world_;
  simulation::Process& host_ = world_.add_process("host");
  simulation::Process& owner_ = world_.add_process("owner");
};

}  // namespace pairstore::fuzz
