#include "daemon/nodes/status_page.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

#include "runtime/linux/disk_space.h"

namespace pairstore {
namespace {

constexpr int kLayoutVersion = 1;
constexpr size_t kMaxLoopCount = 1024;
constexpr size_t kCacheLineSize = 64;
constexpr uint64_t kLinkReserveSize = kMiB;

std::string get_link_path(const std::string& node_directory) { return node_directory + "/status"; }

// After a crash or a reboot the link may point into an unrelated process that has the same ID. The
// memfd's name shows whether the target is this directory's page without opening it.
Result<std::string> make_memfd_name(const std::string& node_directory) {
  struct stat attributes{};
  if (stat(node_directory.c_str(), &attributes) != 0) {
    return make_errno_error("stat", node_directory);
  }
  return fmt::format("pairstore-status-v{}-{}-{}", kLayoutVersion, attributes.st_dev,
                     attributes.st_ino);
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

// XFS refuses even a symbolic link without free blocks, so a file reserves some for the next start.
Status create_link(const std::string& target_path, const std::string& link_path) {
  const std::string reserve_path = link_path + ".reserve";
  int result = symlink(target_path.c_str(), link_path.c_str());
  if (result != 0 && errno == ENOSPC) {
    std::error_code ignored_error;
    std::filesystem::resize_file(reserve_path, 0, ignored_error);
    result = symlink(target_path.c_str(), link_path.c_str());
  }
  if (result != 0) return make_errno_error("create", link_path);
  // The link may have taken a part of the space.
  for (uint64_t size = kLinkReserveSize; size >= kBlockSize; size /= 2) {
    if (try_allocate_file(reserve_path, size)) break;
  }
  return {};
}

void initialize_robust_mutex(pthread_mutex_t& mutex) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  PAIRSTORE_CHECK(pthread_mutex_init(&mutex, &attributes) == 0);
  pthread_mutexattr_destroy(&attributes);
}

}  // namespace

struct StatusPage::Layout {
  struct alignas(kCacheLineSize) ProgressCounter {
    std::atomic<uint64_t> value;
  };

  pthread_mutex_t liveness_mutex;
  uint64_t incarnation;
  pid_t process_id;
  size_t loop_count;
  std::array<ProgressCounter, kMaxLoopCount> progress_counters;
};

Result<std::unique_ptr<StatusPage>> StatusPage::map_page(const FileDescriptor& file) {
  void* address = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_errno_error("map", "the status page");
  return std::unique_ptr<StatusPage>(new StatusPage(static_cast<Layout*>(address)));
}

Result<std::unique_ptr<StatusPage>> StatusPage::publish(const std::string& node_directory,
                                                        uint64_t incarnation, size_t loop_count) {
  if (loop_count > kMaxLoopCount) {
    return make_error(ErrorCode::kLimitExceeded, "the pair has {} pools, but the limit is {}",
                      loop_count, kMaxLoopCount);
  }
  const auto name = make_memfd_name(node_directory);
  if (!name) return forward_error(name);
  // An old link could point to the new page before it is initialized, so remove the link first.
  const std::string link_path = get_link_path(node_directory);
  unlink(link_path.c_str());
  FileDescriptor file(memfd_create(name->c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // An unallocated page, or a truncation through the link, would raise SIGBUS in both processes.
  if (!file.is_open() || fallocate(file.get(), 0, 0, sizeof(Layout)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return make_errno_error("create", "the status page");
  }
  auto page = map_page(file);
  if (!page) return page;

  Layout& layout = *(*page)->layout_;
  layout.incarnation = incarnation;
  layout.process_id = getpid();
  layout.loop_count = loop_count;
  initialize_robust_mutex(layout.liveness_mutex);
  PAIRSTORE_CHECK(pthread_mutex_lock(&layout.liveness_mutex) == 0);

  const std::string target_path = get_descriptor_path(file);
  (*page)->published_file_ = std::move(file);
  if (Status status = create_link(target_path, link_path); !status) return forward_error(status);
  return page;
}

Result<std::unique_ptr<StatusPage>> StatusPage::attach(const std::string& node_directory) {
  const std::string link_path = get_link_path(node_directory);
  const FileDescriptor target(open(link_path.c_str(), O_PATH | O_CLOEXEC));
  if (!target.is_open() && errno != ENOENT) return make_errno_error("open", link_path);
  const auto name = make_memfd_name(node_directory);
  if (!name) return forward_error(name);

  const std::string target_path = get_descriptor_path(target);
  std::error_code ignored_error;
  if (std::filesystem::read_symlink(target_path, ignored_error) !=
      fmt::format("/memfd:{} (deleted)", *name)) {
    return make_error(ErrorCode::kNotFound, "no controller is running in {}", node_directory);
  }
  const FileDescriptor file(open(target_path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open()) return make_errno_error("open", link_path);
  return map_page(file);
}

StatusPage::~StatusPage() {
  report_exit();
  munmap(layout_, sizeof(Layout));
}

uint64_t StatusPage::get_incarnation() const { return layout_->incarnation; }

pid_t StatusPage::get_process_id() const { return layout_->process_id; }

std::vector<uint64_t> StatusPage::read_progress_counters() const {
  std::vector<uint64_t> counters(std::min(layout_->loop_count, kMaxLoopCount));
  for (size_t index = 0; index < counters.size(); ++index) {
    counters[index] = layout_->progress_counters[index].value.load(std::memory_order_relaxed);
  }
  return counters;
}

std::atomic<uint64_t>& StatusPage::get_progress_counter(size_t loop_index) {
  return layout_->progress_counters[loop_index].value;
}

void StatusPage::report_exit() {
  if (!published_file_.is_open()) return;
  pthread_mutex_unlock(&layout_->liveness_mutex);
  published_file_ = FileDescriptor();
}

bool StatusPage::wait_for_exit(Duration timeout) {
  const timespec deadline = absl::ToTimespec(
      absl::FromChrono(std::chrono::steady_clock::now().time_since_epoch() + timeout));
  const int result = pthread_mutex_clocklock(&layout_->liveness_mutex, CLOCK_MONOTONIC, &deadline);
  if (result == ETIMEDOUT) return false;
  if (result == EOWNERDEAD) pthread_mutex_consistent(&layout_->liveness_mutex);
  pthread_mutex_unlock(&layout_->liveness_mutex);
  return true;
}

}  // namespace pairstore
