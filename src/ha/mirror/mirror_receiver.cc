#include "ha/mirror/mirror_receiver.h"

#include "base/test_hooks.h"
#include "ha/ownership_record.h"
#include "ha/recovery/missing_commit.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxReservedMetadataSize = 128 * kMiB;
// Large batches mean deep queues, which hide a wake-up.
constexpr uint64_t kMaxPolledBatchSize = 128 * kKiB;

// A resync starts at the checkpoint, but a fallback can still rely on the retained records after
// it, so damage to those must stay detectable.
void record_acknowledged_position(JournalRegion& journal, const JournalPosition& position) {
  if (journal.get_retained_journal_id() == 0 || position > journal.get_acknowledged_position()) {
    journal.set_acknowledged_position(position);
  }
}

}  // namespace

MirrorReceiver::MirrorReceiver(const NodeContext& node, std::unique_ptr<Connection> connection,
                               Callback<> on_change)
    : node_(node),
      replica_(node.replica),
      replayer_(node.replica.state),
      connection_(node.runtime, node.replica.get_ring(), std::move(connection),
                  {.on_frame = [this](const MirrorFrame& frame) { handle_frame(frame); },
                   .on_close =
                       [this](const Error& /*error*/) {
                         is_closed_ = true;
                         stop_receiving();
                         on_change_();
                       }}),
      on_change_(std::move(on_change)),
      acknowledgement_timer_(node.runtime.create_timer([this] { send_acknowledgement(); })) {}

Status MirrorReceiver::check_start(const proto::MailboxRecord& record) const {
  if (get_feature_level(start_) > kSupportedFeatureLevel) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the pool is at feature level {0}, but {1} supports levels up to {2}; upgrade {1}",
        get_feature_level(start_), node_.get_name(), kSupportedFeatureLevel);
  }
  const auto expected_state =
      start_.is_continuation() ? proto::MIRROR_STATE_IN_SYNC : proto::MIRROR_STATE_RESYNCING;
  if (record.epoch() != start_.epoch() || record.partner_journal_id() != start_.journal_id() ||
      record.mirror_state() != expected_state) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the mailbox (epoch {}) does not show the mirror connection of epoch {}",
                      record.epoch(), start_.epoch());
  }
  const JournalPosition start = decode_position(start_.start());
  if (start.offset % kRecordAlignment != 0) {
    return make_error(ErrorCode::kProtocolError, "mirror start offset {} is unaligned",
                      start.offset);
  }
  if (start_.is_continuation() &&
      (!replica_.is_indexed || replica_.journal.get_journal_id() != start_.journal_id() ||
       replica_.get_ring().get_head() != start)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the partner's journal does not end at LSN {}", start.lsn);
  }
  return {};
}

Status MirrorReceiver::accept(const proto::MailboxRecord& record) {
  record_ = record;
  if (start_.is_continuation()) {
    start_receiving();
    return {};
  }
  record_probe("mirror.resync_accepted");
  const JournalPosition start = decode_position(start_.start());
  replica_.is_indexed = false;
  replica_.checkpoint_duration.reset();
  record_acknowledged_position(replica_.journal, start);
  replica_.journal.set_journal_id(start_.journal_id());
  replica_.get_ring().reset(start);
  load_task_ = load_checkpoint();
  return load_task_.is_running() ? Status() : load_task_.take_result();
}

Task<Status> MirrorReceiver::load_checkpoint() {
  const Task<Status> load =
      replica_.state.load_checkpoint(SharedBytes(std::move(metadata_)), [this] {
        report_metadata_progress();
        return yield_to_event_loop(node_.runtime);
      });
  Status status = co_await load;
  if (!status) {
    refuse(status.error());
    co_return status;
  }
  replica_.is_indexed = true;
  replica_.committed = decode_position(start_.start());
  if (!is_closed_) start_receiving();
  co_return status;
}

void MirrorReceiver::report_metadata_progress() {
  if (is_closed_ || !supports_feature(start_, Feature::kMetadataProgress)) return;
  connection_.send_frame(FrameType::kMirrorMetadata, {});
}

void MirrorReceiver::start_receiving() {
  repairer_.emplace(node_, std::nullopt);
  received_offset_ = start_.start().offset();
  window_ = replica_.get_ring().create_store_window();
  connection_.set_store_window(window_);
  is_logging_ = start_.requests_local_log() && node_.uses_local_logs(record_);
  if (is_logging_) {
    node_.local_log.start(
        /*is_current=*/start_.is_continuation() &&
            names_local_log(record_, node_.local_log.get_id()),
        [this] { request_acknowledgement(); });
  }
  connection_.find_local_connection()->set_reading_paused(false);
  send_acknowledgement();
}

