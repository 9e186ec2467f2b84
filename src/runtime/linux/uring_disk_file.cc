#include "runtime/linux/uring_disk_file.h"

#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <deque>

#include "base/lifetime_guard.h"
#include "runtime/linux/block_devices.h"
#include "runtime/linux/disk_space.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_allocation.h"
#include "runtime/linux/files.h"
#include "runtime/linux/mapped_file_monitor.h"
#include "runtime/linux/transfer_progress.h"

namespace pairstore {
namespace {

constexpr unsigned kQueueDepth = 128;

enum class OperationType : uint8_t { kRead, kWrite, kDurableWrite, kSync };

struct Operation {
  OperationType type{};
  uint64_t offset = 0;
  size_t length = 0;
  BufferPool::Buffer buffer;
  Callback<Result<ByteSpan>> on_read;  // For kRead.
  Callback<Status> on_status;          // For the other types.
  TransferProgress progress;
};

using NextStep = TransferProgress::NextStep;

void prepare_entry(io_uring_sqe* entry, int descriptor, const Operation& operation) {
  if (operation.type == OperationType::kSync) {
    io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
    return;
  }
  const size_t skipped_size = operation.progress.get_completed_size();
  io_uring_prep_rw(operation.type == OperationType::kRead ? IORING_OP_READ : IORING_OP_WRITE, entry,
                   descriptor, operation.buffer.get() + skipped_size,
                   operation.length - skipped_size, operation.offset + skipped_size);
  if (operation.type == OperationType::kDurableWrite) entry->rw_flags = RWF_DSYNC;
}

// Returns the result that io_uring would give on tmpfs, where a sync does nothing.
int execute_directly(int descriptor, const Operation& operation, ByteSpan data) {
  if (operation.type == OperationType::kSync) return 0;
  const size_t skipped_size = operation.progress.get_completed_size();
  const auto offset = static_cast<off_t>(operation.offset + skipped_size);
  const size_t length = operation.length - skipped_size;
  const ssize_t result =
      operation.type == OperationType::kRead
          ? pread(descriptor, operation.buffer.get() + skipped_size, length, offset)
          : pwrite(descriptor, data.data() + skipped_size, length, offset);
  return result < 0 ? -errno : static_cast<int>(result);
}

Status check_result(const Operation& operation, const std::string& path) {
  const int result = operation.progress.get_last_result();
  const size_t completed_size = operation.progress.get_completed_size();
  if (result >= 0 && completed_size == operation.length) return {};
  const std::string cause =
      result < 0 ? describe_errno(-result)
                 : fmt::format("only {} bytes were transferred", completed_size + result);
  if (operation.type == OperationType::kSync) {
    return make_error(ErrorCode::kIoError, "cannot sync {}: {}", path, cause);
  }
  return make_error(ErrorCode::kIoError, "cannot {} {} bytes at offset {} of {}: {}",
                    operation.type == OperationType::kRead ? "read" : "write", operation.length,
                    operation.offset, path, cause);
}

void run_callback(Operation& operation, Status status) {
  if (operation.type != OperationType::kRead) {
    operation.on_status(std::move(status));
  } else if (status) {
    operation.on_read(ByteSpan(operation.buffer.get(), operation.length));
  } else {
    operation.on_read(forward_error(status));
  }
}

class UringDiskFile final : public DiskFile, private EventSource {
 public:
  UringDiskFile(EventLoop& loop, LockedFile file, const io_uring& ring)
      : EventSource(loop),
        buffer_pool_(loop.get_disk_buffer_pool()),
        file_(std::move(file)),
        ring_(ring),
        entry_flags_(is_on_fuse(file_.descriptor) ? IOSQE_ASYNC : 0),
        is_in_memory_(is_on_tmpfs(file_.descriptor)),
        completion_timer_(loop.get_clock().create_timer([this] { complete_direct_operations(); })),
        retry_timer_(loop.get_clock().create_timer([this] { queue_delayed_operations(); })) {}

  ~UringDiskFile() override {
    stop_watching();
    while (ring_operation_count_ > 0) {  // The kernel still uses their buffers.
      io_uring_submit_and_wait(&ring_, 1);
      take_completed_operations();
    }
    io_uring_queue_exit(&ring_);
  }

  Status watch_completions() { return start_watching(ring_.ring_fd, EPOLLIN); }

  [[nodiscard]] uint64_t get_size() const override { return file_.size_bytes; }
  [[nodiscard]] const LockedFile& get_locked_file() const { return file_; }

  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) override {
    start_operation({.type = OperationType::kRead,
                     .offset = offset,
                     .length = length,
                     .on_read = std::move(on_complete)});
  }

  void write(uint64_t offset, ByteSpan data, Durability durability,
             Callback<Status> on_complete) override {
    const auto type =
        durability == Durability::kDurable ? OperationType::kDurableWrite : OperationType::kWrite;
    start_operation({.type = type,
                     .offset = offset,
                     .length = data.size(),
                     .on_status = std::move(on_complete)},
                    data);
  }

