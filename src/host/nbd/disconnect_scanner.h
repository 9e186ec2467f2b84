#pragma once

#include <algorithm>
#include <array>

#include "host/nbd/nbd_protocol.h"

namespace pairstore::nbd {

// Finds NBD_CMD_DISC in a connection's input, ahead of the requests that wait for admission.
class DisconnectScanner {
 public:
  [[nodiscard]] bool has_disconnect_request() const { return has_disconnect_request_; }

  // input follows that of the previous call.
  void scan_input(ByteSpan input) {
    while (!input.empty() && !has_disconnect_request_) {
      const size_t skipped_size = std::min<uint64_t>(payload_size_, input.size());
      payload_size_ -= skipped_size;
      input = input.subspan(skipped_size);
      const size_t size = std::min(header_bytes_.size() - header_size_, input.size());
      std::ranges::copy(input.first(size), header_bytes_.begin() + header_size_);
      input = input.subspan(size);
      header_size_ += size;
      if (header_size_ < header_bytes_.size()) return;
      ByteSpan bytes = header_bytes_;
      const RequestHeader header = *consume_struct<RequestHeader>(bytes);
      header_size_ = 0;
      has_disconnect_request_ = header.command.get() == Command::kDisconnect;
      if (header.command.get() == Command::kWrite) payload_size_ = header.length.get();
    }
  }

 private:
  std::array<std::byte, sizeof(RequestHeader)> header_bytes_{};
  size_t header_size_ = 0;     // The part of header_bytes_ that has arrived.
  uint64_t payload_size_ = 0;  // The bytes before the next header.
  bool has_disconnect_request_ = false;
};

}  // namespace pairstore::nbd