void MirrorReceiver::stop_receiving() {
  repairer_.reset();
  secondary_connection_.reset();
  // A takeover continues at the head, so no later scan may find the records that a thread has
  // stored beyond it.
  if (const auto window = std::exchange(window_, nullptr); window && window->close()) {
    record_probe("mirror.stored_appends_discarded");
    replica_.get_ring().erase_next_header();
  }
  if (std::exchange(is_logging_, false)) node_.local_log.stop();
}

void MirrorReceiver::refuse(const Error& error) {
  if (std::exchange(is_closed_, true)) return;
  record_probe("mirror.refused");
  stop_receiving();
  connection_.close_with_error(error);
}

void MirrorReceiver::add_secondary_connection(std::unique_ptr<Connection> connection) {
  if (!window_ || is_secondary_accepted_) return;
  // The owner fails the mirror if a connection that it has used closes.
  secondary_connection_.emplace(
      node_.runtime, replica_.get_ring(), std::move(connection),
      MirrorConnection::Callbacks{
          .on_frame = [this](const MirrorFrame& frame) { handle_secondary_frame(frame); },
          .on_close = [this](const Error& /*error*/) { secondary_connection_.reset(); }});
  secondary_connection_->set_store_window(window_);
}

void MirrorReceiver::handle_frame(const MirrorFrame& frame) {
  if (is_closed_) return;  // A thread has received it before the refusal.
  const Status status = has_start_ ? sequence_append(frame, /*is_secondary=*/false)
                                   : handle_start(frame.type, frame.body);
  if (!status) refuse(status.error());
}

void MirrorReceiver::handle_secondary_frame(const MirrorFrame& frame) {
  if (!is_secondary_accepted_) {
    accept_secondary_connection(frame);
  } else if (const Status status = sequence_append(frame, /*is_secondary=*/true); !status) {
    refuse(status.error());
  }
}

void MirrorReceiver::accept_secondary_connection(const MirrorFrame& frame) {
  const auto start = parse_message<proto::MirrorStart>(frame.body);
  // Each resync has its own journal ID, so no connection of an earlier mirror matches.
  if (frame.type != FrameType::kMirrorStart || !start || start->epoch() != start_.epoch() ||
      start->journal_id() != start_.journal_id()) {
    secondary_connection_.reset();
    return;
  }
  is_secondary_accepted_ = true;
  secondary_connection_->send_frame(FrameType::kMirrorAck, {});
  request_acknowledgement();  // Moves the connection to its thread.
}

Status MirrorReceiver::sequence_append(const MirrorFrame& frame, bool is_secondary) {
  if (!is_secondary && (!is_secondary_accepted_ || sequencer_.is_next(frame, received_offset_))) {
    return handle_append(frame);
  }
  Status status = sequencer_.push_frame(frame, is_secondary);
  while (status) {
    const auto next = sequencer_.pop_next_frame(received_offset_);
    if (!next) break;
    status = handle_append(next->view_frame());
  }
  return status;
}

Status MirrorReceiver::handle_start(FrameType type, ByteSpan body) {
  const uint64_t remaining_size = start_.remaining_metadata_size();
  if (remaining_size == 0) {
    auto start = parse_message<proto::MirrorStart>(body);
    if (type != FrameType::kMirrorStart || !start ||
        start->remaining_metadata_size() > std::numeric_limits<int>::max()) {
      return std::unexpected(make_malformed_frame_error(type));
    }
    start_ = std::move(*start);
    metadata_.reserve(std::min(start_.remaining_metadata_size(), kMaxReservedMetadataSize));
    append_bytes(metadata_, view_as_bytes(start_.checkpoint_metadata()));
  } else if (type == FrameType::kMirrorMetadata && body.size() <= remaining_size) {
    append_bytes(metadata_, body);
    start_.set_remaining_metadata_size(remaining_size - body.size());
  } else {
    return std::unexpected(make_malformed_frame_error(type));
  }
  if (start_.remaining_metadata_size() > 0) {
    if (remaining_size > 0) report_metadata_progress();
    return {};
  }
  has_start_ = true;
  connection_.find_local_connection()->set_reading_paused(true);
  on_change_();
  return {};
}

Status MirrorReceiver::check_append(FrameType type,
                                    const std::optional<MirrorAppend>& append) const {
  if (type != FrameType::kMirrorAppend || !append) {
    return std::unexpected(make_malformed_frame_error(type));
  }
  if (append->offset == received_offset_) return {};
  return make_error(ErrorCode::kProtocolError, "mirror append starts at offset {}, expected {}",
                    append->offset, received_offset_);
}

