#include "shelf/server/shelf_disk.h"

#include "base/logger.h"
#include "base/test_hooks.h"
#include "protocol/frame.h"
#include "protocol/shelf_protocol.h"

namespace pairstore {
namespace {

// A disk is empty if this many leading bytes are zero. It covers the whole mailbox disk.
constexpr uint64_t kEmptyCheckSize = 256 * kKiB;
constexpr int kStallChecksPerTimeout = 8;

// A data shelf's log disk is only a placeholder.
bool holds_log(const ShelfDiskConfig& config) {
  return config.disk_index == kLogDiskIndex && config.size_bytes > kEmptyCheckSize;
}

}  // namespace

std::optional<proto::DiskLabel> parse_disk_label(ByteSpan label_slots) {
  const auto value = SlotPair(kLabelMagic, kBlockSize).load_value(label_slots);
  auto label = parse_message<proto::DiskLabel>(value.value_or(std::nullopt).value_or(ByteSpan()));
  return label && label->disk_id() != 0 ? label : std::nullopt;
}

Status check_transfer_range(uint64_t offset, uint64_t length, uint64_t size_bytes,
                            std::string_view path) {
  if (offset % kBlockSize != 0 || length % kBlockSize != 0 || length == 0 ||
      length > kMaxDiskTransferSize) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "offset {0} and length {1} must be multiples of {2}, with a length from {2} to {3}", offset,
        length, kBlockSize, kMaxDiskTransferSize);
  }
  if (offset > size_bytes || length > size_bytes - offset) {
    return make_error(ErrorCode::kOutOfRange, "{} bytes at offset {} exceed the {} bytes of {}",
                      length, offset, size_bytes, path);
  }
  return {};
}

ShelfDisk::ShelfDisk(Runtime& runtime, ShelfDiskConfig config,
                     Result<std::unique_ptr<DiskFile>> file, CompletionHistory& history,
                     Callback<> on_file_change)
    : runtime_(runtime),
      config_(std::move(config)),
      on_file_change_(std::move(on_file_change)),
      label_slots_(kLabelMagic, kBlockSize),
      label_condition_(runtime) {
  if (!file) {
    set_status(forward_error(file));
    return;
  }
  file_.emplace(runtime, std::move(*file), history, config_.stall_timeout);
  const uint64_t file_size = file_->get_size();
  const bool is_resizable = config_.disk_index >= kFirstDataDiskIndex || holds_log(config_);
  const bool is_size_possible = is_resizable
                                    ? file_size >= kEmptyCheckSize && file_size % kBlockSize == 0
                                    : get_size() == config_.size_bytes;
  if (!is_size_possible) set_status(make_size_error());
}

Task<> ShelfDisk::load_label() {
  const bool is_rejected = !status_ && status_.error().code == ErrorCode::kCorruption;
  if (!file_ || is_rejected || is_label_loaded()) co_return;
  is_empty_without_space_ = false;
  Status status = co_await read_or_create_label();
  set_status(std::move(status));
}

Task<Status> ShelfDisk::read_or_create_label() {
  // A killed process can leave writes that are readable but not durable.
  Completion<Status> sync_completion;
  file_->clear_write_failure();
  file_->sync(sync_completion.make_callback());
  const Status sync_status = co_await sync_completion;
  if (!sync_status) co_return sync_status;

  Completion<Result<ByteSpan>> label_completion;
  file_->read(0, kDiskLabelSize, label_completion.make_callback());
  Result<ByteSpan> file_prefix = co_await label_completion;
  // An unreadable sector after the label must not fail a disk that has one.
  Completion<Result<ByteSpan>> prefix_completion;
  if (file_prefix && is_all_zero(*file_prefix)) {
    file_->read(0, std::min(kEmptyCheckSize, file_->get_size()), prefix_completion.make_callback());
    file_prefix = co_await prefix_completion;
  }
  if (!file_prefix) co_return forward_error(file_prefix);
  auto label = parse_label(*file_prefix);
  if (!label) co_return forward_error(label);
  if (Status status = check_size(*label); !status) co_return status;
  if (label->disk_id() == 0) co_return co_await create_label();
  // A label of release 0.1.0 has no size, so the file may have been truncated.
  if (label->size_bytes() == 0 && holds_log(config_) && get_size() < config_.size_bytes) {
    co_return make_size_error();
  }
  label_ = std::move(*label);
  // The larger journal_size takes effect later, and only if every log disk has grown. Until then
  // the present size suffices.
  const Result<bool> has_grown = extend_log(config_.size_bytes);
  if (!has_grown) Logger(config_.shelf_name).log_warning("{}", has_grown.error().message);
  if (!has_grown.value_or(false)) co_return Status();
  proto::DiskLabel grown_label = std::exchange(label_, {});
  grown_label.set_size_bytes(get_size());
  co_return co_await store_label(std::move(grown_label));
}

