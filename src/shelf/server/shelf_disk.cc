#include "shelf/server/shelf_disk.h"

#include "base/logger.h"
#include "base/test_hooks.h"
#include "protocol/frame.h"

namespace pairstore {
namespace {

constexpr SlotPair::Magic kLabelMagic{'P', 'S', 'T', 'L', 'A', 'B', 'E', 'L'};
// A disk is empty if this many leading bytes are zero. It covers the whole mailbox disk.
constexpr uint64_t kEmptyCheckSize = 256 * kKiB;

}  // namespace

ShelfDisk::ShelfDisk(Runtime& runtime, ShelfDiskConfig config,
                     Result<std::unique_ptr<DiskFile>> file)
    : runtime_(runtime), config_(std::move(config)), label_slots_(kLabelMagic, kBlockSize) {
  if (!file) {
    set_status(forward_error(file));
    return;
  }
  file_.emplace(runtime, std::move(*file));
  if (file_->get_size() != kDiskLabelSize + config_.size_bytes) {
    set_status(
        make_content_error(fmt::format("its size is {} bytes, but the cluster file needs {}",
                                       file_->get_size(), kDiskLabelSize + config_.size_bytes)));
  }
}

Task<> ShelfDisk::load_label() {
  const bool is_rejected = !status_ && status_.error().code == ErrorCode::kCorruption;
  if (!file_ || is_rejected || is_label_loaded()) co_return;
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

  Completion<Result<ByteSpan>> read_completion;
  file_->read(0, std::min(kEmptyCheckSize, file_->get_size()), read_completion.make_callback());
  const Result<ByteSpan> file_prefix = co_await read_completion;
  if (!file_prefix) co_return forward_error(file_prefix);
  auto label = parse_label(*file_prefix);
  if (!label) co_return forward_error(label);
  if (label->disk_id() != 0) {
    label_ = std::move(*label);
    co_return Status();
  }

  record_probe("shelf.empty_disk_labelled");
  label->set_pool(config_.pool_name);
  label->set_shelf(config_.shelf_name);
  label->set_disk_index(config_.disk_index);
  label->set_disk_id(runtime_.generate_random() | 1U);
  co_return co_await store_label(std::move(*label));
}

Result<proto::DiskLabel> ShelfDisk::parse_label(ByteSpan file_prefix) {
  const auto value = label_slots_.load_value(file_prefix);
  if (!value) return make_content_error("its label " + value.error().message);
  // The first label has no reservation and fits in one sector, so its write cannot be torn.
  if (is_all_zero(file_prefix)) return proto::DiskLabel();
  auto label = parse_message<proto::DiskLabel>(value->value_or(ByteSpan()));
  if (!label || label->disk_id() == 0) return make_content_error("its label is missing or corrupt");
  if (label->pool() != config_.pool_name || label->shelf() != config_.shelf_name ||
      label->disk_index() != config_.disk_index) {
    return make_content_error(fmt::format(
        "it is labelled as disk {} of pool '{}' in shelf '{}', not disk {} of '{}' in '{}'",
        label->disk_index(), label->pool(), label->shelf(), config_.disk_index, config_.pool_name,
        config_.shelf_name));
  }
  return std::move(*label);
}

Task<> ShelfDisk::write_label(proto::Reservation reservation) {
  if (!is_label_loaded()) co_return;
  proto::DiskLabel label = label_;
  *label.mutable_reservation() = std::move(reservation);
  Status status = co_await store_label(std::move(label));
  set_status(std::move(status));
}

Task<> ShelfDisk::assign_new_id() {
  if (!is_label_loaded()) co_return;
  proto::DiskLabel label = label_;
  label.set_disk_id(runtime_.generate_random() | 1U);
  Status status = co_await store_label(std::move(label));
  set_status(std::move(status));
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

void ShelfDisk::sync(Callback<Status> on_complete) { file_->sync(std::move(on_complete)); }

void ShelfDisk::clear_write_failure() {
  if (file_) file_->clear_write_failure();
}

Task<> ShelfDisk::wait_until_idle() {
  if (file_) co_await file_->wait_until_idle();
}

Status ShelfDisk::get_status() const { return status_ ? check_progress() : status_; }

Status ShelfDisk::check_progress() const {
  if (!file_ || file_->get_stall_time() <= config_.stall_timeout) return {};
  record_probe("shelf.disk_stalled");
  return make_error(ErrorCode::kUnavailable, "{} has completed no I/O for {:.1f} s", config_.path,
                    to_seconds(file_->get_stall_time()));
}

void ShelfDisk::set_status(Status status) {
  if (status_ && !status) {
    record_probe("shelf.disk_failed");
    Logger(config_.shelf_name).log_error("disk failed: {}", status.error().message);
  }
  status_ = std::move(status);
}

std::unexpected<Error> ShelfDisk::make_content_error(std::string_view problem) const {
  return make_error(
      ErrorCode::kCorruption,
      "cannot use {}: {}; restore the file, or move it away to get an empty disk, and "
      "restart the shelf",
      config_.path, problem);
}

}  // namespace pairstore
