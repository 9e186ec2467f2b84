#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "host/client/pool_client.h"
#include "host/nbd/sibling_watch.h"

namespace pairstore {

struct NbdExport {
  std::string name;  // Of both the export and the volume.
  VolumeId volume_id = 0;
  PoolClient* client = nullptr;
  bool is_read_only = false;
  // Optional, for a client that learns of a resize outside NBD. An open connection may address this
  // many bytes, if that is more than its handshake reported. Any thread may raise the value.
  const std::atomic<uint64_t>* current_size_bytes = nullptr;
  // Optional, for the attach with which the server starts.
  std::optional<proto::GatewayStart> gateway_start = std::nullopt;
  // Optional. Writes fail if the volume has another one once the server has attached it.
  std::optional<uint32_t> claim_generation = std::nullopt;
  // Optional, for a snapshot. See nbd::DirtyBitmap.
  std::optional<proto::SnapshotComparison> comparison = std::nullopt;
  // Common to the event loops that serve the export. If it is null, TransmissionServer creates one.
  std::shared_ptr<nbd::ConnectionOrder> connection_order = nullptr;
};

// Fails with kNotFound if the volume no longer exists for this host.
Task<Result<proto::VolumeInfo>> query_export(const NbdExport& volume);

// A request is admitted while the memory in use is below the limit, so each limit can be exceeded
// by one request. Memory in use is that of unanswered requests and of replies not yet sent.
struct NbdLimits {
  size_t max_connection_count = 2048;
  // An export may use its equal share of this regardless of the others, so a client that does not
  // read its replies, or a volume that waits for its limit, cannot stall other volumes.
  uint64_t total_memory_bytes = 256 * kMiB;
  uint64_t connection_memory_bytes = 16 * kMiB;
  // A connection may use this much regardless of total_memory_bytes, so that clients that do not
  // read their replies cannot block the small requests of others.
  uint64_t guaranteed_memory_bytes = 256 * kKiB;
};

}  // namespace pairstore
