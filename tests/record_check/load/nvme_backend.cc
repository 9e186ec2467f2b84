// An NVMe/TCP host with one I/O queue per path. It ignores the ANA log, and tries the next path
// after any status without Do Not Retry.
#include "record_check/load/multipath_backend.h"

namespace pairstore::record_check {
namespace {

struct NvmeCommand {
  uint8_t opcode = 0;
  uint32_t namespace_id = 0;         // Or the type of a Fabrics command.
  std::array<uint64_t, 3> dwords{};  // From command dword 10 on.
  std::span<uint8_t> data;
  uint8_t fuse_flags = 0;
};

class NvmeProtocol : public PathProtocol {
 public:
  NvmeProtocol(const LoadOptions& options, const RecordWriter& record)
      : options_(options), record_(record) {}

  [[nodiscard]] BackendLimits get_limits() const override {
    return {.max_sector_count = 512, .max_compare_sector_count = 8};
  }

  void run_connection(const PathContext& context) override {
    uint64_t controller_id = 0xFFFF;
    Queue admin(context.path.address);
    if (!connect_queue(admin, context.path, 0, controller_id) ||
        !execute_admin_command(admin, {kFabrics, kPropertySet, {0, kConfiguration, kEnable}}) ||
        !execute_admin_command(admin, {kSetFeatures, 0, {kQueueCountFeature, 0}}) ||
        !execute_admin_command(admin, {kSetFeatures, 0, {kEventFeature, kNamespaceAndAnaEvents}})) {
      return;
    }
    Queue queue(context.path.address);
    if (!connect_queue(queue, context.path, 1, controller_id)) return;
    admin.event_reader = std::jthread([&] { read_events(admin); });
    int64_t keep_alive_time = 0;
    context.serve_requests(queue.connection, [&] {
      if (get_time_us() > keep_alive_time) {
        send_command(*admin.connection, Connection::kFirstReservedTag, {kKeepAlive});
        keep_alive_time = get_time_us() + 500'000;
      }
      return admin.connection->is_open() && admin.connection->get_silence_us() < 2'500'000;
    });
    queue.connection->close_socket();
    if (context.stop_token.stop_requested()) {
      execute_admin_command(admin,
                            {kFabrics, kPropertySet, {0, kConfiguration, kEnable | kShutdown}});
    }
  }

  Outcome execute_request(Connection& connection, uint32_t unit, Request& request) override {
    const std::optional<uint64_t> status = request.kind == RequestKind::kCompareAndWrite
                                               ? execute_fused_commands(connection, unit, request)
                                               : execute_block_command(connection, unit, request);
    if (status == 0) return Outcome::kOk;
    if (status && (*status & kStatusCodeMask) == kCompareFailure) return Outcome::kMiscompare;
    if (!status || (*status & kDoNotRetry) == 0) return Outcome::kLost;
    if ((*status & kStatusCodeMask) == kCapacityExceeded) return Outcome::kNoSpace;
    record_.append_failure(fmt::format("NVMe status {:#x}", *status));
    return Outcome::kError;
  }

 private:
  enum PduType : uint8_t {
    kTerminate = 3,
    kCapsule = 4,
    kResponse = 5,
    kHostData = 6,
    kControllerData = 7,
    kReadyToTransfer = 9,
  };
  enum Opcode : uint8_t {
    kFlush = 0,
    kWrite = 1,
    kRead = 2,
    kCompare = 5,
    kWriteZeroes = 8,
    kDatasetManagement = 9,
    kGetLogPage = 2,
    kSetFeatures = 9,
    kAsyncEventRequest = 0x0C,
    kKeepAlive = 0x18,
    kFabrics = 0x7F,
  };
  enum FabricsType : uint8_t { kPropertySet = 0, kConnect = 1 };
  static constexpr uint64_t kConfiguration = 0x14;
  static constexpr uint64_t kEnable = 1;
  static constexpr uint64_t kShutdown = 1 << 14;
  static constexpr uint64_t kQueueCountFeature = 7;
  static constexpr uint64_t kEventFeature = 0x0B;
  static constexpr uint64_t kNamespaceAndAnaEvents = 0x900;
  static constexpr uint64_t kDeallocate = 4;
  static constexpr uint64_t kStatusCodeMask = 0x7FF;
  static constexpr uint64_t kDoNotRetry = 0x4000;
  static constexpr uint64_t kCapacityExceeded = 0x81;
  static constexpr uint64_t kCompareFailure = 0x285;
  static constexpr uint64_t kIncompleteRead = kDoNotRetry | kStatusCodeMask;  // Not a real status.
  static constexpr size_t kMaxInCapsuleSize = 16384;