// Also on a sparse shelf, a log disk takes its whole size at once.
Result<bool> ShelfDisk::extend_log(uint64_t size_bytes) {
  if (!holds_log(config_) || get_size() >= size_bytes) return false;
  const Status status = label_.size_bytes() == 0 ? make_size_error()
                                                 : file_->extend(kDiskLabelSize + size_bytes,
                                                                 DiskAllocation::kReservedFirst);
  if (status) return true;
  return make_error(status.error().code, "{} cannot grow to the journal's {} bytes: {}",
                    config_.path, size_bytes, status.error().message);
}

Task<> ShelfDisk::require_log_size(uint64_t size_bytes) {
  const Result<bool> has_grown = extend_log(size_bytes);
  if (!has_grown) set_membership_status(forward_error(has_grown));
  if (!has_grown.value_or(false)) co_return;
  is_space_allocated_ = false;
  const LabelChange set_size = [this](proto::DiskLabel& label) {
    label.set_size_bytes(get_size());
  };
  co_await write_label(set_size);
}

Status ShelfDisk::make_size_error() const {
  return make_content_error(fmt::format("its size is {} bytes, but the cluster file needs {}",
                                        file_->get_size(), kDiskLabelSize + config_.size_bytes));
}

Task<Status> ShelfDisk::create_label() {
  record_probe("shelf.empty_disk_labelled");
  const Status status = file_->extend(kDiskLabelSize + config_.size_bytes, config_.allocation);
  is_empty_without_space_ = !status && status.error().code == ErrorCode::kNoSpace;
  if (!status) co_return status;
  if (config_.disk_index == kLogDiskIndex) allocate_space();
  proto::DiskLabel label;
  label.set_pool(config_.pool_name);
  label.set_shelf(config_.shelf_name);
  label.set_disk_index(config_.disk_index);
  label.set_disk_id(runtime_.generate_random() | 1U);
  label.set_disk_uuid(runtime_.generate_uuid().to_bytes());
  label.set_size_bytes(get_size());
  label.set_installation_number(config_.installation_number);
  co_return co_await store_label(std::move(label));
}

Status ShelfDisk::check_size(const proto::DiskLabel& label) const {
  if (get_size() >= label.size_bytes()) return {};
  return make_content_error(fmt::format("its size is {} bytes, but its label needs {}",
                                        file_->get_size(), kDiskLabelSize + label.size_bytes()));
}

Result<proto::DiskLabel> ShelfDisk::parse_label(ByteSpan file_prefix) {
  const auto value = label_slots_.load_value(file_prefix);
  if (!value) return make_content_error("its label " + value.error().message);
  // The first label has no reservation and fits in one sector, so its write cannot be torn.
  if (is_all_zero(file_prefix) && !config_.is_device) return proto::DiskLabel();
  auto label = parse_message<proto::DiskLabel>(value->value_or(ByteSpan()));
  if (!label || label->disk_id() == 0) return make_content_error("its label is missing or corrupt");
  if (label->is_spare() && config_.may_take_spare && label->shelf() == config_.shelf_name &&
      (label->pool().empty() || label->pool() == config_.pool_name)) {
    return proto::DiskLabel();
  }
  if (label->pool() != config_.pool_name || label->shelf() != config_.shelf_name ||
      label->disk_index() != config_.disk_index) {
    return make_content_error(fmt::format(
        "it is labelled as disk {} of pool '{}' in shelf '{}', not disk {} of '{}' in '{}'",
        label->disk_index(), label->pool(), label->shelf(), config_.disk_index, config_.pool_name,
        config_.shelf_name));
  }
  return std::move(*label);
}

Task<> ShelfDisk::write_label(LabelChange change) {
  if (!is_label_loaded() || !membership_status_) co_return;
  Status status = co_await update_label(std::move(change));
  if (is_label_loaded()) set_status(std::move(status));
}

