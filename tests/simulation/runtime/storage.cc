#include "simulation/runtime/storage.h"

#include <algorithm>

#include "base/rate_limiter.h"

namespace pairstore::simulation {

// An operation takes effect after its latency, even if the process is frozen. Its callback then
// runs from the event loop.
class Storage::OpenFile final : public DiskFile {
 public:
  OpenFile(Storage& storage, EventLoop& loop, const std::string& path)
      : storage_(storage), loop_(loop), path_(path), file_(storage.files_.at(path)) {
    storage_.open_files_.push_back(this);
  }
  // A second handle, even if the path now names another file.
  OpenFile(const OpenFile& original, EventLoop& loop)
      : storage_(original.storage_), loop_(loop), path_(original.path_), file_(original.file_) {
    storage_.open_files_.push_back(this);
  }
  ~OpenFile() override { close(); }

  [[nodiscard]] uint64_t get_size() const override { return file_->get_size(); }

  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) override {
    start_operation({.execute = &OpenFile::execute_read,
                     .offset = offset,
                     .length = length,
                     .on_complete = std::move(on_complete)});
  }

  void write(uint64_t offset, ByteSpan data, Durability durability,
             Callback<Status> on_complete) override {
    start_operation({.execute = &OpenFile::execute_write,
                     .offset = offset,
                     .length = data.size(),
                     .data = copy_bytes(data),
                     .durability = durability,
                     .tag = std::exchange(storage_.next_write_tag_, 0),
                     .on_complete = adapt_status_callback(std::move(on_complete))});
  }

  void sync(Callback<Status> on_complete) override {
    start_operation({.execute = &OpenFile::execute_sync,
                     .file_version = file_->get_version(),
                     .on_complete = adapt_status_callback(std::move(on_complete))});
  }

  Status extend(uint64_t size_bytes, DiskAllocation /*allocation*/) override {
    file_->extend(size_bytes);
    return {};
  }

  [[nodiscard]] bool belongs_to(const EventLoop& loop) const { return &loop == &loop_; }
  [[nodiscard]] bool refers_to(const SimulatedFile& file) const { return &file == file_.get(); }

  void resume_stalled_operations() {
    for (const uint64_t id : std::exchange(stalled_ids_, {})) schedule_execution(id);
  }

  // Each write in progress is applied in full, in part or not at all.
  void close() {
    lifetime_.reset();
    std::erase(storage_.open_files_, this);
    for (const auto& [id, operation] : std::exchange(operations_, {})) {
      if (operation.execute == &OpenFile::execute_write && is_in_range(operation)) {
        apply_interrupted_write(operation);
      }
    }
  }

 private:
  struct Operation {
    Status (OpenFile::*execute)(Operation&) = nullptr;  // Null once executed.
    uint64_t offset = 0;
    size_t length = 0;
    Bytes data;
    Durability durability = Durability::kVolatile;
    uint64_t tag = 0;
    uint64_t file_version = 0;
    Callback<Result<ByteSpan>> on_complete;
  };

  static Callback<Result<ByteSpan>> adapt_status_callback(Callback<Status> on_complete) {
    return [on_complete = std::move(on_complete)](const Result<ByteSpan>& result) mutable {
      on_complete(result ? Status() : forward_error(result));
    };
  }

  Random& get_random() { return storage_.scheduler_.get_random(); }

  [[nodiscard]] bool is_in_range(const Operation& operation) const {
    return operation.offset <= get_size() && operation.length <= get_size() - operation.offset;
  }

  void start_operation(Operation operation) {
    PAIRSTORE_CHECK(operation.offset % kBlockSize == 0 && operation.length % kBlockSize == 0);
    if (!lifetime_) return;
    operations_.emplace(++last_id_, std::move(operation));
    schedule_execution(last_id_);
  }

