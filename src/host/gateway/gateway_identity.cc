#include "host/gateway/gateway_identity.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <xxhash.h>

#include <filesystem>
#include <random>
#include <thread>

#include "host/client/local_machine.h"
#include "host/gateway/export_connection.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

bool has_same_boot(const GatewayIdentity& identity, const WriterIdentity& writer) {
  WriterIdentity own = identity.writer;
  own.host_name = writer.host_name;  // The pool compares the credentials.
  return compare_writers(writer, "", own, "") == WriterMatch::kSameBoot;
}

constexpr int kStartLockAttemptCount = 50;
constexpr int kMaxStartLockDelayMicroseconds = 20'000;

enum class GatewayPhase : uint8_t {
  kAlive,
  kStarting,
  kListingVolumes,  // It has a kWriting lock for each volume. Release 0.2.0 has neither.
  kWriting,
};

// A read lock on one byte of a socket's directory, which needs no further file. A directory that
// cannot be opened has no locks.
class DirectoryLock {
 public:
  DirectoryLock(const WriterIdentity& gateway, GatewayPhase phase) {
    std::string text;
    std::ignore = absl::CUnescape(gateway.socket_path, &text);
    const std::filesystem::path path(text);
    file_name_ = path.filename();
    directory_ =
        FileDescriptor(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    select_byte(phase);
  }

  // The locks that have been acquired stay.
  DirectoryLock& select_byte(GatewayPhase phase, std::string_view volume_name = {}) {
    const std::string name =
        volume_name.empty() ? file_name_ : fmt::format("{}/{}", file_name_, volume_name);
    offset_ = static_cast<off_t>(
        XXH3_64bits_withSeed(name.data(), name.size(), std::to_underlying(phase)) >> 2);
    return *this;
  }

  void acquire() { run_command(F_OFD_SETLK, F_RDLCK); }
  bool has_other_holder() { return run_command(F_OFD_GETLK, F_WRLCK) != F_UNLCK; }
  // The lock lasts until the result is closed.
  FileDescriptor take_descriptor() { return std::move(directory_); }

 private:
  int16_t run_command(int command, int16_t type) {
    struct flock range{.l_type = type, .l_whence = SEEK_SET, .l_start = offset_, .l_len = 1};
    return fcntl(directory_.get(), command, &range) == 0 ? range.l_type : int16_t{F_UNLCK};
  }

  std::string file_name_;
  FileDescriptor directory_;
  off_t offset_ = 0;
};

}  // namespace

Result<GatewayIdentity> make_gateway_identity(const std::string& socket_path) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(socket_path, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve the socket path '{}': {}",
                      socket_path, error.message());
  }
  const LocalMachine& machine = read_local_machine();
  WriterIdentity writer = machine.get_identity();
  writer.socket_path = absl::CEscape(path.string());
  return GatewayIdentity{
      .writer = writer,
      .instance_name = fmt::format("gateway:{:016x}:{:016x}:{}", writer.machine_id, writer.boot_id,
                                   path.string()),
      .released_instance_name =
          fmt::format("nbd:{}:{}:{}", machine.node_name, machine.machine_id, path.string()),
      .origin = make_gateway_origin(machine.get_origin(), path.string())};
}

PoolClientOptions make_fencing_options(const GatewayIdentity& identity,
                                       std::string_view volume_name) {
  return {
      .instance_name = fmt::format("{}:{}", identity.instance_name, volume_name),
      .identity = identity.writer,
      .released_instance_name = fmt::format("{}:{}", identity.released_instance_name, volume_name),
      .origin = identity.origin};
}

std::string make_device_socket_path(std::string_view device_name) {
  return fmt::format("/run/pairstore-{}.sock", device_name);
}

FileDescriptor announce_gateway(const GatewayIdentity& identity,
                                std::span<const std::string> volume_names) {
  DirectoryLock lock(identity.writer, GatewayPhase::kAlive);
  lock.acquire();
  for (const std::string& name : volume_names) {
    lock.select_byte(GatewayPhase::kWriting, name).acquire();
  }
  lock.select_byte(GatewayPhase::kListingVolumes).acquire();
  return lock.take_descriptor();
}

bool is_gateway_announced(const GatewayIdentity& identity) {
  return DirectoryLock(identity.writer, GatewayPhase::kAlive).has_other_holder();
}

Result<FileDescriptor> lock_gateway_start(const GatewayIdentity& identity) {
  // A directory cannot be opened for a write lock, so gateways that see each other back off.
  std::random_device random;
  for (int count = 0; count < kStartLockAttemptCount; ++count) {
    DirectoryLock lock(identity.writer, GatewayPhase::kStarting);
    lock.acquire();
    if (!lock.has_other_holder()) return lock.take_descriptor();
    std::ignore = lock.take_descriptor();
    std::this_thread::sleep_for(
        std::chrono::microseconds(random() % kMaxStartLockDelayMicroseconds));
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "cannot listen on {}: another gateway is starting there; stop it or choose "
                    "another path",
                    identity.writer.socket_path);
}

bool is_same_gateway(const GatewayIdentity& identity, const WriterIdentity& writer) {
  return writer.socket_path == identity.writer.socket_path && has_same_boot(identity, writer);
}

GatewayPresence probe_gateway(const GatewayIdentity& identity, const WriterIdentity& writer,
                              std::string_view volume_name) {
  std::string socket_path;
  if (!writer.is_gateway() || !has_same_boot(identity, writer) ||
      !absl::CUnescape(writer.socket_path, &socket_path)) {
    return GatewayPresence::kPresent;
  }
  // The holder may also be in another mount namespace, so only the pool can tell.
  if (DirectoryLock lock(writer, GatewayPhase::kListingVolumes);
      lock.has_other_holder() &&
      !lock.select_byte(GatewayPhase::kWriting, volume_name).has_other_holder()) {
    return GatewayPresence::kUnknown;
  }
  const std::string file_name = std::filesystem::path(socket_path).stem();
  const std::string device_name = file_name.substr(file_name.find('-') + 1);
  std::error_code error;
  if (socket_path == make_device_socket_path(device_name) &&
      std::filesystem::exists(fmt::format("/sys/block/{}/pid", device_name), error)) {
    return GatewayPresence::kPresent;
  }
  // The lock of this gateway's own path is its own.
  const bool is_announced = !is_same_gateway(identity, writer) &&
                            DirectoryLock(writer, GatewayPhase::kAlive).has_other_holder();
  if (is_announced || !is_socket_unused(socket_path)) return GatewayPresence::kPresent;
  return std::filesystem::exists(socket_path, error) ? GatewayPresence::kExited
                                                     : GatewayPresence::kUnknown;
}

}  // namespace pairstore