Task<> ShelfDisk::assign_new_id() {
  const uint64_t disk_id = runtime_.generate_random() | 1U;
  return write_label([this, disk_id](proto::DiskLabel& label) {
    label.set_disk_id(disk_id);
    // A label without a UUID is accepted only under an ID that the pool knows.
    if (label.disk_uuid().empty()) label.set_disk_uuid(runtime_.generate_uuid().to_bytes());
  });
}

Task<Status> ShelfDisk::grow(uint64_t size_bytes) {
  const Status status = file_->extend(kDiskLabelSize + size_bytes, config_.allocation);
  if (!status) co_return status;
  const LabelChange set_size = [this](proto::DiskLabel& label) {
    label.set_size_bytes(get_size());
  };
  co_await write_label(set_size);
  co_return get_status();
}

void ShelfDisk::shrink_if_unallocated(uint64_t size_bytes) {
  if (!is_empty_without_space_ || size_bytes < kEmptyCheckSize || size_bytes > config_.size_bytes)
    return;
  size_bytes = align_up(size_bytes, kBlockSize);
  if (file_->truncate(kDiskLabelSize + size_bytes)) config_.size_bytes = size_bytes;
}

Task<Result<uint64_t>> ShelfDisk::write_marker(LabelChange change) {
  Result<uint64_t> generation = co_await advance_write_generation(std::move(change));
  if (!generation && status_) {
    set_status(forward_error(generation));
    on_file_change_();
  }
  co_return generation;
}

Task<Result<uint64_t>> ShelfDisk::advance_write_generation(LabelChange change) {
  const LabelChange advance = [&change](proto::DiskLabel& label) {
    label.set_write_generation(label.write_generation() + 1);
    if (change) change(label);
  };
  const Status status = co_await update_label(advance);
  if (!status) co_return forward_error(status);
  co_return label_.write_generation();
}

Task<Status> ShelfDisk::update_label(LabelChange change) {
  ++label_update_count_;
  while (is_updating_label_) co_await label_condition_.wait();
  is_updating_label_ = true;
  Status status = co_await verify_label();
  if (status && change) {
    proto::DiskLabel label = label_;
    change(label);
    status = co_await store_label(std::move(label));
  }
  is_updating_label_ = false;
  --label_update_count_;
  label_condition_.notify_all();
  co_return status;
}

// Writing the label would erase the only evidence that another copy was written over the open file.
Task<Status> ShelfDisk::verify_label() {
  if (!is_label_loaded() || !membership_status_) co_return get_status();
  Completion<Result<ByteSpan>> completion;
  file_->read(0, kDiskLabelSize, completion.make_callback());
  const Result<ByteSpan> slots = co_await completion;
  if (!slots) co_return Status();  // Writes may still work.
  const std::optional<proto::DiskLabel> stored = parse_disk_label(*slots);
  // A failed write may have landed, so the stored label can be the newer one.
  if (stored && stored->disk_id() == label_.disk_id() &&
      stored->write_generation() >= label_.write_generation()) {
    co_return Status();
  }
  record_probe("shelf.disk_overwritten");
  label_.Clear();
  set_status(make_error(ErrorCode::kIoError, "{} was overwritten while it was open", config_.path));
  on_file_change_();
  co_return status_;
}

void ShelfDisk::start_verification() {
  // The completion of a read would hide that another operation is stalled.
  if (status_ && is_label_loaded() && label_update_count_ == 0 && file_->is_idle()) {
    background_tasks_.add_task(run_verification());
  }
}

Task<> ShelfDisk::run_verification() {
  if (Status status = file_->check_intact(); !status) {
    set_status(std::move(status));
    on_file_change_();
    co_return;
  }
  const LabelChange no_change;
  std::ignore = co_await update_label(no_change);
}

Task<Status> ShelfDisk::store_label(proto::DiskLabel label) {
  const auto slot = label_slots_.prepare_write(view_as_bytes(label.SerializeAsString()));
  Completion<Status> completion;
  file_->write(slot.offset, slot.blocks, Durability::kDurable, completion.make_callback());
  const Status status = co_await completion;
  if (status) {
    label_slots_.commit_write();
    label_ = std::move(label);
  }
  co_return status;
}

void ShelfDisk::read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) {
  file_->read(kDiskLabelSize + offset, length, std::move(on_complete));
}

void ShelfDisk::write(uint64_t offset, ByteSpan data, Durability durability,
                      Callback<Status> on_complete) {
  file_->write(kDiskLabelSize + offset, data, durability, std::move(on_complete));
}

void ShelfDisk::sync(Callback<Result<uint64_t>> on_complete) {
  has_been_synced_ = true;
  background_tasks_.add_task(run_sync(std::move(on_complete)));
}

