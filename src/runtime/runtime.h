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
  // Returns a handle through which this loop is a further parent of worker. worker is a result of
  // start_worker() on any loop of the process, and must outlive the handle. Destroying the handle
  // waits for the callbacks that worker has been given, and does not stop it.
  virtual std::unique_ptr<WorkerLoop> share_worker(WorkerLoop& worker) = 0;

  // Removes stream from this loop, with its buffered input and output. It must have delivered data
  // and be paused. Must not be called from its handler. Returns null, and leaves stream as it is,
  // if its end is about to be reported.
  virtual std::unique_ptr<PortableStream> release_stream(std::unique_ptr<Stream>& stream) = 0;
  // Continues a stream of any loop of the process on this one. It is paused.
  virtual Result<std::unique_ptr<Stream>> resume_stream(std::unique_ptr<PortableStream> stream) = 0;
  // Includes an accepted stream in this loop's sample_connections() and get_read_ahead_bytes(),
  // whichever loop resumes it.
  virtual void monitor_stream(PortableStream& /*stream*/) {}

  // Lets the loop's thread preempt ordinary threads, if the process is permitted to.
  virtual void request_real_time_priority() {}
  // True until the first lookup of address's host name, which this call may start, has ended.
  virtual bool is_first_lookup_pending(const Address& /*address*/) { return false; }
  // Covers the TCP connections that this loop has opened, and some or all that it has accepted.
  virtual std::vector<ConnectionSample> sample_connections() { return {}; }
  // Covers the TCP connections of all threads. A sum may fall when a connection closes.
  virtual std::vector<TrafficSample> sample_process_traffic() { return {}; }
};

}  // namespace pairstore
