#pragma once

#include "runtime/network.h"

namespace pairstore::fuzz {

// One end of a stream, which sends arbitrary bytes and discards those that it receives.
class RawPeer final : private StreamHandler {
 public:
  explicit RawPeer(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {
    stream_->set_handler(*this);
  }

  void send(ByteSpan bytes) { stream_->send(std::span(&bytes, 1)); }
  [[nodiscard]] bool has_received_data() const { return has_received_data_; }

 private:
  size_t handle_data(ByteSpan data) override {
    has_received_data_ = true;
    return data.size();
  }
  void handle_close(const Error& /*error*/) override {}

  std::unique_ptr<Stream> stream_;
  bool has_received_data_ = false;
};

}  // namespace pairstore::fuzz
