#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "host/nbd/nbd_export.h"

namespace pairstore::nbd {

// compute_digest returns the write's compute_write_digest(). An error fails that write.
using WriteCheck = std::function<Status(absl::FunctionRef<uint64_t()> compute_digest)>;

struct NegotiatedExport {
  size_t export_index = 0;
  bool is_default_export = false;  // The client has selected it by the empty name.
  uint64_t size_bytes = 0;
  const std::atomic<uint64_t>* current_size_bytes = nullptr;  // See NbdExport.
  bool is_read_only = false;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  // The volume as of the handshake. See proto::VolumeInfo.
  proto::VolumeIdentity identity;
  uint64_t writer_change_count = 0;
  proto::VolumeAccess access;
  proto::LastWrites last_writes;
  // Errors for every write, and for every request, of a client that has outdated cached data.
  Status write_permission;
  Status read_permission;
  uint64_t connection_id = 0;  // Set by ConnectionServer::admit_client() for its own use.
  int socket_descriptor = -1;  // Of the stream, if it is a Unix socket of the kernel.
  // The peer relays for the client, so a reply that it has read may still be lost.
  bool is_proxied = false;
  // If not null, the transmission clears it at its end if the client has read the reply to every
  // write that was submitted to the pool.
  std::shared_ptr<std::atomic<bool>> may_repeat_write;
  // Optional. The transmission calls it on its own thread, before every write.
  WriteCheck admit_write;
  // Optional. The transmission calls it on its own thread. Before it submits a write, it passes
  // the write's digest, or after a few writes kAnyWriteDigest and nothing further. An error fails
  // that write. It passes nullopt, and starts anew, once the client has read all write replies.
  std::function<Status(std::optional<uint64_t> digest)> record_write_activity;
  // The writes that the client must not resend, because another process may have overwritten them.
  std::vector<uint64_t> refused_write_digests;
};

// Called before the reply that completes a handshake. An error refuses the export.
using ExportCheck = std::function<Status(NegotiatedExport&)>;

// Runs the fixed newstyle handshake. On success stream is paused and needs a new handler. After an
// error, which is kCancelled if the client ended the handshake, the caller destroys stream.
Task<Result<NegotiatedExport>> negotiate_export(Clock& clock, Stream& stream,
                                                std::span<const NbdExport> exports,
                                                ExportCheck check_export);

}  // namespace pairstore::nbd
