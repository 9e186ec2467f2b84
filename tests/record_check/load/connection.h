// A blocking socket, and the commands that wait for their replies on it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "record_check/load/backend.h"
#include "record_check/load/message_bytes.h"

namespace pairstore::record_check {

// An R2T: the target asks for a range of a write's data.
struct Transfer {
  uint64_t tag = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct Command {
  void store_data(uint64_t offset, std::span<const uint8_t> bytes);
  [[nodiscard]] bool has_all_data() const { return received_size == data.size(); }

  std::span<uint8_t> data;
  Request* request = nullptr;
  uint32_t tag = 0;
  size_t received_size = 0;
  bool is_done = false;
  uint64_t status = 0;
  uint64_t result = 0;
  std::deque<Transfer> transfers;
  std::condition_variable changed;
};

// Thread-safe, with one thread that receives.
class Connection {
 public:
  // Tags from here on are never those of a Command.
  static constexpr uint32_t kFirstReservedTag = 0xF000;

  // address is "IP:PORT" or the path of a Unix socket. After a failure, is_open() is false.
  explicit Connection(const std::string& address);
  ~Connection();

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] int64_t get_silence_us() const { return get_time_us() - last_receive_us_; }
  // A timeout of 0 means none.
  void set_timeout(int seconds) const;
  void close_socket();

  bool receive_bytes(std::span<uint8_t> destination);
  bool send_bytes(std::span<const uint8_t> header, std::span<const uint8_t> data = {});

  // Assigns command.tag. wait_for_status() must follow.
  void add_command(Command& command);
  // Returns nullopt if the connection closes or timeout passes first.
  std::optional<uint64_t> wait_for_status(
      Command& command, const std::function<void(const Transfer&)>& send_transfer = {},
      std::chrono::seconds timeout = std::chrono::hours(24));
  // Does nothing if no command has the tag.
  void update_command(uint64_t tag, const std::function<void(Command&)>& update);

  // Held around messages that must be adjacent, or sent in the order of their sequence numbers.
  std::recursive_mutex send_mutex;
  uint64_t max_data_size = 8192;  // Of one PDU to the target.
  uint32_t command_number = 1;    // iSCSI's CmdSN.
  std::atomic<uint32_t> status_number = 0;

 private:
  int descriptor_;
  std::atomic<bool> is_open_;
  std::atomic<int64_t> last_receive_us_ = get_time_us();
  std::mutex mutex_;
  std::map<uint64_t, Command*> commands_;
  uint32_t last_tag_ = 0;
};

}  // namespace pairstore::record_check
