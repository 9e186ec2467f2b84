#pragma once

#include <absl/container/flat_hash_map.h>

#include "pool/requests/request_payload.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// What a thread needs to prepare a pool's writes. It never changes once it is published.
struct WriteParameters {
  Epoch epoch = 0;
  std::optional<PoolKey> key;
  SectorChecksum algorithm = SectorChecksum::kCrc32c;
  // Of the recently written volumes whose lineage is not their own ID, such as clones.
  absl::flat_hash_map<VolumeId, VolumeId> lineage_ids;

  [[nodiscard]] PreparedWrite::Format get_format(VolumeId volume_id) const {
    const auto entry = lineage_ids.find(volume_id);
    return {epoch, entry == lineage_ids.end() ? volume_id : entry->second, algorithm};
  }
};

// Turns the requests that one thread receives for one pool into payloads for the pool's loop.
// Outdated parameters cost time, but never give wrong data.
class WritePreparer {
 public:
  // parameters come from PoolServer::get_write_parameters(), or are null while it does not serve.
  void set_parameters(std::shared_ptr<const WriteParameters> parameters) {
    parameters_ = std::move(parameters);
    cipher_ = BlockCipher(parameters_ ? parameters_->key : std::nullopt);
  }

  // For any valid request. The result owns its bytes.
  RequestPayload prepare_payload(const HostRequest& request, ByteSpan payload) {
    if (request.opcode != HostOpcode::kWrite || !parameters_ || payload.empty() ||
        request.offset % kSectorSize != 0 || payload.size() % kSectorSize != 0 ||
        request.offset > kMaxVolumeSize) {
      return copy_bytes(payload);
    }
    return PreparedWrite(cipher_, parameters_->get_format(request.volume_id), request.offset,
                         payload);
  }

 private:
  std::shared_ptr<const WriteParameters> parameters_;
  BlockCipher cipher_{std::nullopt};
};

}  // namespace pairstore