  void schedule_execution(uint64_t id) {
    const Duration delay = storage_.enqueue_transfer(path_, operations_.at(id).length) +
                           get_random().draw_duration(storage_.conditions_.latency);
    storage_.scheduler_.schedule_event(
        delay, [this, id, rate = storage_.conditions_.bytes_per_second,
                lifetime = std::weak_ptr(lifetime_)] {
          if (lifetime.expired()) return;
          // A drop in the rate also applies to the transfers that are already in the device.
          const uint64_t current_rate = storage_.conditions_.bytes_per_second;
          if (current_rate > 0 && current_rate < rate) {
            schedule_execution(id);
          } else {
            execute_operation(id);
          }
        });
  }

  void execute_operation(uint64_t id) {
    if (storage_.is_stalled_) {
      stalled_ids_.push_back(id);
      return;
    }
    Operation& operation = operations_.at(id);
    const Status status =
        is_in_range(operation)
            ? (this->*std::exchange(operation.execute, nullptr))(operation)
            : make_error(ErrorCode::kIoError, "{}: offset {} plus length {} exceeds the size {}",
                         path_, operation.offset, operation.length, get_size());
    loop_.post_event([this, id, status, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired()) return;
      Operation completed = std::move(operations_.extract(id).mapped());
      completed.on_complete(status ? Result<ByteSpan>(completed.data) : forward_error(status));
    });
  }

  Status execute_read(Operation& operation) {
    operation.data = file_->read_bytes(operation.offset, operation.length);
    storage_.read_bytes_[path_] += operation.length;
    const DiskConditions& conditions = storage_.conditions_;
    const bool is_unreadable =
        operation.offset < conditions.unreadable_end_offset &&
        operation.offset + operation.length > conditions.unreadable_begin_offset;
    return storage_.draw_status(path_, is_unreadable ? 1 : conditions.read_failure_probability);
  }

  Status execute_write(Operation& operation) {
    const bool is_durable = operation.durability == Durability::kDurable;
    Status status = storage_.draw_status(path_, storage_.conditions_.write_failure_probability);
    if (status && is_durable) {
      status = storage_.draw_status(path_, storage_.conditions_.sync_failure_probability);
    }
    if (!status) {
      apply_interrupted_write(operation);
      return status;
    }
    if (is_durable) {
      apply_write(operation, operation.length);
      file_->sync_range(operation.offset, operation.length);
    } else {
      apply_volatile_write(operation);
    }
    return {};
  }

  void apply_volatile_write(Operation& operation) {
    const DiskConditions& conditions = storage_.conditions_;
    const auto previous_offset = std::exchange(last_volatile_write_offset_, operation.offset);
    if (!storage_.draw_status(path_, conditions.lost_write_probability)) return;
    if (previous_offset && !storage_.draw_status(path_, conditions.misdirected_write_probability)) {
      operation.offset = std::min(*previous_offset, get_size() - operation.length);
    }
    apply_write(operation, operation.length);
  }

  Status execute_sync(Operation& operation) {
    Status status = storage_.draw_status(path_, storage_.conditions_.sync_failure_probability);
    if (status) {
      file_->sync_through_version(operation.file_version);
    } else {
      file_->lose_unsynced_writes(get_random());
    }
    return status;
  }

  void apply_interrupted_write(const Operation& operation) {
    const size_t partial_length =
        align_down(get_random().draw_between(0, operation.length), kBlockSize);
    const auto length = get_random().choose_value<size_t>({0, partial_length, operation.length});
    if (length > 0) apply_write(operation, length);
  }

  void apply_write(const Operation& operation, size_t length) {
    const ByteSpan data = ByteSpan(operation.data).first(length);
    file_->write_pages(operation.offset, data);
    storage_.observed_write_tag_ = operation.tag;
    if (storage_.write_observer_) storage_.write_observer_(path_, operation.offset, data);
  }

  Storage& storage_;
  EventLoop& loop_;
  std::string path_;
  std::shared_ptr<SimulatedFile> file_;
  std::map<uint64_t, Operation> operations_;
  std::vector<uint64_t> stalled_ids_;
  uint64_t last_id_ = 0;
  std::optional<uint64_t> last_volatile_write_offset_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Null once closed.
};

