#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {

// Memory that one incarnation of a controller shares with its watchdog: a progress counter per
// event loop, and a robust mutex that the controller holds while it serves. The kernel releases
// that mutex before it unmaps a killed process's memory, long before its sockets close.
//
// The page is a memfd, so writeback never stalls a store to it and it cannot outlive a reboot. The
// symbolic link "status" in the controller's directory points to it through /proc.
class StatusPage {
 public:
  // Only the calling thread may call report_exit() on the page or destroy it.
  static Result<std::unique_ptr<StatusPage>> publish(const std::string& node_directory,
                                                     uint64_t incarnation, size_t loop_count);
  // Fails with kNotFound if no running process has published a page for node_directory.
  static Result<std::unique_ptr<StatusPage>> attach(const std::string& node_directory);

  ~StatusPage();

  [[nodiscard]] uint64_t get_incarnation() const;
  [[nodiscard]] pid_t get_process_id() const;
  [[nodiscard]] std::vector<uint64_t> read_progress_counters() const;
  std::atomic<uint64_t>& get_progress_counter(size_t loop_index);

  // Releases a published page. Destruction does the same.
  void report_exit();
  // Returns false if the publisher still holds the page after timeout.
  bool wait_for_exit(Duration timeout);

 private:
  struct Layout;

  explicit StatusPage(Layout* layout) : layout_(layout) {}
  static Result<std::unique_ptr<StatusPage>> map_page(const FileDescriptor& file);

  Layout* layout_;
  FileDescriptor published_file_;  // Valid while this object holds the mutex.
};

}  // namespace pairstore
