#include "host/gateway/device_attachment.h"

namespace pairstore {
namespace {

constexpr std::string_view kBackendPrefix = "pairstore:";
constexpr std::chrono::milliseconds kPollInterval(100);
// udev opens the device briefly after each writer has closed it.
constexpr std::chrono::milliseconds kDetachTimeout(1000);

}  // namespace

DeviceAttachment::DeviceAttachment(const KernelDevice& device, const std::string& volume_name,
                                   std::string socket_path)
    : device_(device),
      volume_name_(volume_name),
      backend_(fmt::format("{}{}", kBackendPrefix, volume_name)),
      socket_path_(std::move(socket_path)) {}

Status DeviceAttachment::check_availability() const {
  const std::string path = device_.get_path();
  const auto backend = device_.read_backend();
  if (!backend) return {};
  if (!backend->starts_with(kBackendPrefix)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} is busy: another NBD client has connected it; choose another device",
                      path);
  }
  const std::string volume_name = backend->substr(kBackendPrefix.size());
  if (connect_to_gateway(socket_path_)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "{} is busy: a running gateway serves volume '{}' on it; stop that gateway or "
        "choose another device",
        path, volume_name);
  }
  if (backend == backend_) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      "{} is busy: it waits for the gateway of volume '{}'; attach that volume again or "
      "choose another device",
      path, volume_name);
}

Status DeviceAttachment::attach_device() {
  const bool is_reconnection = is_attached();
  if (Status status = connect_device(is_reconnection); !status) return status;
  logger_.log_info("serving {} on {}{}", volume_name_, device_.get_path(),
                   is_reconnection ? ", which was still attached" : "");
  reconnect_thread_ =
      std::jthread(std::bind_front(&DeviceAttachment::replace_dead_connections, this));
  return {};
}

Status DeviceAttachment::release_device() {
  reconnect_thread_ = {};
  if (!is_attached()) return {};
  if (Status status = device_.disconnect_on_last_close(backend_); !status) return status;
  for (auto count = kDetachTimeout / kPollInterval; count > 0 && is_attached(); --count) {
    std::this_thread::sleep_for(kPollInterval);
  }
  if (is_attached()) {
    logger_.log_warning(
        "{0} is in use and stays attached; its I/O waits for 'pairstore attach {1} --device {0}'",
        device_.get_path(), volume_name_);
  } else {
    logger_.log_info("detached {}", device_.get_path());
  }
  return {};
}

Status DeviceAttachment::connect_device(bool is_reconnection) const {
  const auto connection = open_export_connection(socket_path_);
  if (!connection) return forward_error(connection);
  if (!is_reconnection) return device_.configure_device(backend_, *connection);
  if (Status status = device_.replace_connection(backend_, *connection); !status) return status;
  return device_.set_size(backend_, connection->size_bytes);
}

// The driver closes its connection after an error of its own. It may also notice the exit of the
// previous gateway only after attach_device().
void DeviceAttachment::replace_dead_connections(const std::stop_token& stop_token) const {
  Status status;
  while (!stop_token.stop_requested()) {
    const bool is_suspect = device_.wait_for_dead_connection(kPollInterval) || !status;
    if (!is_suspect || !is_attached()) continue;
    const Status previous_status = std::exchange(status, connect_device(/*is_reconnection=*/true));
    if (previous_status && !status) {
      logger_.log_warning("cannot reconnect {}: {}", device_.get_path(), status.error().message);
    }
  }
}

}  // namespace pairstore
