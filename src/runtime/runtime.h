#pragma once

#include <vector>

#include "base/uuid.h"
#include "runtime/clock.h"
#include "runtime/connection_sample.h"
#include "runtime/file_system.h"
#include "runtime/network.h"
#include "runtime/worker_loop.h"

namespace pairstore {

// One event loop, and all that protocol code may use of the machine. Linux and the deterministic
// simulator each implement it. Not thread-safe. It outlives every object that it creates.
class Runtime : public Clock, public Network, public FileSystem {
 public:
  // Cryptographically secure on Linux, seeded in the simulator.
  virtual uint64_t generate_random() = 0;
  Uuid generate_uuid() {
    const uint64_t first_word = generate_random();
    return Uuid::from_random(first_word, generate_random());
  }
  // Changes whenever the machine may have lost its page cache.
  [[nodiscard]] virtual uint64_t get_boot_id() const = 0;
  virtual Result<std::unique_ptr<WorkerLoop>> start_worker() = 0;
  // Lets the loop's thread preempt ordinary threads, if the process is permitted to.
  virtual void request_real_time_priority() {}
  // Applies to the streams that are created afterwards. No method of Stream changes its contract.
  virtual void enable_io_threads(IoThreadOptions /*options*/) {}
  // True until the first lookup of address's host name, which this call may start, has ended.
  virtual bool is_first_lookup_pending(const Address& /*address*/) { return false; }
  // Covers the TCP connections that this loop has opened, and some or all that it has accepted.
  virtual std::vector<ConnectionSample> sample_connections() { return {}; }
  // Covers the TCP connections of all threads. A sum may fall when a connection closes.
  virtual std::vector<TrafficSample> sample_process_traffic() { return {}; }
};

}  // namespace pairstore
