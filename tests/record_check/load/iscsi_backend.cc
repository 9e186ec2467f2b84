// An iSCSI initiator with CHAP, whose secret is in the environment variable ISCSI_SECRET.
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <sstream>
#include <utility>

#include "record_check/load/multipath_backend.h"

namespace pairstore::record_check {
namespace {

class IscsiProtocol : public PathProtocol {
 public:
  IscsiProtocol(const LoadOptions& options, const RecordWriter& record)
      : options_(options), record_(record) {}

  [[nodiscard]] BackendLimits get_limits() const override {
    return {.max_compare_sector_count = 16};
  }

  void run_connection(const PathContext& context) override {
    const auto connection = std::make_shared<Connection>(context.path.address);
    connection->set_timeout(5);
    if (!connection->is_open() || !log_in(*connection, context)) return;
    connection->set_timeout(0);
    PingQueue pings;
    const std::jthread receiver([&] {
      while (receive_response(*connection, pings)) continue;
      connection->close_socket();
    });
    // A send can block behind a write, so it must delay neither the receiver nor the timeout.
    const std::jthread prober([&] { probe_path(*connection, context.path.unit, pings); });
    context.serve_requests(connection, [&] { return connection->get_silence_us() < 3'000'000; });
    if (context.stop_token.stop_requested()) {
      Command logout;
      connection->add_command(logout);
      send_pdu(*connection, make_header(kImmediate | kLogout, kFinal, 0, logout.tag));
      connection->wait_for_status(logout, {}, std::chrono::seconds(2));
    }
    connection->close_socket();
  }

  Outcome execute_request(Connection& connection, uint32_t unit, Request& request) override {
    MessageBytes parameters;
    const MessageBytes cdb = make_cdb(request, parameters);
    const bool is_read = request.kind == RequestKind::kRead;
    Command command{.data = parameters.empty() ? request.data : std::span(parameters)};
    connection.add_command(command);
    const uint8_t direction = is_read ? kReadFlag : kWriteFlag;
    MessageBytes header =
        make_header(kScsiCommand, kFinal | kSimpleTask | (command.data.empty() ? 0 : direction),
                    unit, command.tag);
    header.put_big(20, 4, command.data.size());
    std::ranges::copy(cdb, header.data() + 32);
    const size_t immediate_size =
        std::min({command.data.size(), kFirstBurstLength, connection.max_data_size});
    send_pdu(connection, header, command.data.first(is_read ? 0 : immediate_size));
    const std::optional<uint64_t> status = connection.wait_for_status(
        command,
        [&](const Transfer& transfer) { send_transfer(connection, unit, command, transfer); });
    if (status == 0 && (!is_read || command.has_all_data())) return Outcome::kOk;
    return status ? classify_failure(*status) : Outcome::kLost;
  }

 private:
  using Keys = std::map<std::string, std::string>;
  enum Opcode : uint8_t {
    kNopOut = 0x00,
    kScsiCommand = 0x01,
    kLogin = 0x03,
    kDataOut = 0x05,
    kLogout = 0x06,
    kNopIn = 0x20,
    kScsiResponse = 0x21,
    kDataIn = 0x25,
    kLogoutResponse = 0x26,
    kReadyToTransfer = 0x31,
    kAsyncMessage = 0x32,
    kReject = 0x3F,
  };
  static constexpr uint8_t kImmediate = 0x40;
  static constexpr uint8_t kFinal = 0x80;
  static constexpr uint8_t kReadFlag = 0x40;
  static constexpr uint8_t kWriteFlag = 0x20;
  static constexpr uint8_t kSimpleTask = 1;
  static constexpr uint32_t kNoTag = UINT32_MAX;
  static constexpr size_t kFirstBurstLength = 65536;

  // Replies to the target's NOP-In.
  struct PingQueue {
    std::mutex mutex;
    std::vector<MessageBytes> replies;
  };

  static MessageBytes make_header(uint8_t opcode, uint8_t flags, uint32_t lun, uint32_t tag) {
    const uint32_t flat_addressing = lun < 256 ? 0 : 0x4000;
    return MessageBytes(48)
        .put_byte(0, opcode)
        .put_byte(1, flags)
        .put_big(8, 2, flat_addressing | lun)
        .put_big(16, 4, tag);
  }

