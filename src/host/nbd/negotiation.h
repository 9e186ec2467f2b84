#pragma once

#include <span>

#include "host/nbd/nbd_export.h"
#include "host/nbd/sibling_watch.h"

namespace pairstore::nbd {

struct NegotiatedExport {
  size_t export_index = 0;
  bool is_default_export = false;  // The client has selected it by the empty name.
  uint64_t size_bytes = 0;
  const std::atomic<uint64_t>* current_size_bytes = nullptr;  // See NbdExport.
  bool is_read_only = false;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  std::shared_ptr<SiblingWatch> siblings;  // If it is null, TransmissionServer creates one.
  bool has_dirty_bitmap_context = false;
};

// Runs the fixed newstyle handshake. On success stream is paused and needs a new handler. After an
// error, which is kCancelled if the client ended the handshake, the caller destroys stream.
Task<Result<NegotiatedExport>> negotiate_export(Clock& clock, Stream& stream,
                                                std::span<const NbdExport> exports);

}  // namespace pairstore::nbd