  void sync(Callback<Status> on_complete) override {
    start_operation({.type = OperationType::kSync, .on_status = std::move(on_complete)});
  }

  void allocate_space() override { fill_holes(file_); }

  Status extend(uint64_t size_bytes, DiskAllocation allocation) override {
    if (Status status = check_intact(); !status) return status;
    if (file_.is_device) return adopt_device_size(size_bytes);
    const uint64_t new_size = std::max(size_bytes, file_.size_bytes);
    if (allocation != DiskAllocation::kSparse) {
      if (Status status = reserve_disk_space(file_, new_size, allocation); !status) return status;
    }
    return size_bytes <= file_.size_bytes ? Status() : set_size(size_bytes);
  }

  Status truncate(uint64_t size_bytes) override {
    return size_bytes >= file_.size_bytes ? Status() : set_size(size_bytes);
  }

  [[nodiscard]] Status check_intact() const override {
    return file_status_ ? check_file_intact(file_) : file_status_;
  }

  Status check_path() override {
    if (!path_monitor_) {
      FileDescriptor duplicate(fcntl(file_.descriptor.get(), F_DUPFD_CLOEXEC, 0));
      if (!duplicate.is_open()) return make_errno_error("duplicate the descriptor of", file_.path);
      path_monitor_.emplace(std::move(duplicate), file_.path, /*end_offset=*/std::nullopt);
    }
    return path_monitor_->get_status();
  }

 private:
  Status adopt_device_size(uint64_t min_size_bytes) {
    const Result<uint64_t> size_bytes = measure_device_size(file_);
    if (!size_bytes) return forward_error(size_bytes);
    file_.size_bytes = std::max(file_.size_bytes, *size_bytes);
    return DiskFile::extend(min_size_bytes, DiskAllocation::kSparse);
  }

  Status set_size(uint64_t size_bytes) {
    const int descriptor = file_.descriptor.get();
    if (ftruncate(descriptor, static_cast<off_t>(size_bytes)) != 0 || fsync(descriptor) != 0) {
      return make_errno_error("set the size of", file_.path);
    }
    file_.size_bytes = size_bytes;
    return {};
  }

  // data is the payload of a write.
  void start_operation(Operation operation, ByteSpan data = {}) {
    PAIRSTORE_CHECK(operation.offset % kBlockSize == 0);
    PAIRSTORE_CHECK(operation.length % kBlockSize == 0);
    PAIRSTORE_CHECK(operation.offset <= get_size());
    PAIRSTORE_CHECK(operation.length <= get_size() - operation.offset);
    if (is_in_memory_) {
      if (operation.type != OperationType::kRead) transfer_directly(operation, data);
      direct_operations_.push_back(std::move(operation));
      if (!completion_timer_->is_pending()) completion_timer_->start(kYieldDelay);
      return;
    }
    operation.buffer = buffer_pool_.acquire_buffer(operation.length);
    std::copy_n(data.data(), data.size(), operation.buffer.get());
    queued_operations_.push_back(std::make_unique<Operation>(std::move(operation)));
    schedule_flush();
  }

  void transfer_directly(Operation& operation, ByteSpan data) {
    NextStep step = file_status_ ? NextStep::kContinue : NextStep::kFinish;
    while (step != NextStep::kFinish) {
      const int result = execute_directly(file_.descriptor.get(), operation, data);
      step = operation.progress.record_result(result, operation.length);
    }
  }

  // Each read runs just before its callback, so all use one buffer, which stays in the CPU's cache.
  void complete_direct_operations() {
    if (file_status_) file_status_ = check_file_intact(file_);
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    std::vector<Operation> operations = std::exchange(direct_operations_, {});
    for (Operation& operation : operations) {
      if (operation.type == OperationType::kRead) {
        operation.buffer = buffer_pool_.acquire_buffer(operation.length);
        transfer_directly(operation, {});
      }
      run_callback(operation, get_result(operation));
      if (lifetime.expired()) return;
      operation.buffer.reset();
    }
    operations.clear();
    if (direct_operations_.empty()) direct_operations_.swap(operations);  // Keeps the capacity.
  }

  [[nodiscard]] Status get_result(const Operation& operation) const {
    return file_status_ ? check_result(operation, file_.path) : file_status_;
  }

  void queue_delayed_operations() {
    for (auto& operation : std::exchange(delayed_operations_, {})) {
      queued_operations_.push_back(std::move(operation));
    }
    schedule_flush();
  }

  void flush_output() override {
    for (; !queued_operations_.empty() && ring_operation_count_ < kQueueDepth;
         ++ring_operation_count_) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      PAIRSTORE_CHECK(entry != nullptr);
      if (file_status_) {
        prepare_entry(entry, file_.descriptor.get(), *queued_operations_.front());
      } else {
        io_uring_prep_nop(entry);
      }
      // In a kernel thread, an operation may wait for the resource that it lacked.
      const bool would_block = queued_operations_.front()->progress.get_last_result() == -EAGAIN;
      io_uring_sqe_set_flags(entry, would_block ? IOSQE_ASYNC : entry_flags_);
      io_uring_sqe_set_data(entry, queued_operations_.front().release());
      queued_operations_.pop_front();
    }
    io_uring_submit(&ring_);
    // The kernel takes only some of the entries when it is short of memory.
    if (io_uring_sq_ready(&ring_) > 0) schedule_flush();
  }