Status MirrorReceiver::apply_received_records(const MirrorAppend& append) {
  JournalRing& ring = replica_.get_ring();
  while (true) {
    const JournalPosition previous = ring.get_head();
    const auto record = ring.extend_chain(received_offset_);
    if (!record && record.error() == ChainEnd::kIncomplete) return {};
    if (!record) {
      return make_error(ErrorCode::kCorruption, "mirrored record {} has a wrong checksum or link",
                        previous.lsn + 1);
    }
    if (Status status = replayer_.replay_record(*record); !status) {
      replica_.is_indexed = false;
      window_->close();
      ring.truncate_suffix(previous);
      // No reply depends on such a record, and it must not stop the replay of a takeover.
      if (record->header.epoch == start_.epoch() && record->end > append.committed) {
        ring.erase_next_header();
      }
      return status;
    }
  }
}

Status MirrorReceiver::handle_append(MirrorFrame frame) {
  JournalRing& ring = replica_.get_ring();
  const auto append = consume_struct<MirrorAppend>(frame.body);
  const ByteSpan body = frame.body;
  if (Status status = check_append(frame.type, append); !status) return status;
  const bool has_checkpoint_ended = append->checkpoint != ring.get_tail();
  if (!replica_.state.release_checkpoint(append->checkpoint)) {
    return make_error(ErrorCode::kProtocolError, "mirrored checkpoint LSN {} ends no generation",
                      append->checkpoint.lsn);
  }
  if (!ring.store_bytes(append->offset, body)) {
    return make_error(ErrorCode::kProtocolError,
                      "mirror append of {} bytes at offset {} passes the ring's limit {}",
                      body.size(), append->offset, ring.get_offset_limit());
  }
  replica_.committed = std::max(replica_.committed, ring.get_tail());
  received_offset_ += body.size() + frame.stored_size;
  open_store_window();
  if (Status status = apply_received_records(*append); !status) return status;

  if (append->committed > replica_.committed && ring.contains(append->committed)) {
    replica_.committed = append->committed;
  }
  record_commit(node_, record_, replica_.committed);
  measure_checkpoint(has_checkpoint_ended);
  replica_.journal.prefault_ahead_of_head();
  check_id_ = append->check_id;
  request_acknowledgement();
  return {};
}

// Not while a takeover can rely on the records after the head, of which stop_receiving() erases
// one. A fallback does, and only the journals may have those that a resync is sending again.
void MirrorReceiver::open_store_window() {
  if (replica_.journal.get_retained_journal_id() != 0 ||
      replica_.get_ring().get_head().offset < record_.committed().offset()) {
    return;
  }
  window_->open(received_offset_, replica_.get_ring().get_offset_limit());
}

void MirrorReceiver::request_acknowledgement() {
  if (!acknowledgement_timer_->is_pending()) acknowledgement_timer_->start(Duration::zero());
}

// After a takeover, this controller must pace writes before it has finished a checkpoint itself.
void MirrorReceiver::measure_checkpoint(bool has_ended) {
  const TimePoint now = node_.runtime.get_wake_time();
  if (has_ended) {
    if (checkpoint_start_time_) replica_.checkpoint_duration = now - *checkpoint_start_time_;
    checkpoint_start_time_.reset();
    has_seen_checkpoint_end_ = true;
  }
  // The checkpoint that runs when the mirror connects has an unknown start.
  if (!has_seen_checkpoint_end_ || replica_.state.get_generations().size() == 1) return;
  if (!checkpoint_start_time_) checkpoint_start_time_ = now;
  if (replica_.checkpoint_duration) {
    replica_.checkpoint_duration =
        std::max(*replica_.checkpoint_duration, now - *checkpoint_start_time_);
  }
}

void MirrorReceiver::send_acknowledgement() {
  if (is_closed_) return;
  const uint64_t batch_size =
      received_offset_ - std::exchange(acknowledged_offset_, received_offset_);
  if (batch_size < kMaxPolledBatchSize) node_.runtime.request_polling();
  record_acknowledged_position(replica_.journal, replica_.get_ring().get_head());
  const MirrorAck ack{.head_offset = replica_.get_ring().get_head().offset, .check_id = check_id_};
  if (is_logging_) node_.local_log.write_records(replica_.committed);
  Bytes body = copy_bytes(view_struct_bytes(ack));
  const LocalLogAck log_ack = is_logging_ ? describe_local_log(node_.local_log) : LocalLogAck();
  if (start_.requests_local_log()) append_bytes(body, view_struct_bytes(log_ack));
  connection_.send_frame(FrameType::kMirrorAck, std::move(body));
  // A local log's progress is no batch.
  if (batch_size > 0) node_.log_threads.record_received_batch(batch_size);
  if (received_offset_ > start_.start().offset()) {
    connection_.move_to_thread(node_.log_threads.find_receiving_thread());
  }
  if (secondary_connection_ && is_secondary_accepted_) {
    secondary_connection_->move_to_thread(node_.log_threads.find_secondary_mirror_thread());
  }
}

}  // namespace pairstore