  struct Queue {
    explicit Queue(const std::string& address)
        : connection(std::make_shared<Connection>(address)) {}
    ~Queue() { connection->close_socket(); }

    std::shared_ptr<Connection> connection;
    std::jthread receiver;
    std::jthread event_reader;
  };

  bool connect_queue(Queue& queue, const PathAddress& path, uint64_t queue_id,
                     uint64_t& controller_id) const {
    Connection& connection = *queue.connection;
    MessageBytes greeting = MessageBytes(128).put_byte(2, 128).put_little(4, 4, 128);
    if (!connection.is_open() || !connection.send_bytes(greeting) ||
        !connection.receive_bytes(greeting)) {
      return false;
    }
    connection.max_data_size = greeting.get_little(12, 4);
    connection.set_timeout(0);
    queue.receiver = std::jthread([this, &connection] {
      while (receive_pdu(connection)) continue;
      connection.close_socket();
    });
    MessageBytes data = MessageBytes(1024)
                            .put_little(0, 8, std::hash<std::string>()(options_.initiator))
                            .put_little(16, 2, controller_id)
                            .put_text(256, path.target)
                            .put_text(512, options_.initiator);
    // 128 entries, and a keep-alive timeout of 2,000 ms.
    const auto result =
        execute_admin_command(queue, {kFabrics, kConnect, {queue_id << 16, 127, 2000}, data});
    controller_id = result.value_or(0);
    return result.has_value();
  }

  bool receive_pdu(Connection& connection) const {
    MessageBytes pdu(8);
    if (!connection.receive_bytes(pdu)) return false;
    pdu.resize(pdu.get_little(4, 4));
    if (!connection.receive_bytes(std::span(pdu).subspan(8))) return false;
    if (pdu[0] == kTerminate) {
      record_.append_failure(fmt::format("NVMe terminate request {}", pdu.get_little(8, 2)));
      return false;
    }
    connection.update_command(
        pdu.get_little(pdu[0] == kResponse ? 20 : 8, 2), [&](Command& command) {
          if (pdu[0] == kControllerData) {
            command.store_data(pdu.get_little(12, 4), pdu.get_suffix(pdu[3]));
            command.is_done = (pdu[1] & 8) != 0;  // SUCCESS replaces the response.
          } else if (pdu[0] == kReadyToTransfer) {
            command.transfers.push_back(
                {pdu.get_little(10, 2), pdu.get_little(12, 4), pdu.get_little(16, 4)});
          } else {
            command.result = pdu.get_little(8, 8);
            command.status = pdu.get_little(22, 2) >> 1;
            command.is_done = true;
          }
        });
    return true;
  }

  static void send_command(Connection& connection, uint32_t tag, const NvmeCommand& command) {
    const bool is_in_capsule = command.opcode != kRead && !command.data.empty() &&
                               command.data.size() <= kMaxInCapsuleSize;
    const auto data = command.data.first(is_in_capsule ? command.data.size() : 0);
    MessageBytes header(72);
    header.put_byte(0, kCapsule).put_byte(2, 72).put_byte(3, is_in_capsule ? 72 : 0);
    header.put_little(4, 4, 72 + data.size()).put_byte(8, command.opcode);
    header.put_byte(9, 0x40 | command.fuse_flags).put_little(10, 2, tag);
    header.put_little(12, 4, command.namespace_id).put_little(40, 4, command.data.size());
    header.put_byte(47, is_in_capsule ? 0x01 : 0x5A);  // The SGL descriptor type.
    for (size_t index = 0; index < command.dwords.size(); ++index) {
      header.put_little(48 + 4 * index, 4, command.dwords[index]);
    }
    connection.send_bytes(header, data);
  }

