#include "ha/ownership.h"

#include <fmt/format.h>

#include <algorithm>

#include "ha/spare_space_request.h"
#include "pool/moves/import_suspension.h"
#include "pool/store_cipher.h"
#include "protocol/disks.pb.h"
#include "store/stripes/array_state.h"

namespace pairstore {
namespace {

proto::Reservation make_reservation(const NodeContext& node) {
  proto::Reservation reservation;
  reservation.set_holder(node.get_name());
  reservation.set_holder_incarnation(node.incarnation);
  reservation.set_home_owner(node.is_home_owner() ? node.get_name() : node.get_partner_name());
  return reservation;
}

Task<> store_result(Task<Status> task, std::optional<Status>& result, Condition& condition) {
  result = co_await task;
  condition.notify_all();
}

// Returns the latest time that the clocks of a majority had reached at their reservation.
Duration get_shelf_unix_time(const ShelfStates& shelves) {
  std::array<uint64_t, kQuorumShelfCount> times{};
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (const auto& state = shelves[index]) {
      times[index] = std::clamp<int64_t>(state->unix_seconds(), 0, UINT32_MAX);
    }
  }
  return std::chrono::seconds(get_majority_value(times));
}

}  // namespace

Result<std::optional<PoolKey>> get_pool_key(const NodeContext& node,
                                            const proto::MailboxRecord& record) {
  if (record.wrapped_pool_key().empty()) return std::nullopt;
  const Result<PoolKey> key = node.master_keys.unwrap_key(record.wrapped_pool_key());
  if (!key) return forward_error(key);
  return *key;
}

Ownership::Ownership(const NodeContext& node, Callback<> on_end)
    : node_(node),
      on_end_(std::move(on_end)),
      condition_(node.runtime),
      mailbox_(node, make_reservation(node),
               {.on_shelf_change = [this](size_t index) { handle_shelf_change(index); },
                .on_check_confirmed = [this] { handle_replication_progress(); },
                .on_failure = [this](const Error& error) { end_epoch(error); }}) {}

Ownership::~Ownership() {
  if (store_) store_->close();  // The worker uses memory of server_.
}

ShelfStates Ownership::get_shelf_states() {
  ShelfStates shelves;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    shelves[index] = mailbox_.get_reservation().get_shelf_state(index);
  }
  return shelves;
}

bool Ownership::is_superseded() {
  const auto& partner = node_.partner.get_recent_status();
  return partner && partner->record_epoch() > get_epoch();
}

CommitReceipts Ownership::list_current_receipts() {
  return is_superseded() ? CommitReceipts() : list_remote_receipts(node_, get_shelf_states());
}

Task<> Ownership::wait_for_shelves(std::function<bool()> predicate) {
  co_await condition_.wait_until(std::move(predicate),
                                 node_.get_settings().detection.shelf_timeout);
}

Task<Status> Ownership::limit_wait_for_disks(Task<Status> task, Duration timeout) {
  std::optional<Status> result;
  const Task<> watched_task = store_result(std::move(task), result, condition_);
  while (true) {
    co_await condition_.wait_until([&] { return result.has_value(); }, timeout);
    if (result) co_return *result;
    const std::vector<std::string> names = list_unavailable_shelves();
    if (names.empty()) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{0} cannot open the store without the data disks of {1}; restore those "
                         "disks or the path from {0} to them",
                         node_.get_name(), fmt::join(names, " and "));
  }
}

// A shelf counts as unavailable if one of its data disks has failed, or is not the checkpoint's.
std::vector<std::string> Ownership::list_unavailable_shelves() {
  stripes::ShelfMask changed_shelves;
  for (const auto& disk : stripes::extract_array_state(mailbox_.get_record().store_root()).disks) {
    const DiskState state = mailbox_.get_reservation().get_disk_state(disk.address);
    if (!disk.record.is_original(state)) changed_shelves.set(disk.address.shelf_index);
  }
  const stripes::ShelfMask used_shelves = get_used_shelves(node_.pool, mailbox_.get_record());
  std::vector<std::string> names;
  for (size_t index = 0; index < node_.shelves.size(); ++index) {
    if (!used_shelves[index]) continue;
    const auto& state = mailbox_.get_reservation().get_shelf_state(index);
    if (!state || changed_shelves[index] ||
        std::cmp_less(kFirstDataDiskIndex + count_working_data_disks(*state),
                      state->disks_size())) {
      names.push_back(node_.shelves[index]->get_name());
    }
  }
  return names;
}

Task<Status> Ownership::open_store() {
  store_ = std::make_unique<StoreProxy>(
      node_.store_worker, mailbox_.get_reservation(),
      StoreEnvironment{
          .runtime = node_.runtime,
          .disks = mailbox_.get_reservation(),
          .pool = node_.pool,
          .logger = node_.logger.make_event_logger("disk"),
          .request_checkpoint = [this] { request_checkpoint(); },
          .commit_root = [this](std::string root) { return commit_store_root(std::move(root)); },
          .make_cipher = make_cipher_factory(get_pool_key(node_, mailbox_.get_record()).value()),
      });
  return store_->open(mailbox_.get_record().store_root());
}

