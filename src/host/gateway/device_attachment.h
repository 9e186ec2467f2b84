#pragma once

#include <atomic>
#include <thread>

#include "base/logger.h"
#include "host/gateway/kernel_device.h"
#include "protocol/access.pb.h"

namespace pairstore {

// Keeps a kernel device connected to the gateway that serves one volume, and as large as that
// volume. Its methods block, so they must not run on an event loop of that gateway.
class DeviceAttachment {
 public:
  DeviceAttachment(const KernelDevice& device, std::string volume_name);

  [[nodiscard]] std::string get_device_path() const { return device_.get_path(); }
  [[nodiscard]] const std::string& get_socket_path() const { return socket_path_; }

  // Fails if the device is busy. Precedes the start of the gateway.
  [[nodiscard]] Status check_availability() const;
  // Returns the identity that the volume had when an earlier gateway configured the device, or
  // nullopt if the device is free. The identity is empty if release 0.1.0 took part.
  [[nodiscard]] std::optional<proto::VolumeIdentity> read_attached_identity() const;
  // Configures the device for the volume with this identity, or resumes it if an earlier gateway
  // has left it attached. The caller has compared read_attached_identity() with the volume.
  Status attach_device(const proto::VolumeIdentity& identity);
  // Detaches a device that an earlier gateway has left. Returns false if it is open.
  bool detach_unused_device();
  // Detaches the device, unless it is open. Its requests then wait for the next gateway.
  Status release_device();
  [[nodiscard]] bool is_attached() const { return device_.read_backend() == backend_; }
  // Thread-safe, and does not block. If size_bytes is the largest so far, the device grows to it.
  void record_volume_size(uint64_t size_bytes);
  // Never less than the size of the device.
  [[nodiscard]] const std::atomic<uint64_t>& get_volume_size() const { return volume_size_bytes_; }

 private:
  [[nodiscard]] Status detach_on_last_close() const;
  [[nodiscard]] Status connect_device(bool is_reconnection);
  [[nodiscard]] Status grow_device();
  void maintain_device(const std::stop_token& stop_token);

  const KernelDevice& device_;
  std::string volume_name_;
  std::string backend_;
  std::string socket_path_;
  Logger logger_{"nbd"};
  std::atomic<uint64_t> volume_size_bytes_ = 0;
  uint64_t device_size_bytes_ = 0;  // While maintenance_thread_ runs, only it uses this.
  std::jthread maintenance_thread_;
};

}  // namespace pairstore