  void handle_events(uint32_t /*epoll_events*/) override {
    const auto operations = take_completed_operations();
    if (!queued_operations_.empty()) schedule_flush();
    if (!delayed_operations_.empty() && !retry_timer_->is_pending()) {
      retry_timer_->start(TransferProgress::kRetryDelay);
    }
    run_callbacks(operations);
  }

  void run_callbacks(const std::vector<std::unique_ptr<Operation>>& operations) {
    if (file_status_) file_status_ = check_file_intact(file_);
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    for (const auto& operation : operations) {
      if (lifetime.expired()) return;
      run_callback(*operation, get_result(*operation));
    }
  }

  // Returns the finished operations, and keeps the others for another attempt.
  std::vector<std::unique_ptr<Operation>> take_completed_operations() {
    std::array<io_uring_cqe*, kQueueDepth> entries{};
    const unsigned count = io_uring_peek_batch_cqe(&ring_, entries.data(), entries.size());
    std::vector<std::unique_ptr<Operation>> operations;
    operations.reserve(count);
    for (const io_uring_cqe* entry : std::span(entries).first(count)) {
      std::unique_ptr<Operation> operation(static_cast<Operation*>(io_uring_cqe_get_data(entry)));
      switch (operation->progress.record_result(entry->res, operation->length)) {
        case NextStep::kFinish:
          operations.push_back(std::move(operation));
          break;
        case NextStep::kContinue:
          queued_operations_.push_front(std::move(operation));
          break;
        case NextStep::kRetry:
          delayed_operations_.push_back(std::move(operation));
          break;
      }
    }
    io_uring_cq_advance(&ring_, count);
    ring_operation_count_ -= count;
    return operations;
  }

  BufferPool& buffer_pool_;
  LockedFile file_;
  Status file_status_;  // An error from the time the file is found removed or truncated.
  io_uring ring_;       // Each entry owns the Operation in its user data.
  unsigned ring_operation_count_ = 0;
  std::deque<std::unique_ptr<Operation>> queued_operations_;
  // FUSE ignores IOCB_NOWAIT. Without IOSQE_ASYNC, io_uring_submit() waits for its transfers.
  unsigned entry_flags_;
  // io_uring passes each operation on tmpfs to a kernel thread, although none can wait for a
  // device.
  bool is_in_memory_;
  std::vector<Operation> direct_operations_;  // Not reported yet. All but the reads are executed.
  std::unique_ptr<Timer> completion_timer_;
  std::vector<std::unique_ptr<Operation>> delayed_operations_;  // They wait for retry_timer_.
  std::unique_ptr<Timer> retry_timer_;
  std::optional<MappedFileMonitor> path_monitor_;
  LifetimeGuard lifetime_;
};

Result<std::unique_ptr<DiskFile>> create_uring_disk_file(EventLoop& loop, LockedFile file) {
  io_uring ring{};
  if (const int result = io_uring_queue_init(kQueueDepth, &ring, 0); result < 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot create an io_uring for {}: {}; check the sysctl "
                      "kernel.io_uring_disabled, the seccomp profile and `ulimit -l`",
                      file.path, describe_errno(-result));
  }
  auto disk_file = std::make_unique<UringDiskFile>(loop, std::move(file), ring);
  if (auto status = disk_file->watch_completions(); !status) return forward_error(status);
  return disk_file;
}

}  // namespace

Result<std::unique_ptr<DiskFile>> open_uring_disk_file(EventLoop& loop, const std::string& path,
                                                       uint64_t size_if_created) {
  auto file = open_locked_file(path, size_if_created);
  if (!file) return forward_error(file);
  return create_uring_disk_file(loop, std::move(*file));
}

Result<std::unique_ptr<DiskFile>> open_uring_device(EventLoop& loop, const std::string& path,
                                                    DeviceAccess access) {
  auto device = open_block_device(path, access);
  if (!device) return forward_error(device);
  return create_uring_disk_file(loop, std::move(*device));
}

Result<std::unique_ptr<DiskFile>> duplicate_uring_disk_file(EventLoop& loop, const DiskFile& file) {
  const LockedFile& original = dynamic_cast<const UringDiskFile&>(file).get_locked_file();
  // Unlike a second open(), this holds the lock until the last operation on either handle has
  // ended.
  FileDescriptor descriptor(fcntl(original.descriptor.get(), F_DUPFD_CLOEXEC, 0));
  if (descriptor.get() < 0) return make_errno_error("duplicate the descriptor of", original.path);
  return create_uring_disk_file(loop, {original.path, std::move(descriptor), original.size_bytes});
}

}  // namespace pairstore
