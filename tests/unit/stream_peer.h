#pragma once

#include "runtime/network.h"

namespace pairstore {

// One end of a stream, which records its events.
struct StreamPeer final : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }
  void send_text(std::string_view text) const { stream->send(std::array{view_as_bytes(text)}); }

  size_t handle_data(ByteSpan data) override {
    const size_t consumed_size = on_data ? on_data(data.size()) : data.size();
    received += view_as_text(data.first(consumed_size));
    return consumed_size;
  }
  void handle_drain() override { ++drain_count; }
  void handle_close(const Error& error) override {
    close_error = error;
    ++close_count;
  }

  std::unique_ptr<Stream> stream;
  std::function<size_t(size_t)> on_data;  // Maps the available size to the size to consume.
  std::string received;
  int drain_count = 0;
  int close_count = 0;
  std::optional<Error> close_error;
};

}  // namespace pairstore
