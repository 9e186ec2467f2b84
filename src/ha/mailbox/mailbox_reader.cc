#include "ha/mailbox/mailbox_reader.h"

#include <algorithm>

#include "ha/recovery/missing_commit.h"
#include "ha/recovery/served_history.h"

namespace pairstore {
namespace {

// Bounds the requests that accumulate at a slow shelf.
constexpr size_t kMaxPendingCount = 64;

}  // namespace

MailboxReader::MailboxReader(Clock& clock, const PoolLocator& pool, ShelfClients& shelves,
                             ShelfVersions& known_versions, JournalRegion* journal)
    : clock_(clock),
      pool_(pool),
      shelves_(shelves),
      known_versions_(known_versions),
      journal_(journal),
      data_shelves_(shelves),
      reply_condition_(clock) {}

std::shared_ptr<MailboxReader::ReadRound> MailboxReader::send_inspect_requests() {
  data_shelves_.send_inspect_requests();
  auto round = std::make_shared<ReadRound>();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    ShelfClient& shelf = *shelves_[index];
    if ((!shelf.is_connected() && !shelf.is_starting()) ||
        views_[index].pending_count >= kMaxPendingCount) {
      handle_reply(index, std::nullopt);
      continue;
    }
    ++views_[index].pending_count;
    ++round->pending_count;
    shelf.send_request(
        {.opcode = ShelfOpcode::kInspect}, {},
        [this, round, index, request_time = clock_.get_time()](const Result<ByteSpan>& reply) {
          views_[index].last_request_time = request_time;
          --views_[index].pending_count;
          --round->pending_count;
          if (reply) round->states[index] = parse_message<proto::ShelfState>(*reply);
          if (!reply) shelves_[index]->record_refusal(reply.error());
          handle_reply(index, round->states[index]);
          reply_condition_.notify_all();
        });
  }
  return round;
}

Task<Result<proto::MailboxRecord>> MailboxReader::read_record() {
  const ShelfVersions versions_before_read = known_versions_;
  const Uuid pool_uuid_before_read = get_journal_pool_uuid();
  const std::shared_ptr<ReadRound> round = send_inspect_requests();
  while (true) {
    Result<MailboxQuorum> quorum =
        find_mailbox_quorum(pool_, round->states, versions_before_read, pool_uuid_before_read);
    const JournalOrigin origin = identify_journal(round->states);
    if (origin == JournalOrigin::kOtherPool) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the journal with ID {:016x} belongs to the pool on one shelf, but the "
                           "other two hold a pool of another installation; restore their own disk "
                           "files, and restart them",
                           journal_->get_journal_id());
    }
    // The last shelf to reply may be the only one that holds the journal's pool, or may outvote the
    // elected record.
    if (quorum && (round->pending_count == 0 ||
                   (origin == JournalOrigin::kSamePool && !is_history_disputed(quorum->record)))) {
      proto::MailboxRecord record = find_newest_record(std::move(quorum->record));
      set_shelf_identities(shelves_, record);
      if (origin == JournalOrigin::kSamePool) {
        is_journal_identified_ = true;
        assign_missing_journal_pool_uuid(round->states);
      }
      co_return record;
    }
    if (round->pending_count == 0) co_return forward_error(quorum);
    co_await reply_condition_.wait();
  }
}

void MailboxReader::assign_missing_journal_pool_uuid(const ShelfStates& states) {
  if (journal_ == nullptr || !journal_->get_pool_uuid().is_nil()) return;
  journal_->get_pool_uuid() = identify_pool(states, Uuid()).pool_uuid;
  journal_->save_header();
}

// find_mailbox_quorum() checks any journal but one of release 0.1.0.
JournalOrigin MailboxReader::identify_journal(const ShelfStates& states) const {
  if (journal_ == nullptr || journal_->has_controller_name() || !get_journal_pool_uuid().is_nil()) {
    return JournalOrigin::kSamePool;
  }
  return find_journal_origin(states, journal_->get_journal_id());
}

bool MailboxReader::is_owner_silent(Duration timeout) const {
  const auto is_silent = [timeout](const ShelfView& view) {
    return view.last_request_time - view.heartbeat_reply_time > timeout;
  };
  return std::cmp_greater_equal(std::ranges::count_if(views_, is_silent), kShelfMajority);
}

bool MailboxReader::has_seen_heartbeat(const proto::MailboxRecord& record) const {
  const auto has_owner_heartbeat = [&record](const ShelfView& view) {
    return view.state && view.has_seen_heartbeat &&
           view.state->reservation().epoch() == record.epoch() &&
           view.state->reservation().holder() == record.current_owner();
  };
  return std::cmp_greater_equal(std::ranges::count_if(views_, has_owner_heartbeat), kShelfMajority);
}

// Includes the slowest shelf's reply to an earlier read. Otherwise two controllers whose fastest
// majorities differ could each wait forever for the other.
proto::MailboxRecord MailboxReader::find_newest_record(proto::MailboxRecord newest) const {
  for (const ShelfView& view : views_) {
    if (view.state && get_record_version(view.record) > get_record_version(newest) &&
        !is_outvoted_history(view.record, replies_)) {
      newest = view.record;
    }
  }
  return newest;
}

// The versions of another history would leave the served one without a majority for good.
bool MailboxReader::is_history_disputed(const proto::MailboxRecord& record) const {
  return count_shelves_of_other_history(record, replies_) > 0 ||
         (journal_ != nullptr &&
          is_of_other_history(record, journal_->get_receipt(ReceiptSlot::kLastCommit)));
}

void MailboxReader::handle_reply(size_t shelf_index, std::optional<proto::ShelfState> state) {
  replies_[shelf_index] = std::move(state);
  const PoolIdentity identity = identify_pool(replies_, get_journal_pool_uuid());
  // What one unconfirmed shelf says could come from another installation.
  const bool is_trusted = identity.is_confirmed &&
                          !is_foreign_journal(identity, get_journal_pool_uuid()) &&
                          identify_journal(replies_) == JournalOrigin::kSamePool;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (const Status& status = identity.shelf_statuses[index]; !status) {
      shelves_[index]->record_refusal(status.error());
      update_view(index, std::nullopt);
      continue;
    }
    const auto& reply = replies_[index];
    if (index == shelf_index) {
      if (reply) shelves_[index]->record_state(*reply);
      update_view(index, reply);
    }
    if (is_trusted && views_[index].state && !is_history_disputed(views_[index].record)) {
      update_known_versions(known_versions_, index, views_[index].record);
    }
  }
  if (journal_ != nullptr) journal_->save_header();
}

void MailboxReader::update_view(size_t shelf_index, std::optional<proto::ShelfState> state) {
  ShelfView& view = views_[shelf_index];
  if (!state || !view.state || state->heartbeat_count() != view.state->heartbeat_count()) {
    view.heartbeat_reply_time = clock_.get_time();
  }
  view.has_seen_heartbeat =
      state && view.state && state->reservation().epoch() == view.state->reservation().epoch() &&
      (view.has_seen_heartbeat || state->heartbeat_count() > view.state->heartbeat_count());
  if (state) view.record = decode_mailbox_record(*state);
  view.state = std::move(state);
}

}  // namespace pairstore