  // Sets parameters if the command's data is not the request's.
  static MessageBytes make_cdb(const Request& request, MessageBytes& parameters) {
    MessageBytes cdb(16);
    if (request.kind == RequestKind::kFlush) return cdb.put_byte(0, 0x35);
    if (request.kind == RequestKind::kTrim) {
      parameters = MessageBytes(24).put_big(0, 2, 22).put_big(2, 2, 16);
      parameters.put_big(8, 8, request.first_sector).put_big(16, 4, request.sector_count);
      return cdb.put_byte(0, 0x42).put_big(7, 2, parameters.size());  // UNMAP
    }
    if (request.kind == RequestKind::kZero) parameters = MessageBytes(kSectorSize);
    static const std::map<RequestKind, uint8_t> opcodes = {{RequestKind::kRead, 0x88},
                                                           {RequestKind::kCompareAndWrite, 0x89},
                                                           {RequestKind::kWrite, 0x8A},
                                                           {RequestKind::kZero, 0x93}};
    return cdb.put_byte(0, opcodes.at(request.kind))
        .put_big(2, 8, request.first_sector)
        .put_big(10, 4, request.sector_count);
  }

  // status has a byte each for the response, the SCSI status, the sense key, ASC and ASCQ.
  [[nodiscard]] Outcome classify_failure(uint64_t status) const {
    switch (status >> 16) {
      case 0x020E:
        return Outcome::kMiscompare;
      case 0x0202:  // NOT READY
      case 0x0206:  // UNIT ATTENTION
      case 0x020B:  // ABORTED COMMAND
      case 0x0800:  // BUSY
      case 0x2800:  // TASK SET FULL
      case 0x4000:  // TASK ABORTED
        return Outcome::kLost;
      default:
        if (status == 0x02072707) return Outcome::kNoSpace;
        record_.append_failure(fmt::format("SCSI status and sense {:#010x}", status));
        return Outcome::kError;
    }
  }

  static void send_pdu(Connection& connection, MessageBytes header,
                       std::span<const uint8_t> data = {}) {
    const std::lock_guard lock(connection.send_mutex);
    header.put_big(5, 3, data.size()).put_big(28, 4, connection.status_number);
    if (header[0] != kDataOut) header.put_big(24, 4, connection.command_number);
    if (header[0] == kScsiCommand) ++connection.command_number;
    connection.send_bytes(header, data);
    connection.send_bytes(MessageBytes(-data.size() % 4));
  }

  static void send_transfer(Connection& connection, uint32_t lun, const Command& command,
                            const Transfer& transfer) {
    for (uint64_t number = 0, sent_size = 0; sent_size < transfer.length; ++number) {
      const uint64_t offset = transfer.offset + sent_size;
      const uint64_t size = std::min(transfer.length - sent_size, connection.max_data_size);
      sent_size += size;
      MessageBytes header =
          make_header(kDataOut, sent_size == transfer.length ? kFinal : 0, lun, command.tag);
      header.put_big(20, 4, transfer.tag).put_big(36, 4, number).put_big(40, 4, offset);
      send_pdu(connection, std::move(header), command.data.subspan(offset, size));
    }
  }

  static bool receive_pdu(Connection& connection, MessageBytes& header, MessageBytes& body) {
    if (!connection.receive_bytes(header)) return false;
    const size_t size = header.get_big(5, 3);
    body.resize(size + -size % 4);
    if (!connection.receive_bytes(body)) return false;
    body.resize(size);
    return true;
  }

  // flags names the current and the next login stage. The target's keys are added to replies.
  bool exchange_keys(Connection& connection, uint32_t session_index, uint8_t flags,
                     const Keys& keys, Keys& replies) const {
    MessageBytes body;
    for (const auto& [key, value] : keys) body.put_text(body.size(), key + '=' + value + '\0');
    MessageBytes header = make_header(kImmediate | kLogin, flags, 0, 0);
    send_pdu(connection, header.put_byte(8, 0x80).put_big(12, 2, session_index), body);
    if (!receive_pdu(connection, header, body)) return false;
    if (header[36] != 0) {
      record_.append_note(fmt::format("login status {:#06x}", header.get_big(36, 2)));
      return false;
    }
    connection.status_number = header.get_big(24, 4) + 1;
    std::istringstream text(std::string(body.begin(), body.end()));
    for (std::string key; std::getline(text, key, '=');) std::getline(text, replies[key], '\0');
    return true;
  }

  static std::string compute_chap_response(const Keys& replies) {
    std::string input =
        static_cast<char>(std::stoi(replies.at("CHAP_I"))) + std::string(getenv("ISCSI_SECRET"));
    const std::string& challenge = replies.at("CHAP_C");
    for (size_t index = 2; index < challenge.size(); index += 2) {
      input += static_cast<char>(std::stoi(challenge.substr(index, 2), nullptr, 16));
    }
    std::array<uint8_t, 16> digest{};
    EVP_Digest(input.data(), input.size(), digest.data(), nullptr, EVP_md5(), nullptr);
    return fmt::format("0x{:02x}", fmt::join(digest, ""));
  }

