#include "host/gateway/kernel_device.h"

#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <poll.h>
#include <sys/socket.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <future>
#include <limits>
#include <thread>

#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr std::string_view kPathPrefix = "/dev/nbd";
// The driver has no value for an unlimited wait: with 0, a request without a connection fails.
constexpr std::chrono::seconds kDeadConnectionTimeout = std::chrono::years(100);
// The driver resends a request of a dead connection only when the request's timer expires, by
// default after 30 s. It also logs each expiry, so this exceeds the longest takeover.
constexpr std::chrono::milliseconds kResendInterval(3000);
constexpr std::chrono::seconds kOpenTimeout(2);
// The driver refuses to connect a device that any process has open, as udev does to probe it.
constexpr std::chrono::seconds kBusyTimeout(30);
constexpr std::chrono::milliseconds kBusyRetryInterval(250);

// The driver sends in the context of the process that submits a request. If the socket is full, a
// signal interrupts the send. Without commit 8337b029f788 of Linux, an I/O scheduler then gives the
// partly sent request another tag, so its reply completes a different request. The largest send
// buffer, 2 GiB, exceeds the driver's 128 requests of up to 4 MiB, so that no send waits.
Status maximize_send_buffer(const ExportConnection& connection) {
  const int size_bytes = std::numeric_limits<int>::max() / 2;  // The kernel doubles it.
  if (setsockopt(connection.socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &size_bytes,
                 sizeof(size_bytes)) == 0) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "cannot set SO_SNDBUFFORCE on the device's socket: {}; run as root",
                    describe_errno());
}

// libnl fails to add an attribute only if the message is full. Ours are far below its 4 KiB.
void add_socket_attribute(nl_msg* message, const ExportConnection& connection) {
  nlattr* sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, connection.socket.get());
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

}  // namespace

KernelDevice::KernelDevice(uint32_t index)
    : index_(index),
      command_socket_(nl_socket_alloc(), nl_socket_free),
      event_socket_(nl_socket_alloc(), nl_socket_free) {}

Result<KernelDevice> KernelDevice::open_driver(const std::string& path) {
  uint32_t index = 0;
  if (path.starts_with(kPathPrefix)) {
    std::from_chars(path.data() + kPathPrefix.size(), path.data() + path.size(), index);
  }
  KernelDevice device(index);
  if (device.get_path() != path) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not an NBD device; use a path such as /dev/nbd0", path);
  }
  if (!std::filesystem::exists("/sys/module/nbd")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot use {}: the nbd kernel module is not loaded; run 'modprobe nbd'",
                      path);
  }
  if (!std::filesystem::is_block_file(path)) {
    return make_error(
        ErrorCode::kNotFound,
        "there is no block device {}; choose a lower number or raise the nbd module's "
        "nbds_max",
        path);
  }
  if (const Status status = device.open_netlink_sockets(); !status) return forward_error(status);
  return device;
}

Status KernelDevice::open_netlink_sockets() {
  int result = genl_connect(command_socket_.get());
  if (result >= 0) result = genl_connect(event_socket_.get());
  if (result >= 0) {
    result = genl_ctrl_resolve_grp(command_socket_.get(), NBD_GENL_FAMILY_NAME,
                                   NBD_GENL_MCAST_GROUP_NAME);
  }
  if (result >= 0) result = nl_socket_add_membership(event_socket_.get(), /*group=*/result);
  if (result >= 0) result = genl_ctrl_resolve(command_socket_.get(), NBD_GENL_FAMILY_NAME);
  if (result < 0) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot reach the nbd driver through netlink: {}; run in the initial network "
                      "namespace",
                      nl_geterror(result));
  }
  family_id_ = result;
  return {};
}

std::optional<std::string> KernelDevice::read_backend() const {
  if (!std::filesystem::exists(get_sysfs_path("pid"))) return std::nullopt;
  std::string backend;
  std::getline(std::ifstream(get_sysfs_path("backend")), backend);
  return backend;
}

