#include "record_check/load/connection.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

namespace pairstore::record_check {
namespace {

constexpr int kConnectTimeoutSeconds = 2;

template <typename Address>
bool connect_socket(int descriptor, const Address& address) {
  return connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

void Command::store_data(uint64_t offset, std::span<const uint8_t> bytes) {
  if (offset > data.size() || bytes.size() > data.size() - offset) {
    throw std::out_of_range("the target has sent data beyond the request");
  }
  std::ranges::copy(bytes, data.data() + offset);
  received_size += bytes.size();
}

Connection::Connection(const std::string& address)
    : descriptor_(socket(address.starts_with('/') ? AF_UNIX : AF_INET, SOCK_STREAM, 0)) {
  if (address.starts_with('/')) {
    sockaddr_un target{.sun_family = AF_UNIX};
    address.copy(target.sun_path, sizeof(target.sun_path) - 1);
    is_open_ = connect_socket(descriptor_, target);
    return;
  }
  const size_t separator = address.find(':');
  sockaddr_in target{.sin_family = AF_INET,
                     .sin_port = htons(std::stoi(address.substr(separator + 1)))};
  inet_pton(AF_INET, address.substr(0, separator).c_str(), &target.sin_addr);
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  set_timeout(kConnectTimeoutSeconds);
  is_open_ = connect_socket(descriptor_, target);
}

Connection::~Connection() { close(descriptor_); }

void Connection::set_timeout(int seconds) const {
  const timeval timeout{.tv_sec = seconds};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(descriptor_, SOL_SOCKET, option, &timeout, sizeof(timeout));
  }
}

void Connection::close_socket() {
  const std::lock_guard lock(mutex_);
  is_open_ = false;
  shutdown(descriptor_, SHUT_RDWR);
  for (const auto& [tag, command] : commands_) command->changed.notify_all();
}

bool Connection::receive_bytes(std::span<uint8_t> destination) {
  while (!destination.empty()) {
    const ssize_t size = recv(descriptor_, destination.data(), destination.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return false;
    destination = destination.subspan(size);
  }
  last_receive_us_ = get_time_us();
  return true;
}

bool Connection::send_bytes(std::span<const uint8_t> header, std::span<const uint8_t> data) {
  const std::lock_guard lock(send_mutex);
  while (!header.empty() || !data.empty()) {
    std::array parts = {iovec{const_cast<uint8_t*>(header.data()), header.size()},
                        iovec{const_cast<uint8_t*>(data.data()), data.size()}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t size = sendmsg(descriptor_, &message, MSG_NOSIGNAL);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) {
      close_socket();
      return false;
    }
    const size_t header_size = std::min<size_t>(size, header.size());
    header = header.subspan(header_size);
    data = data.subspan(size - header_size);
  }
  return true;
}

void Connection::add_command(Command& command) {
  const std::lock_guard lock(mutex_);
  do {
    command.tag = last_tag_ = (last_tag_ + 1) % kFirstReservedTag;
  } while (!commands_.emplace(command.tag, &command).second);
}

std::optional<uint64_t> Connection::wait_for_status(
    Command& command, const std::function<void(const Transfer&)>& send_transfer,
    std::chrono::seconds timeout) {
  std::unique_lock lock(mutex_);
  const auto has_ended = [&] { return command.is_done || !is_open_; };
  while (command.changed.wait_for(lock, timeout, [&] {
    return has_ended() || !command.transfers.empty();
  }) && !has_ended()) {
    const Transfer transfer = command.transfers.front();
    command.transfers.pop_front();
    lock.unlock();
    send_transfer(transfer);
    lock.lock();
  }
  commands_.erase(command.tag);
  return command.is_done ? std::optional(command.status) : std::nullopt;
}

void Connection::update_command(uint64_t tag, const std::function<void(Command&)>& update) {
  const std::lock_guard lock(mutex_);
  const auto entry = commands_.find(tag);
  if (entry == commands_.end()) return;
  Command& command = *entry->second;
  update(command);
  if (command.is_done || !command.transfers.empty()) command.changed.notify_all();
}

}  // namespace pairstore::record_check
