// Runs a BlockLoad on an NVMe/TCP I/O queue without digests, which the parent process has
// connected. For bench/hot_volume_scenarios.py.
#include <CLI/CLI.hpp>

#include "../block_load.h"
#include "frontend/nvme/pdu.h"

namespace pairstore::nvme {
namespace {

class QueueInitiator final : public LoadInitiator {
 public:
  QueueInitiator(int socket, uint32_t namespace_id, uint32_t request_size,
                 CompletionCallback on_complete)
      : socket_(socket),
        namespace_id_(namespace_id),
        request_size_(request_size),
        on_complete_(std::move(on_complete)) {}

  void submit_command(uint32_t tag, uint32_t sector, std::span<unsigned char> data) override {
    constexpr uint8_t kHeaderSize = sizeof(CommonHeader) + sizeof(Command);
    constexpr uint8_t kSglFlag = 0x40;
    const CommonHeader header{.type = PduType::kCommand,
                              .header_length = kHeaderSize,
                              .data_offset = data.empty() ? uint8_t{0} : kHeaderSize,
                              .total_length = static_cast<uint32_t>(kHeaderSize + data.size())};
    const Command command{.opcode = data.empty() ? Opcode::kRead : Opcode::kWrite,
                          .flags = kSglFlag,
                          .id = static_cast<uint16_t>(tag),
                          .namespace_id = namespace_id_,
                          .data_length = request_size_,
                          .sgl_type = data.empty() ? kTransportSgl : kInCapsuleSgl,
                          .dword10 = sector,
                          .dword12 = static_cast<uint32_t>(request_size_ / kSectorSize) - 1};
    socket_.queue_bytes(view_struct_bytes(header));
    socket_.queue_bytes(view_struct_bytes(command));
    socket_.queue_bytes(std::as_bytes(data));
    read_data_[tag].clear();
  }

  void exchange_pdus() override {
    socket_.exchange_bytes([this](ByteSpan& input) {
      while (const auto pdu = consume_pdu(input, 0, request_size_).value()) handle_pdu(*pdu);
    });
  }

 private:
  void handle_pdu(Pdu pdu) {
    if (pdu.type == PduType::kControllerData) {
      const auto header = consume_struct<TransferHeader>(pdu.header);
      PAIRSTORE_CHECK(header);
      append_bytes(read_data_.at(header->command_id), pdu.data);
      return;
    }
    const auto entry = consume_struct<CompletionEntry>(pdu.header);
    PAIRSTORE_CHECK(pdu.type == PduType::kResponse && entry && entry->status == 0);
    on_complete_(entry->command_id, read_data_.at(entry->command_id));
  }

  BatchingSocket socket_;
  uint32_t namespace_id_;
  uint32_t request_size_;
  CompletionCallback on_complete_;
  std::array<Bytes, kMaxQueueSize> read_data_;  // By command ID.
};

}  // namespace
}  // namespace pairstore::nvme

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  int socket = 0;
  uint32_t namespace_id = 0;
  uint64_t region_index = 0;
  uint64_t region_block_count = 0;
  uint32_t depth = 0;
  int64_t seconds = 0;
  uint32_t request_size = pairstore::kBlockSize;
  bool is_mixed = false;
  CLI::App app("Sends skewed requests on a connected NVMe/TCP I/O queue");
  app.add_option("--request-size", request_size)->check(CLI::IsMember({4096, 8192}));
  app.add_flag("--mixed", is_mixed, "One phase with three reads per write follows the fill");
  app.option_defaults()->required();
  app.add_option("--socket", socket, "An inherited file descriptor");
  app.add_option("--namespace-id", namespace_id);
  app.add_option("--region-index", region_index);
  app.add_option("--region-blocks", region_block_count)
      ->check(CLI::Range(uint32_t{pairstore::nvme::kMaxQueueSize}, UINT32_MAX));
  app.add_option("--depth", depth)->check(CLI::Range(1, pairstore::nvme::kMaxQueueSize - 1));
  app.add_option("--seconds", seconds, "Of each phase");
  CLI11_PARSE(app, argc, argv);
  pairstore::BlockLoad load(region_index, region_block_count, depth, request_size);
  pairstore::nvme::QueueInitiator initiator(socket, namespace_id, request_size,
                                            load.make_callback());
  return load.run_phases(initiator, std::chrono::seconds(seconds), is_mixed) ? 0 : 1;
}