Status KernelDevice::configure_device(const std::string& backend,
                                      const ExportConnection& connection) const {
  Status status = write_attribute("queue/io_timeout", std::to_string(kResendInterval.count()));
  // Without a scheduler a request keeps its tag, which also covers those above 4 MiB.
  if (status) status = write_attribute("queue/scheduler", "none");
  if (status) status = maximize_send_buffer(connection);
  if (!status) return status;
  // With NBD_ATTR_TIMEOUT or a second connection, the timer's expiry would close the connection.
  const auto add_attributes = [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, connection.size_bytes);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kSectorSize);
    // An answered write is durable, so the kernel can complete a flush by itself.
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS,
                connection.export_flags & ~uint64_t{NBD_FLAG_SEND_FLUSH});
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeout.count());
    add_socket_attribute(message, connection);
  };
  const auto deadline = std::chrono::steady_clock::now() + kBusyTimeout;
  while (true) {
    status = send_command(NBD_CMD_CONNECT, backend, add_attributes);
    if (status || status.error().code != ErrorCode::kUnavailable || read_backend() ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
}

Status KernelDevice::replace_connection(const std::string& backend,
                                        const ExportConnection& connection) const {
  // A change of the scheduler would wait for the requests that wait for this connection.
  if (Status status = maximize_send_buffer(connection); !status) return status;
  return send_command(NBD_CMD_RECONFIGURE, backend, [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, 0);
    add_socket_attribute(message, connection);
  });
}

Status KernelDevice::set_size(const std::string& backend, uint64_t size_bytes) const {
  return send_command(NBD_CMD_RECONFIGURE, backend, [size_bytes](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size_bytes);
  });
}

Status KernelDevice::disconnect_on_last_close(const std::string& backend) const {
  const FileDescriptor descriptor(open(get_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_errno_error("open", get_path());
  return send_command(NBD_CMD_RECONFIGURE, backend, [](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, NBD_CFLAG_DISCONNECT_ON_CLOSE);
  });
}

Status KernelDevice::abort_partition_scan(const std::string& backend) const {
  const auto opening = std::async(std::launch::async, [this] {
    const FileDescriptor descriptor(open(get_path().c_str(), O_RDONLY | O_CLOEXEC));
  });
  if (opening.wait_for(kOpenTimeout) == std::future_status::ready) return {};
  return send_command(NBD_CMD_DISCONNECT, backend, [](nl_msg* /*message*/) {});
}

bool KernelDevice::wait_for_dead_connection(std::chrono::milliseconds timeout) const {
  pollfd request{.fd = nl_socket_get_fd(event_socket_.get()), .events = POLLIN};
  if (poll(&request, 1, static_cast<int>(timeout.count())) <= 0) return false;
  recv(request.fd, nullptr, 0, MSG_DONTWAIT);  // The group's only message is NBD_CMD_LINK_DEAD.
  return true;
}

std::string KernelDevice::get_sysfs_path(std::string_view attribute) const {
  return fmt::format("/sys/block/{}/{}", get_name(), attribute);
}

Status KernelDevice::write_attribute(std::string_view attribute, std::string_view value) const {
  const std::string path = get_sysfs_path(attribute);
  if (std::ofstream(path) << value << std::flush) return {};
  return make_errno_error("write", path);
}

Status KernelDevice::send_command(uint8_t command, const std::string& backend,
                                  const std::function<void(nl_msg*)>& add_attributes) const {
  nl_msg* message = nlmsg_alloc();  // nl_send_sync() frees it.
  genlmsg_put(message, NL_AUTO_PORT, NL_AUTO_SEQ, family_id_, 0, 0, command, NBD_GENL_VERSION);
  nla_put_u32(message, NBD_ATTR_INDEX, index_);
  nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
  add_attributes(message);
  int result = nl_send_sync(command_socket_.get(), message);
  // libnl stops at the first message, which for this command is a reply that precedes the ACK.
  if (result >= 0 && command == NBD_CMD_CONNECT) result = nl_wait_for_ack(command_socket_.get());
  if (result >= 0) return {};
  if (result == -NLE_BUSY) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot configure {0}: another process has it open; see 'fuser {0}'",
                      get_path());
  }
  return make_error(ErrorCode::kIoError, "the nbd driver refused to configure {}: {}; see 'dmesg'",
                    get_path(), nl_geterror(result));
}

}  // namespace pairstore
