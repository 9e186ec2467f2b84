// An NBD client with structured replies, which reconnects and resends as QEMU does.
#include "record_check/load/multipath_backend.h"

namespace pairstore::record_check {
namespace {

class NbdProtocol : public PathProtocol {
 public:
  NbdProtocol(const LoadOptions& options, const RecordWriter& record)
      : options_(options), record_(record) {}

  [[nodiscard]] BackendLimits get_limits() const override { return {.has_block_status = true}; }

  void run_connection(const PathContext& context) override {
    const auto connection = std::make_shared<Connection>(context.path.address);
    if (!connection->is_open() || !negotiate_export(*connection)) return;
    const std::jthread receiver([&] {
      while (receive_reply(*connection)) continue;
      connection->close_socket();
    });
    context.serve_requests(connection, [] { return true; });
    if (context.stop_token.stop_requested()) connection->send_bytes(make_header(kDisconnect));
    connection->close_socket();
  }

  Outcome execute_request(Connection& connection, uint32_t /*unit*/, Request& request) override {
    Command command{.data = request.data, .request = &request};
    connection.add_command(command);
    MessageBytes header = make_header(kKindsByCommand.find(static_cast<char>(request.kind)));
    header.put_big(8, 8, command.tag);
    if (request.kind == RequestKind::kWrite && command.tag % 7 == 0) header.put_big(4, 2, kFua);
    if (request.kind == RequestKind::kZero && command.tag % 3 == 0) header.put_big(4, 2, kNoHole);
    if (request.kind != RequestKind::kFlush) {
      header.put_big(16, 8, request.first_sector * kSectorSize)
          .put_big(24, 4, request.sector_count * kSectorSize);
    }
    connection.send_bytes(
        header, request.data.first(request.kind == RequestKind::kWrite ? request.data.size() : 0));
    const std::optional<uint64_t> status = connection.wait_for_status(command);
    if (!status) return Outcome::kLost;
    if (status == ENOSPC) return Outcome::kNoSpace;
    if (status == 0 && (request.kind != RequestKind::kRead || command.has_all_data())) {
      return Outcome::kOk;
    }
    record_.append_failure(fmt::format("NBD error {}, {} bytes", *status, command.received_size));
    return Outcome::kError;
  }

 private:
  static constexpr std::string_view kKindsByCommand = "RW.FT.ZB";
  static constexpr uint32_t kRequestMagic = 0x25609513;
  static constexpr uint32_t kSimpleReplyMagic = 0x67446698;
  static constexpr int kDisconnect = 2;
  static constexpr int kFua = 1;
  static constexpr int kNoHole = 2;
  static constexpr int kZeroState = 2;
  enum Option : uint8_t { kGo = 7, kStructuredReply = 8, kSetMetaContext = 10 };
  enum ChunkType : uint16_t { kData = 1, kHole = 2, kBlockStatus = 5, kErrorBit = 0x8000 };

  static MessageBytes make_header(uint64_t command_type) {
    return MessageBytes(28).put_big(0, 4, kRequestMagic).put_big(6, 2, command_type);
  }

  bool negotiate_export(Connection& connection) const {
    const size_t name_end = 4 + options_.volume.size();
    const MessageBytes export_request = MessageBytes(name_end + 2)
                                            .put_big(0, 4, options_.volume.size())
                                            .put_text(4, options_.volume);
    constexpr std::string_view kContext = "base:allocation";
    MessageBytes context_request = export_request;
    context_request.put_text(name_end + 8, kContext)
        .put_big(name_end, 4, 1)
        .put_big(name_end + 4, 4, kContext.size());
    MessageBytes greeting(18);
    return connection.receive_bytes(greeting) &&
           connection.send_bytes(MessageBytes(4).put_big(0, 4, 3)) &&
           send_option(connection, kStructuredReply, MessageBytes()) &&
           send_option(connection, kSetMetaContext, context_request) &&
           send_option(connection, kGo, export_request);
  }

  bool send_option(Connection& connection, Option option, const MessageBytes& data) const {
    connection.send_bytes(
        MessageBytes(16).put_text(0, "IHAVEOPT").put_big(8, 4, option).put_big(12, 4, data.size()),
        data);
    for (MessageBytes header(20); connection.receive_bytes(header);) {
      MessageBytes body(header.get_big(16, 4));
      if (!connection.receive_bytes(body)) break;
      if (header.get_big(12, 4) == 1) return true;  // NBD_REP_ACK
      if (header[12] < 0x80) continue;
      record_.append_failure("handshake refused: " + std::string(body.begin(), body.end()));
      break;
    }
    return false;
  }

  static bool receive_reply(Connection& connection) {
    MessageBytes header(16);
    if (!connection.receive_bytes(header)) return false;
    if (header.get_big(0, 4) == kSimpleReplyMagic) {
      connection.update_command(header.get_big(8, 8), [&](Command& command) {
        command.status = header.get_big(4, 4);
        command.is_done = true;
      });
      return true;
    }
    MessageBytes body(4);
    if (!connection.receive_bytes(body)) return false;
    body.resize(body.get_big(0, 4));
    if (!connection.receive_bytes(body)) return false;
    connection.update_command(header.get_big(8, 8), [&](Command& command) {
      apply_chunk(command, header.get_big(6, 2), body);
      command.is_done = (header[5] & 1) != 0;
    });
    return true;
  }

  static void apply_chunk(Command& command, uint64_t type, const MessageBytes& body) {
    Request& request = *command.request;
    const uint64_t request_offset = request.first_sector * kSectorSize;
    if (type == kData) command.store_data(body.get_big(0, 8) - request_offset, body.get_suffix(8));
    if (type == kHole) {
      command.store_data(body.get_big(0, 8) - request_offset, MessageBytes(body.get_big(8, 4)));
    }
    if ((type & kErrorBit) != 0) command.status = body.get_big(0, 4);
    for (size_t offset = 4; type == kBlockStatus && offset < body.size(); offset += 8) {
      const size_t count = std::min<size_t>(body.get_big(offset, 4) / kSectorSize,
                                            request.sector_count - request.values.size());
      const bool is_zero = (body.get_big(offset + 4, 4) & kZeroState) != 0;
      request.values.insert(request.values.end(), count, is_zero ? 0 : kUnknownValue);
    }
  }

  const LoadOptions& options_;
  const RecordWriter& record_;
};

}  // namespace

std::unique_ptr<Backend> create_nbd_backend(const LoadOptions& options,
                                            const RecordWriter& record) {
  return std::make_unique<MultipathBackend>(options, record,
                                            std::make_unique<NbdProtocol>(options, record));
}

}  // namespace pairstore::record_check
