#pragma once

#include <thread>

#include "base/logger.h"
#include "host/gateway/kernel_device.h"

namespace pairstore {

// Keeps a kernel device connected to the gateway that serves one volume at socket_path. Its methods
// block, so they must not run on an event loop of that gateway.
class DeviceAttachment {
 public:
  DeviceAttachment(const KernelDevice& device, const std::string& volume_name,
                   std::string socket_path);

  // Fails if the device is busy. Precedes the start of the gateway.
  [[nodiscard]] Status check_availability() const;
  // Configures the device, or resumes it if an earlier gateway has left it attached to the volume.
  Status attach_device();
  // Detaches the device, unless it is open. Its requests then wait for the next gateway.
  Status release_device();
  [[nodiscard]] bool is_attached() const { return device_.read_backend() == backend_; }

 private:
  [[nodiscard]] Status connect_device(bool is_reconnection) const;
  void replace_dead_connections(const std::stop_token& stop_token) const;

  const KernelDevice& device_;
  std::string volume_name_;
  std::string backend_;
  std::string socket_path_;
  Logger logger_{"nbd"};
  std::jthread reconnect_thread_;
};

}  // namespace pairstore
