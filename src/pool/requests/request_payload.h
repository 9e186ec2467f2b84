#pragma once

#include "base/bytes.h"
#include "base/crc32c.h"

namespace pairstore {

// The payload of a host request. It is copied only if it is borrowed and the request must wait.
class RequestPayload {
 public:
  RequestPayload() = default;
  // Borrows bytes, which must stay valid until retain() or the destruction of the payload.
  RequestPayload(ByteSpan bytes) : bytes_(bytes) {}  // NOLINT(*-explicit-*)
  // NOLINTNEXTLINE(*-explicit-*)
  RequestPayload(Bytes&& bytes) : owned_bytes_(std::move(bytes)), bytes_(owned_bytes_) {}
  RequestPayload(RequestPayload&&) = default;
  RequestPayload& operator=(RequestPayload&&) = default;
  ~RequestPayload() = default;

  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return bytes_.size(); }

  // Makes the payload independent of the caller's buffer, and protects it with a checksum.
  void retain() {
    if (checksum_) return;
    checksum_ = compute_crc32c(bytes_);
    if (!owned_bytes_.empty()) return;
    owned_bytes_ = copy_bytes(bytes_);
    bytes_ = owned_bytes_;
  }
  // False if the memory has changed since retain().
  [[nodiscard]] bool is_intact() const {
    return !checksum_ || *checksum_ == compute_crc32c(bytes_);
  }

 private:
  Bytes owned_bytes_;
  ByteSpan bytes_;
  std::optional<uint32_t> checksum_;
};

}  // namespace pairstore
