#pragma once

#include <vector>

#include "base/bytes.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// The data buffers of one thread's requests. They are few, so that they stay in its CPU's cache.
class RequestBuffers {
 public:
  // Returns the most recently released buffer, with at least size_bytes.
  Bytes acquire_buffer(size_t size_bytes) {
    if (unused_buffers_.empty()) return Bytes(size_bytes);
    Bytes buffer = std::move(unused_buffers_.back());
    unused_buffers_.pop_back();
    if (buffer.size() < size_bytes) buffer.resize(size_bytes);
    return buffer;
  }
  void release_buffer(Bytes buffer) { unused_buffers_.push_back(std::move(buffer)); }

  // The destination of all reads of up to kMaxTransferSize. See PoolClient::read().
  Bytes& get_read_buffer() { return read_buffer_; }

 private:
  std::vector<Bytes> unused_buffers_;
  Bytes read_buffer_ = Bytes(kMaxTransferSize);
};

}  // namespace pairstore