class Storage::Mapping final : public MappedRegion {
 public:
  Mapping(Storage& storage, const std::string& path, uint64_t offset, size_t length)
      : storage_(storage),
        path_(path),
        file_(storage.files_.at(path)),
        offset_(offset),
        bytes_(file_->map_range(offset, length)) {}

  [[nodiscard]] MutableByteSpan get_bytes() override { return bytes_; }

  Status sync(size_t length) override {
    PAIRSTORE_CHECK(length <= bytes_.size());
    Status status = storage_.draw_status(path_, storage_.conditions_.sync_failure_probability);
    if (status) file_->sync_range(offset_, length);
    return status;
  }

 private:
  Storage& storage_;
  std::string path_;
  std::shared_ptr<SimulatedFile> file_;
  uint64_t offset_;
  MutableByteSpan bytes_;
};

void Storage::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  for (OpenFile* file : open_files_) file->resume_stalled_operations();
}

std::vector<std::string> Storage::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, file] : files_) paths.push_back(path);
  return paths;
}

StorageSnapshot Storage::take_snapshot() {
  StorageSnapshot snapshot;
  for (const auto& [path, file] : files_) snapshot[path] = file->take_snapshot();
  return snapshot;
}

void Storage::restore_file(const std::string& path, const FileSnapshot& snapshot) {
  files_[path] = std::make_shared<SimulatedFile>(snapshot);
}

void Storage::restore_snapshot(const StorageSnapshot& snapshot) {
  remove_all_files();
  for (const auto& [path, file] : snapshot) restore_file(path, file);
}

Result<std::unique_ptr<DiskFile>> Storage::open_disk_file(EventLoop& loop, const std::string& path,
                                                          uint64_t size_if_created) {
  if (const auto substitute = substitutes_.find(path); substitute != substitutes_.end()) {
    const std::string substitute_path = path + std::string(kSubstituteSuffix);
    restore_file(substitute_path, substitute->second);
    return std::make_unique<OpenFile>(*this, loop, substitute_path);
  }
  if (!files_.contains(path)) restore_file(path, {.size = size_if_created});
  for (const OpenFile* file : open_files_) {
    if (file->refers_to(get_file(path)) && !file->belongs_to(loop)) {
      return make_error(ErrorCode::kUnavailable, "{} is locked by another process", path);
    }
  }
  return std::make_unique<OpenFile>(*this, loop, path);
}

std::unique_ptr<DiskFile> Storage::duplicate_disk_file(EventLoop& loop, const DiskFile& file) {
  return std::make_unique<OpenFile>(dynamic_cast<const OpenFile&>(file), loop);
}

std::unique_ptr<MappedRegion> Storage::map_file(const std::string& path, uint64_t offset,
                                                size_t length) {
  if (!files_.contains(path)) restore_file(path, {});
  return std::make_unique<Mapping>(*this, path, offset, length);
}

void Storage::close_files(const EventLoop& loop) {
  // Closing a file destroys callbacks, which may own other files.
  while (true) {
    const auto file = std::ranges::find_if(
        open_files_, [&](const OpenFile* candidate) { return candidate->belongs_to(loop); });
    if (file == open_files_.end()) return;
    (*file)->close();
  }
}

void Storage::lose_unsynced_writes() {
  for (const auto& [path, file] : files_) file->lose_unsynced_writes(scheduler_.get_random());
}

Duration Storage::enqueue_transfer(const std::string& path, size_t length) {
  if (conditions_.bytes_per_second == 0 || !path.contains(conditions_.limited_path_substring)) {
    return {};
  }
  const Duration now = scheduler_.get_elapsed_time();
  transfer_end_time_ =
      std::max(transfer_end_time_, now) + divide_by_rate(length, conditions_.bytes_per_second);
  return transfer_end_time_ - now;
}

Status Storage::draw_status(const std::string& path, double failure_probability) {
  if (path.contains(conditions_.failing_path_substring) &&
      scheduler_.get_random().draw_bool(failure_probability)) {
    return make_error(ErrorCode::kIoError, "{}: simulated I/O error", path);
  }
  return {};
}

}  // namespace pairstore::simulation
