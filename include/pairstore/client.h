// libpairstore: reads and writes pairstore volumes over the native protocol.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "pairstore/attach_mode.h"
#include "pairstore/error.h"

namespace pairstore {

// Runs on the library's thread. It must not block or throw, and must not destroy a Volume or the
// Cluster. It may start asynchronous requests; a blocking call fails with kFailedPrecondition.
using CompletionCallback = std::move_only_function<void(Status)>;

// An open volume. Thread-safe.
//
// Offsets and lengths are multiples of 512, and lengths are positive. A write is durable once it
// has completed, so there is no flush. Concurrent requests are applied in any order. A takeover
// delays requests and does not fail them.
class Volume {
 public:
  virtual ~Volume() = default;

  // In bytes, as of open_volume().
  [[nodiscard]] virtual uint64_t get_size() const = 0;

  // The buffer must stay valid, and data unchanged, until on_complete runs, which it does exactly
  // once. The caller bounds the number of unfinished requests.
  virtual void read_async(uint64_t offset, std::span<std::byte> destination,
                          CompletionCallback on_complete) = 0;
  virtual void write_async(uint64_t offset, std::span<const std::byte> data,
                           CompletionCallback on_complete) = 0;
  // Deallocates the range, which then reads as zeros.
  virtual void zero_async(uint64_t offset, uint64_t length, CompletionCallback on_complete) = 0;

  // The blocking forms.
  [[nodiscard]] virtual Status read(uint64_t offset, std::span<std::byte> destination) = 0;
  [[nodiscard]] virtual Status write(uint64_t offset, std::span<const std::byte> data) = 0;
  [[nodiscard]] virtual Status zero(uint64_t offset, uint64_t length) = 0;
};

struct ClientOptions {
  // Optional: a name that is unique in the cluster and stable across restarts of this program. The
  // first request to a pool then fences earlier processes with that name, even if they still run.
  // Without a name, a dead process's unanswered writes are never applied after another process has
  // opened the volume for writing.
  std::string instance_name;
  // Without a timeout a request waits for as long as its pool is offline. A write that fails with
  // kTimeout has an unknown outcome, but is never applied after a write started after the failure.
  std::optional<std::chrono::nanoseconds> request_timeout;
  // How long open_volume() waits for a pool that does not answer.
  std::optional<std::chrono::nanoseconds> open_timeout = std::chrono::seconds(15);
};

// The connections to a cluster, served by one background thread. Thread-safe. When the Cluster and
// all its volumes are destroyed, unfinished requests get 2 s and then fail with kCancelled.
// In a forked child, calls on an inherited Cluster or Volume fail at once with kFailedPrecondition.
class Cluster {
 public:
  virtual ~Cluster() = default;

  // The writer claim is released when the Cluster and all its volumes have been destroyed.
  [[nodiscard]] virtual Result<std::unique_ptr<Volume>> open_volume(
      const std::string& name, AttachMode mode = AttachMode::kDefault) = 0;
};

// Reads the host file or the cluster file at config_path. Does not connect yet.
[[nodiscard]] Result<std::unique_ptr<Cluster>> open_cluster(const std::string& config_path,
                                                            const ClientOptions& options = {});

}  // namespace pairstore
