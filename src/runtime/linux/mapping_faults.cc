#include "runtime/linux/mapping_faults.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <array>
#include <atomic>
#include <csignal>

#include "runtime/linux/disk_space.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_allocation.h"

namespace pairstore {
namespace {

// A pair has at most 1,024 pools. A mapping without an element gets the default action.
// NOLINTNEXTLINE(*-avoid-non-const-global-variables): a signal handler has no other context.
std::array<std::atomic<const MappingFaultReporter*>, 2048> fault_reporters;

void handle_bus_error(int /*signal_number*/, siginfo_t* details, void* /*context*/) {
  for (const auto& element : fault_reporters) {
    if (const MappingFaultReporter* reporter = element) reporter->exit_if_mapped(details->si_addr);
  }
  std::ignore = std::signal(SIGBUS, SIG_DFL);
  std::ignore = std::raise(SIGBUS);
}

bool replace_reporter(const MappingFaultReporter* old_value,
                      const MappingFaultReporter* new_value) {
  return std::ranges::any_of(fault_reporters, [&](auto& element) {
    const MappingFaultReporter* expected = old_value;
    return element.compare_exchange_strong(expected, new_value);
  });
}

// Btrfs applies the attribute only to an empty file. Other file systems refuse it.
void request_overwrites_in_place(const FileDescriptor& file) {
  int flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace

Status allocate_mapped_range(const FileDescriptor& file, const std::string& path, uint64_t offset,
                             size_t length) {
  if (is_copy_on_write(file)) request_overwrites_in_place(file);
  if (const int error_number = allocate_file_range(file, 0, offset, length); error_number != 0) {
    return make_errno_error(fmt::format("allocate {} bytes in", length), path, error_number);
  }
  if (!is_copy_on_write(file)) return {};

  const uint64_t free_bytes = measure_free_bytes(path);
  const off_t file_size = lseek(file.get(), 0, SEEK_END);
  if (std::cmp_greater_equal(free_bytes, file_size)) return {};
  return make_error(ErrorCode::kNoSpace,
                    "{} is on a copy-on-write file system with {} bytes free, but overwriting it "
                    "needs {}; free space, or move the file to ext4 or XFS",
                    path, free_bytes, file_size);
}

MappingFaultReporter::MappingFaultReporter(const std::string& path, ByteSpan mapping)
    : message_(fmt::format(
          "error: cannot access {}: the file was truncated, or its file system is full or has "
          "failed; exiting, so that the partner takes over. Free space and start the controller\n",
          path)),
      mapping_(mapping) {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
  replace_reporter(nullptr, this);
}

MappingFaultReporter::~MappingFaultReporter() { replace_reporter(this, nullptr); }

void MappingFaultReporter::exit_if_mapped(const void* address) const {
  if (address < mapping_.data() || address >= std::to_address(mapping_.end())) return;
  std::ignore = write(STDERR_FILENO, message_.data(), message_.size());
  _exit(EXIT_FAILURE);
}

}  // namespace pairstore