void Ownership::start_serving(ReplySink& reply_sink, bool has_loaded_pool) {
  const auto discard_index = [this](const Error& cause) {
    node_.replica.is_indexed = false;  // The next takeover's scan ends before the damaged record.
    end_epoch(cause);
  };
  repairer_.emplace(node_, JournalRepairer::Owner{.reservation = mailbox_.get_reservation(),
                                                  .on_loss = [this] { request_checkpoint(); },
                                                  .on_failure = discard_index});
  replicator_ = std::make_unique<Replicator>(
      node_, mailbox_,
      Replicator::Callbacks{
          .on_progress = [this] { handle_replication_progress(); },
          .request_checkpoint = [this] { request_checkpoint(); },
          .on_journal_space = [this] { server_->handle_journal_space(); },
          .get_required_shelf_mask =
              [this] {
                return store_->get_disk_manager().get_redundancy_status().required_shelf_mask();
              }});
  proto::PoolLifetime lifetime;
  lifetime.set_data_generation(mailbox_.get_record().data_generation());
  lifetime.set_follows_data_loss(mailbox_.get_record().data_loss_epoch() != 0);
  lifetime.set_withholds_duplicate_writes(
      !node_.pool.get_settings().upgrade.allow_duplicate_writes);
  lifetime.set_id_offset(mailbox_.get_record().id_offset());
  lifetime.set_seed(node_.runtime.generate_uuid().to_bytes());
  if (has_loaded_pool) {
    // The checkpoint that is requested below includes any generation that this seals.
    JournalWriter writer(node_.replica.state, *replicator_, get_epoch(), lifetime, [] {});
    suspend_imports(node_.replica.state.get_imports(), writer);
  }
  server_ = std::make_unique<PoolServer>(PoolServer::Dependencies{
      .clock = node_.runtime,
      .pool = node_.pool,
      .epoch = get_epoch(),
      .lifetime = lifetime,
      .key = get_pool_key(node_, mailbox_.get_record()).value(),
      .state = node_.replica.state,
      .checkpoint_duration = node_.replica.checkpoint_duration,
      .store = *store_,
      .replication = *replicator_,
      .reply_sink = reply_sink,
      .logger = node_.logger,
      .shelf_unix_time = get_shelf_unix_time(get_shelf_states()),
  });
  if (!node_.get_settings().shelf.preallocate) {
    spare_space_timer_.emplace(node_.runtime, node_.get_settings().detection.shelf_timeout, [this] {
      if (store_->get_checkpoint_obstacle().empty()) return;
      request_spare_space(node_.replica.state, mailbox_.get_reservation());
    });
  }
  // Records from before the disk log may have a single usable copy.
  request_checkpoint();
}

Task<bool> Ownership::wait_until_journal_committed(Duration timeout) {
  const auto is_committed = [this] {
    return node_.replica.committed == node_.replica.get_ring().get_head();
  };
  is_commit_awaited_ = true;
  co_await condition_.wait_until([&] { return is_committed() || !is_in_sync(); }, timeout);
  is_commit_awaited_ = false;
  co_return is_committed() && is_in_sync();
}

std::string Ownership::get_checkpoint_obstacle() const {
  if (replicator_->is_disk_log_failing()) {
    return "writes to two log disks fail; replace those that the shelves' logs name";
  }
  return store_->get_checkpoint_obstacle();
}

void Ownership::handle_partner_change() {
  if (replicator_) replicator_->handle_partner_change();
  if (const auto& partner = node_.partner.get_status();
      partner && partner->record_epoch() > get_epoch()) {
    end_epoch({.code = ErrorCode::kReservationConflict,
               .message = fmt::format("{} reports epoch {}", node_.get_partner_name(),
                                      partner->record_epoch())});
  }
  if (!is_serving()) return;
  const Status status =
      update_missing_commit(node_, mailbox_.get_record(), list_current_receipts());
  if (!status) end_epoch(status.error());
}

void Ownership::drop_mirror(std::string_view reason) {
  if (replicator_) replicator_->drop_mirror(reason);
}

void Ownership::end_epoch(const Error& cause) {
  if (end_cause_) return;
  end_cause_ = cause;
  on_end_();
}

void Ownership::handle_shelf_change(size_t shelf_index) {
  condition_.notify_all();
  if (mailbox_.is_repairing(shelf_index)) {
    node_.logger.make_event_logger("disk").log_warning(
        "{} has an empty or rolled-back disk; repairing it",
        node_.shelves[shelf_index]->get_name());
    request_checkpoint();
  }
  if (store_) store_->handle_disk_state_change();
  if (replicator_ && shelf_index < kQuorumShelfCount) replicator_->handle_shelf_change(shelf_index);
}

void Ownership::handle_replication_progress() {
  if (server_) server_->handle_replication_progress();
  if (is_commit_awaited_) condition_.notify_all();
}

void Ownership::request_checkpoint() {
  if (server_) server_->request_checkpoint();
}

Task<> Ownership::commit_store_root(std::string root) {
  return replicator_->commit_checkpoint(node_.replica.get_ring().get_tail(), std::move(root));
}

}  // namespace pairstore
