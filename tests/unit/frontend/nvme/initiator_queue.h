#pragma once

#include <map>

#include "frontend/nvme/pdu.h"
#include "unit/frontend/nvme/command_builders.h"

namespace pairstore::nvme {

template <FixedLayout T>
T read_field(ByteSpan bytes, size_t offset = 0) {
  PAIRSTORE_CHECK(offset + sizeof(T) <= bytes.size());
  bytes = bytes.subspan(offset);
  return consume_struct<T>(bytes).value_or(T());
}

// The host's end of one queue. It sends only what the test submits, and the data that is requested.
class InitiatorQueue final : private StreamHandler {
 public:
  explicit InitiatorQueue(std::unique_ptr<Stream> stream,
                          uint8_t digests = kHeaderDigestFlag | kDataDigestFlag)
      : stream_(std::move(stream)), digests_(digests) {
    stream_->set_handler(*this);
    const InitializeHeader header{.digests = digests};
    send_pdu(*stream_, {.type = PduType::kInitializeRequest, .header = view_struct_bytes(header)},
             /*digests=*/0);
  }

  // Returns the command's ID.
  uint16_t submit_command(Capsule capsule) {
    const uint16_t id = capsule.command.id = ++last_command_id_;
    if (capsule.command.sgl_type == kTransportSgl) unsent_data_[id].swap(capsule.data);
    send_pdu(*stream_,
             {.type = PduType::kCommand,
              .header = view_struct_bytes(capsule.command),
              .data = capsule.data},
             digests_);
    return id;
  }
  // Requested data is held back from now until release_data().
  void hold_data() { is_holding_data_ = true; }
  void release_data() {
    is_holding_data_ = false;
    for (const TransferHeader& header : std::exchange(held_requests_, {})) {
      send_requested_data(header);
    }
  }
  void send_bytes(ByteSpan bytes) { stream_->send(std::span(&bytes, 1)); }

  void set_reading_paused(bool is_paused) { stream_->set_reading_paused(is_paused); }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] std::optional<FatalError> get_fatal_error() const { return fatal_error_; }
  [[nodiscard]] bool has_response(uint16_t id) const { return responses_.contains(id); }
  Response take_response(uint16_t id) { return std::move(responses_.extract(id).mapped()); }

 private:
  size_t handle_data(ByteSpan data) override {
    ByteSpan rest = data;
    while (const auto pdu =
               consume_pdu(rest, is_initialized_ ? digests_ : 0, kMaxTransferSize).value()) {
      is_initialized_ = true;
      PAIRSTORE_CHECK(!pdu->is_data_corrupt);
      handle_pdu(*pdu);
    }
    return data.size() - rest.size();
  }
  void handle_close(const Error& /*error*/) override { is_closed_ = true; }

  void handle_pdu(const Pdu& pdu) {
    if (pdu.type == PduType::kControllerData) {
      received_data_ = copy_bytes(pdu.data);
    } else if (pdu.type == PduType::kResponse) {
      const auto entry = read_field<CompletionEntry>(pdu.header);
      responses_[entry.command_id] = {.status = static_cast<StatusCode>(entry.status >> 1U),
                                      .result = entry.result,
                                      .data = std::exchange(received_data_, {})};
    } else if (pdu.type == PduType::kReadyToTransfer) {
      send_requested_data(read_field<TransferHeader>(pdu.header));
    } else if (pdu.type == PduType::kControllerTermination) {
      fatal_error_ = read_field<FatalError>(pdu.header);
    }
  }

  // Unlike Linux, it uses two PDUs.
  void send_requested_data(TransferHeader header) {
    if (is_holding_data_) {
      held_requests_.push_back(header);
      return;
    }
    const auto data = unsent_data_.extract(header.command_id);
    if (!data) return;
    header.length /= 2;
    for (const uint32_t offset : {0U, header.length}) {
      header.offset = offset;
      send_pdu(*stream_,
               {.type = PduType::kHostData,
                .header = view_struct_bytes(header),
                .data = ByteSpan(data.mapped()).subspan(offset, header.length)},
               digests_);
    }
  }

  std::unique_ptr<Stream> stream_;
  uint8_t digests_;
  bool is_initialized_ = false;
  bool is_closed_ = false;
  bool is_holding_data_ = false;
  std::vector<TransferHeader> held_requests_;
  uint16_t last_command_id_ = 0;
  std::optional<FatalError> fatal_error_;
  Bytes received_data_;
  // By command ID.
  std::map<uint16_t, Bytes> unsent_data_;
  std::map<uint16_t, Response> responses_;
};

}  // namespace pairstore::nvme