// Nobody relies on the new generation unless both operations succeed, so they run concurrently.
Task<> ShelfDisk::run_sync(Callback<Result<uint64_t>> on_complete) {
  Completion<Status> completion;
  file_->sync(completion.make_callback());
  const Task<Result<uint64_t>> label_write = advance_write_generation();
  const Status status = co_await completion;
  Result<uint64_t> generation = co_await label_write;
  if (!status) generation = forward_error(status);
  on_complete(std::move(generation));
}

void ShelfDisk::allocate_space() {
  if (!std::exchange(is_space_allocated_, true)) file_->allocate_space();
}

void ShelfDisk::admit_session(SessionKey session, std::span<DataThreadFiles* const> threads) {
  if (const Status status = file_->admit_session(session, threads, config_.disk_index); !status) {
    Logger(config_.shelf_name)
        .log_warning("{} is served by one thread: {}", config_.path, status.error().message);
  }
}

void ShelfDisk::revoke_session() {
  if (file_) file_->revoke_session();
}

void ShelfDisk::clear_write_failure() {
  if (file_) file_->clear_write_failure();
}

Task<> ShelfDisk::wait_until_idle() {
  if (file_) co_await file_->wait_until_idle();
  while (label_update_count_ > 0) co_await label_condition_.wait();
}

Task<> ShelfDisk::await_or_isolate(Task<> operation, int timeout_count) {
  PAIRSTORE_CHECK(!is_isolated());
  if (config_.disk_index < kFirstDataDiskIndex || !operation.is_running()) {
    co_await operation;
    co_return;
  }
  awaited_operation_ = finish_operation(std::move(operation));
  while (awaited_operation_.is_running()) {
    if (file_->get_stall_time() >= timeout_count * config_.stall_timeout) {
      record_probe("shelf.disk_isolated");
      isolation_status_ =
          make_error(ErrorCode::kUnavailable,
                     "{} is stalled, and is left out until its I/O has finished", config_.path);
      Logger(config_.shelf_name).log_error("{}", isolation_status_.error().message);
      co_return;
    }
    co_await label_condition_.wait(config_.stall_timeout / kStallChecksPerTimeout);
  }
}

Task<> ShelfDisk::finish_operation(Task<> operation) {
  co_await operation;
  label_condition_.notify_all();
  if (!is_isolated()) co_return;
  co_await wait_until_idle();
  on_file_change_();
}

bool ShelfDisk::try_end_isolation() {
  if (!is_isolated() || awaited_operation_.is_running()) return false;
  isolation_status_ = {};
  return true;
}

Status ShelfDisk::get_status() const {
  if (!status_) return status_;
  return membership_status_ ? check_progress() : membership_status_;
}

uint64_t ShelfDisk::get_size() const {
  return file_ && file_->get_size() > kDiskLabelSize ? file_->get_size() - kDiskLabelSize : 0;
}

Status ShelfDisk::check_progress() const {
  if (is_isolated()) return isolation_status_;
  const std::optional<Duration> stall_time = file_ ? file_->get_stall_time() : std::nullopt;
  if (!stall_time) return {};
  record_probe("shelf.disk_stalled");
  return make_error(ErrorCode::kUnavailable, "{} has completed no I/O for {:.1f} s", config_.path,
                    to_seconds(*stall_time));
}

void ShelfDisk::set_membership_status(Status status) {
  if (membership_status_ && !status) {
    record_probe("shelf.foreign_disk");
    Logger(config_.shelf_name).log_error("disk refused: {}", status.error().message);
  }
  if (!status) revoke_session();
  membership_status_ = std::move(status);
}

void ShelfDisk::set_status(Status status) {
  if (status_ && !status) {
    record_probe("shelf.disk_failed");
    Logger(config_.shelf_name).log_error("disk failed: {}", status.error().message);
  }
  if (!status) revoke_session();
  status_ = std::move(status);
}

std::unexpected<Error> ShelfDisk::make_content_error(std::string_view problem) const {
  if (config_.is_device) {
    return make_error(ErrorCode::kCorruption,
                      "cannot use {}: {}; connect the original device, or provide a spare with "
                      "`pairstore disk format`",
                      config_.path, problem);
  }
  return make_error(
      ErrorCode::kCorruption,
      "cannot use {}: {}; restore the file, or move it away to get an empty disk, and "
      "restart the shelf",
      config_.path, problem);
}

}  // namespace pairstore