  static void send_transfer(Connection& connection, const Command& command,
                            const Transfer& transfer) {
    const uint64_t end_offset = transfer.offset + transfer.length;
    for (uint64_t offset = transfer.offset; offset < end_offset;
         offset += connection.max_data_size) {
      const uint64_t size = std::min(end_offset - offset, connection.max_data_size);
      MessageBytes header(24);
      header.put_byte(0, kHostData).put_byte(1, offset + size == end_offset ? 4 : 0);
      header.put_byte(2, 24).put_byte(3, 24).put_little(4, 4, 24 + size);
      header.put_little(8, 2, command.tag).put_little(10, 2, transfer.tag);
      header.put_little(12, 4, offset).put_little(16, 4, size);
      connection.send_bytes(header, command.data.subspan(offset, size));
    }
  }

  // Returns the result of a command that has succeeded.
  std::optional<uint64_t> execute_admin_command(
      const Queue& queue, const NvmeCommand& nvme_command,
      std::chrono::seconds timeout = std::chrono::seconds(5)) const {
    Command command{.data = nvme_command.data};
    queue.connection->add_command(command);
    send_command(*queue.connection, command.tag, nvme_command);
    const auto status = queue.connection->wait_for_status(command, {}, timeout);
    if (status == 0) return command.result;
    if (status) record_.append_note(fmt::format("admin command status {:#x}", *status));
    return std::nullopt;
  }

  // Reading an event's log page enables the next event of its type.
  void read_events(const Queue& admin) const {
    MessageBytes page(4096);
    while (const auto event =
               execute_admin_command(admin, {kAsyncEventRequest}, std::chrono::hours(24))) {
      const uint64_t page_id = *event >> 16 & 0xFF;
      execute_admin_command(
          admin, {kGetLogPage, UINT32_MAX, {(page.size() / 4 - 1) << 16 | page_id}, page});
    }
  }

  static NvmeCommand make_range_command(Opcode opcode, uint32_t unit, const Request& request,
                                        std::span<uint8_t> data = {}) {
    return {opcode,
            unit,
            {request.first_sector, request.first_sector >> 32, request.sector_count - 1U},
            data};
  }

  static std::optional<uint64_t> execute_block_command(Connection& connection, uint32_t unit,
                                                       const Request& request) {
    MessageBytes range = MessageBytes(16)
                             .put_little(4, 4, request.sector_count)
                             .put_little(8, 8, request.first_sector);
    const bool is_read = request.kind == RequestKind::kRead;
    NvmeCommand nvme_command =
        make_range_command(is_read ? kRead : kWrite, unit, request, request.data);
    if (request.kind == RequestKind::kFlush) nvme_command = {kFlush, unit};
    if (request.kind == RequestKind::kZero)
      nvme_command = make_range_command(kWriteZeroes, unit, request);
    if (request.kind == RequestKind::kTrim)
      nvme_command = {kDatasetManagement, unit, {0, kDeallocate}, range};
    Command command{.data = nvme_command.data};
    connection.add_command(command);
    send_command(connection, command.tag, nvme_command);
    const std::optional<uint64_t> status = connection.wait_for_status(
        command, [&](const Transfer& transfer) { send_transfer(connection, command, transfer); });
    return status == 0 && is_read && !command.has_all_data() ? kIncompleteRead : status;
  }

  static std::optional<uint64_t> execute_fused_commands(Connection& connection, uint32_t unit,
                                                        const Request& request) {
    std::array<Command, 2> commands;
    const size_t size = request.data.size() / 2;
    std::unique_lock lock(connection.send_mutex);
    for (size_t index = 0; index < commands.size(); ++index) {
      NvmeCommand nvme_command = make_range_command(index == 0 ? kCompare : kWrite, unit, request,
                                                    request.data.subspan(index * size, size));
      nvme_command.fuse_flags = index + 1;
      connection.add_command(commands[index]);
      send_command(connection, commands[index].tag, nvme_command);
    }
    lock.unlock();
    const std::optional<uint64_t> compare_status = connection.wait_for_status(commands[0]);
    const std::optional<uint64_t> write_status = connection.wait_for_status(commands[1]);
    return compare_status == 0 ? write_status : compare_status;
  }

  const LoadOptions& options_;
  const RecordWriter& record_;
};

}  // namespace

std::unique_ptr<Backend> create_nvme_backend(const LoadOptions& options,
                                             const RecordWriter& record) {
  return std::make_unique<MultipathBackend>(options, record,
                                            std::make_unique<NvmeProtocol>(options, record));
}

}  // namespace pairstore::record_check
