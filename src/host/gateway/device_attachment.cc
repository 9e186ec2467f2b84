#include "host/gateway/device_attachment.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "host/gateway/gateway_identity.h"
#include "protocol/volume_identity.h"

namespace pairstore {
namespace {

constexpr std::string_view kBackendPrefix = "pairstore:";
constexpr std::chrono::milliseconds kPollInterval(100);
// udev opens the device briefly after each writer has closed it.
constexpr std::chrono::milliseconds kDetachTimeout(1000);

// A backend is pairstore:NAME:UUID:CONTENT_ID. Release 0.1.0 wrote pairstore:NAME.
std::string format_backend(const std::string& volume_name, const proto::VolumeIdentity& identity) {
  const std::string backend = fmt::format("{}{}", kBackendPrefix, volume_name);
  if (identity.uuid().empty()) return backend;
  return fmt::format("{}:{}:{}", backend, format_volume_uuid(identity), identity.content_id());
}

// Returns NAME, UUID and CONTENT_ID, which are empty if absent.
std::vector<std::string> split_backend(const std::string& backend) {
  std::vector<std::string> fields = absl::StrSplit(backend.substr(kBackendPrefix.size()), ':');
  fields.resize(3);
  return fields;
}

}  // namespace

DeviceAttachment::DeviceAttachment(const KernelDevice& device, std::string volume_name)
    : device_(device),
      volume_name_(std::move(volume_name)),
      socket_path_(make_device_socket_path(device.get_name())) {}

Status DeviceAttachment::check_availability() const {
  const std::string path = device_.get_path();
  const auto backend = device_.read_backend();
  if (!backend) return {};
  if (!backend->starts_with(kBackendPrefix)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} is busy: another NBD client has connected it; choose another device",
                      path);
  }
  const std::string volume_name = split_backend(*backend).front();
  if (connect_to_gateway(socket_path_)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "{} is busy: a running gateway serves volume '{}' on it; stop that gateway or "
        "choose another device",
        path, volume_name);
  }
  if (volume_name == volume_name_) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      "{} is busy: it waits for the gateway of volume '{}'; attach that volume again or "
      "choose another device",
      path, volume_name);
}

std::optional<proto::VolumeIdentity> DeviceAttachment::read_attached_identity() const {
  const auto backend = device_.read_backend();
  if (!backend || !backend->starts_with(kBackendPrefix)) return std::nullopt;
  const std::vector<std::string> fields = split_backend(*backend);
  proto::VolumeIdentity identity;
  identity.set_uuid(Uuid::from_text(fields[1]).value_or(Uuid()).to_bytes());
  uint64_t content_id = 0;
  if (absl::SimpleAtoi(fields[2], &content_id)) identity.set_content_id(content_id);
  return identity;
}

Status DeviceAttachment::attach_device(const proto::VolumeIdentity& identity) {
  const auto attached_identity = read_attached_identity();
  const bool is_reconnection = attached_identity.has_value();
  backend_ = format_backend(volume_name_, attached_identity.value_or(identity));
  if (Status status = connect_device(is_reconnection); !status) return status;
  logger_.log_info("serving {} on {}{}", volume_name_, device_.get_path(),
                   is_reconnection ? ", which was still attached" : "");
  maintenance_thread_ = std::jthread(std::bind_front(&DeviceAttachment::maintain_device, this));
  return {};
}

Status DeviceAttachment::release_device() {
  maintenance_thread_ = {};
  if (!is_attached()) return {};
  if (Status status = detach_on_last_close(); !status) return status;
  if (is_attached()) {
    logger_.log_warning(
        "{0} is in use and stays attached; its I/O waits for 'pairstore attach {1} --device {0}'",
        device_.get_path(), volume_name_);
  } else {
    logger_.log_info("detached {}", device_.get_path());
  }
  return {};
}

bool DeviceAttachment::detach_unused_device() {
  backend_ = device_.read_backend().value_or("");
  Status status = device_.abort_partition_scan(backend_);
  if (status && is_attached()) status = detach_on_last_close();
  return status && !is_attached();
}

void DeviceAttachment::record_volume_size(uint64_t size_bytes) {
  uint64_t known_size = volume_size_bytes_;
  while (known_size < size_bytes &&
         !volume_size_bytes_.compare_exchange_weak(known_size, size_bytes)) {
  }
}

Status DeviceAttachment::detach_on_last_close() const {
  if (Status status = device_.disconnect_on_last_close(backend_); !status) return status;
  for (auto count = kDetachTimeout / kPollInterval; count > 0 && is_attached(); --count) {
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Status DeviceAttachment::connect_device(bool is_reconnection) {
  const auto connection = open_export_connection(socket_path_);
  if (!connection) return forward_error(connection);
  record_volume_size(connection->size_bytes);  // The driver may keep an older connection.
  device_size_bytes_ = connection->size_bytes;
  if (!is_reconnection) return device_.configure_device(backend_, *connection);
  if (Status status = device_.replace_connection(backend_, *connection); !status) return status;
  return device_.set_size(backend_, device_size_bytes_);
}

Status DeviceAttachment::grow_device() {
  device_size_bytes_ = volume_size_bytes_;
  Status status = device_.set_size(backend_, device_size_bytes_);
  if (status) logger_.log_info("resized {} to {} bytes", device_.get_path(), device_size_bytes_);
  return status;
}

// The driver closes its connection after an error of its own. It may also notice the exit of the
// previous gateway only after attach_device(). A reconnection sets the size too, so it is the retry
// after either kind of failure.
void DeviceAttachment::maintain_device(const std::stop_token& stop_token) {
  Status status;
  while (!stop_token.stop_requested()) {
    const bool is_suspect = device_.wait_for_dead_connection(kPollInterval) || !status;
    const bool has_grown = volume_size_bytes_ > device_size_bytes_;
    if ((!is_suspect && !has_grown) || !is_attached()) continue;
    const Status previous_status = std::exchange(
        status, is_suspect ? connect_device(/*is_reconnection=*/true) : grow_device());
    if (previous_status && !status) {
      logger_.log_warning("cannot {} {}: {}", is_suspect ? "reconnect" : "resize",
                          device_.get_path(), status.error().message);
    }
  }
}

}  // namespace pairstore
