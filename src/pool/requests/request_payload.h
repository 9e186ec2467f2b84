#pragma once

#include "base/bytes.h"
#include "base/crc32c.h"
#include "pool/requests/prepared_write.h"

namespace pairstore {

// The payload of a host request. It is copied only if it is borrowed and the request must wait.
class RequestPayload {
 public:
  RequestPayload() = default;
  // Borrows bytes, which must stay valid until retain() or the destruction of the payload.
  RequestPayload(ByteSpan bytes) : bytes_(bytes) {}  // NOLINT(*-explicit-*)
  // NOLINTNEXTLINE(*-explicit-*)
  RequestPayload(Bytes&& bytes) : owned_bytes_(std::move(bytes)), bytes_(owned_bytes_) {}
  // NOLINTNEXTLINE(*-explicit-*)
  RequestPayload(PreparedWrite&& write)
      : prepared_write_(std::move(write)), bytes_(prepared_write_->get_ciphertext()) {}
  RequestPayload(RequestPayload&&) = default;
  RequestPayload& operator=(RequestPayload&&) = default;
  ~RequestPayload() = default;

  // Returns ciphertext if there is a prepared write.
  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] const std::optional<PreparedWrite>& get_prepared_write() const {
    return prepared_write_;
  }

  // Makes the payload independent of the caller's buffer, and protects it with a checksum.
  void retain() {
    if (std::exchange(is_retained_, true) || prepared_write_ || bytes_.empty()) return;
    checksum_ = compute_crc32c(bytes_);
    if (!owned_bytes_.empty()) return;
    owned_bytes_ = copy_bytes(bytes_);
    bytes_ = owned_bytes_;
  }
  // False if the memory has changed since retain().
  [[nodiscard]] bool is_intact() const {
    if (!is_retained_ || bytes_.empty()) return true;
    return prepared_write_ ? prepared_write_->is_intact() : checksum_ == compute_crc32c(bytes_);
  }

 private:
  Bytes owned_bytes_;
  std::optional<PreparedWrite> prepared_write_;
  ByteSpan bytes_;
  uint32_t checksum_ = 0;
  bool is_retained_ = false;
};

}  // namespace pairstore
