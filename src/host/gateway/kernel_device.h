// The netlink and sysfs interfaces of Linux's NBD driver, drivers/block/nbd.c, since Linux 5.14.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/types.h"
#include "host/gateway/export_connection.h"

// NOLINTBEGIN(readability-identifier-naming)
struct nl_msg;
struct nl_sock;
// NOLINTEND(readability-identifier-naming)

namespace pairstore {

// One /dev/nbdN. Not thread-safe. A backend is a string that identifies a device's contents: the
// driver refuses to reconfigure a device whose backend differs from the request's.
class KernelDevice {
 public:
  static Result<KernelDevice> open_driver(const std::string& path);

  [[nodiscard]] std::string get_name() const { return fmt::format("nbd{}", index_); }
  [[nodiscard]] std::string get_path() const { return "/dev/" + get_name(); }
  // Returns nullopt if the device is not configured, and an empty string if it has no backend.
  [[nodiscard]] std::optional<std::string> read_backend() const;

  // Configures the device so that a request never times out, even without a connection.
  [[nodiscard]] Status configure_device(const std::string& backend,
                                        const ExportConnection& connection) const;
  // Has no effect unless the device's connection is dead. Cancels disconnect_on_last_close().
  [[nodiscard]] Status replace_connection(const std::string& backend,
                                          const ExportConnection& connection) const;
  // May wait until the device's requests are answered.
  [[nodiscard]] Status set_size(const std::string& backend, uint64_t size_bytes) const;
  // Takes effect at once if no process or file system has the device open.
  [[nodiscard]] Status disconnect_on_last_close(const std::string& backend) const;
  // For a device without a connection, whose first open waits in a partition scan. If an open does
  // not return, the device is disconnected, which ends the scan.
  [[nodiscard]] Status abort_partition_scan(const std::string& backend) const;
  // Returns whether a connection of any NBD device has died since the last call.
  [[nodiscard]] bool wait_for_dead_connection(std::chrono::milliseconds timeout) const;

 private:
  using NetlinkSocket = std::unique_ptr<nl_sock, void (*)(nl_sock*)>;

  explicit KernelDevice(uint32_t index);

  Status open_netlink_sockets();
  [[nodiscard]] std::string get_sysfs_path(std::string_view attribute) const;
  [[nodiscard]] Status write_attribute(std::string_view attribute, std::string_view value) const;
  [[nodiscard]] Status send_command(uint8_t command, const std::string& backend,
                                    const std::function<void(nl_msg*)>& add_attributes) const;

  uint32_t index_;
  int family_id_ = 0;
  NetlinkSocket command_socket_;
  NetlinkSocket event_socket_;
};

}  // namespace pairstore