  bool log_in(Connection& connection, const PathContext& context) const {
    Keys replies = {{"MaxRecvDataSegmentLength", "8192"}};
    const auto exchange = [&](uint8_t flags, const Keys& keys) {
      return exchange_keys(connection, context.path_index, flags, keys, replies);
    };
    const bool is_logged_in =
        exchange(0, {{"InitiatorName", options_.initiator},
                     {"TargetName", context.path.target},
                     {"SessionType", "Normal"},
                     {"AuthMethod", "CHAP"}}) &&
        exchange(0, {{"CHAP_A", "5"}}) &&
        exchange(0x81, {{"CHAP_N", options_.host}, {"CHAP_R", compute_chap_response(replies)}}) &&
        exchange(0x87, {{"HeaderDigest", "None"},
                        {"DataDigest", "None"},
                        {"InitialR2T", "Yes"},
                        {"ImmediateData", "Yes"},
                        {"MaxBurstLength", "1048576"},
                        {"FirstBurstLength", std::to_string(kFirstBurstLength)},
                        {"MaxRecvDataSegmentLength", "262144"}});
    connection.max_data_size = std::stoul(replies.at("MaxRecvDataSegmentLength"));
    return is_logged_in;
  }

  bool receive_response(Connection& connection, PingQueue& pings) const {
    MessageBytes header(48);
    MessageBytes body;
    if (!receive_pdu(connection, header, body)) return false;
    const uint8_t opcode = header[0] & 0x3F;
    const uint64_t tag = header.get_big(16, 4);
    const bool has_status =
        opcode == kScsiResponse || opcode == kLogoutResponse || opcode == kAsyncMessage ||
        (opcode == kDataIn && (header[1] & 1) != 0) || (opcode == kNopIn && tag != kNoTag);
    if (has_status) connection.status_number = header.get_big(24, 4) + 1;
    if (opcode == kReject) record_.append_failure(fmt::format("iSCSI reject {}", header[2]));
    if (opcode == kNopIn && header.get_big(20, 4) != kNoTag) {
      const std::lock_guard lock(pings.mutex);
      pings.replies.push_back(make_header(kImmediate | kNopOut, kFinal, 0, kNoTag)
                                  .put_big(8, 8, header.get_big(8, 8))
                                  .put_big(20, 4, header.get_big(20, 4)));
    }
    connection.update_command(tag, [&](Command& command) {
      apply_response(command, opcode, header, body);
      command.is_done = has_status;
    });
    return true;
  }

  static void apply_response(Command& command, uint8_t opcode, const MessageBytes& header,
                             const MessageBytes& body) {
    if (opcode == kReadyToTransfer) {
      command.transfers.push_back(
          {header.get_big(20, 4), header.get_big(40, 4), header.get_big(44, 4)});
      return;
    }
    if (opcode == kDataIn) command.store_data(header.get_big(40, 4), body);
    command.status = header.get_big(2, 2) << 24;
    // Fixed-format sense data follows its length of 2 bytes.
    if (opcode == kScsiResponse && body.size() >= 16) {
      command.status |= (body.get_big(4, 1) & 15) << 16 | body.get_big(14, 2);
    }
  }

  // Answers pings, and each second sends one and TEST UNIT READY, as iscsid and multipathd do.
  static void probe_path(Connection& connection, uint32_t lun, PingQueue& pings) {
    for (uint32_t step = 0; connection.is_open(); ++step) {
      std::unique_lock lock(pings.mutex);
      const std::vector<MessageBytes> replies = std::exchange(pings.replies, {});
      lock.unlock();
      for (const MessageBytes& reply : replies) send_pdu(connection, reply);
      if (step % 50 == 0) {
        const uint32_t tag = Connection::kFirstReservedTag + step;
        send_pdu(connection,
                 make_header(kImmediate | kNopOut, kFinal, 0, tag).put_big(20, 4, kNoTag));
        send_pdu(connection, make_header(kScsiCommand, kFinal | kSimpleTask, lun, tag + 1));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

  const LoadOptions& options_;
  const RecordWriter& record_;
};

}  // namespace

std::unique_ptr<Backend> create_iscsi_backend(const LoadOptions& options,
                                              const RecordWriter& record) {
  return std::make_unique<MultipathBackend>(options, record,
                                            std::make_unique<IscsiProtocol>(options, record));
}

}  // namespace pairstore::record_check
