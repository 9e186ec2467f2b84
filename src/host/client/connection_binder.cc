#include "host/client/connection_binder.h"

namespace pairstore {
namespace {

// These keep a binding below kMaxTransferSize.
constexpr size_t kMaxEarlierTokenCount = 960;
constexpr size_t kMaxTimestampCount = 2 * kSequenceWindowSize;
// Above the sequence numbers of all other requests.
constexpr uint64_t kFirstBindingSequenceNumber = uint64_t{1} << 63U;

}  // namespace

void ConnectionBinder::inherit_progress(const ConnectionBinder& predecessor) {
  earlier_tokens_ = token_history_ = predecessor.token_history_;
  last_sequence_number_ = predecessor.last_sequence_number_;
  first_unconfirmed_sequence_number_ = predecessor.first_unconfirmed_sequence_number_;
  unconfirmed_batches_ = predecessor.unconfirmed_batches_;
}

void ConnectionBinder::handle_new_owner() {
  ++connection_count_;
  bound_client_id_ = 0;
  if (token_ != 0) earlier_tokens_.push_back(std::exchange(token_, 0));
  // The first is the one that the pool is known to have journaled.
  if (earlier_tokens_.size() > kMaxEarlierTokenCount)
    earlier_tokens_.erase(earlier_tokens_.begin() + 1);
}

void ConnectionBinder::prepare_request(RequestWindow::Request& request) {
  if (!is_enabled_) return;
  HostRequest& header = request.header;
  if (request.send_count == 0) {
    header.flags =
        static_cast<uint32_t>(runtime_.get_wake_time().time_since_epoch().count()) & kTimestampMask;
  }
  if (!request.is_mutating()) return;
  if (header.client_id != bound_client_id_) send_binding(header.client_id);
  if (header.sequence_number > last_sequence_number_) add_unconfirmed_change(header);
}

// The pool has journaled token_ before a change that was sent on no earlier connection.
void ConnectionBinder::handle_success(const RequestWindow::Request& request) {
  if (!request.is_mutating()) return;
  if (request.send_count == 1) earlier_tokens_.clear();
  confirm_changes(request.header.sequence_number);
}

bool ConnectionBinder::is_refusal(const HostReply& reply) const {
  return reply.status == ErrorCode::kFenced &&
         reply.sequence_number == get_binding_sequence_number();
}

void ConnectionBinder::add_unconfirmed_change(const HostRequest& header) {
  last_sequence_number_ = header.sequence_number;
  const uint32_t timestamp = header.flags & kTimestampMask;
  if (!unconfirmed_batches_.empty() && unconfirmed_batches_.back().timestamp == timestamp) {
    unconfirmed_batches_.back().last_sequence_number = header.sequence_number;
    return;
  }
  if (unconfirmed_batches_.size() == kMaxTimestampCount) {
    confirm_changes(unconfirmed_batches_.front().last_sequence_number);
  }
  unconfirmed_batches_.push_back(
      {.last_sequence_number = header.sequence_number, .timestamp = timestamp});
}

void ConnectionBinder::confirm_changes(uint64_t sequence_number) {
  first_unconfirmed_sequence_number_ =
      std::max(first_unconfirmed_sequence_number_, sequence_number + 1);
  while (!unconfirmed_batches_.empty() &&
         unconfirmed_batches_.front().last_sequence_number <= sequence_number) {
    unconfirmed_batches_.pop_front();
  }
}

void ConnectionBinder::send_binding(ClientId client_id) {
  bound_client_id_ = client_id;
  // A clone can have its original's random generator, but does not reconnect in the same
  // nanosecond.
  while (token_ == 0) {
    token_ = runtime_.generate_random() +
             static_cast<uint64_t>(runtime_.get_time().time_since_epoch().count());
  }
  if (token_history_.empty() || token_history_.back() != token_) token_history_.push_back(token_);
  if (token_history_.size() > kMaxEarlierTokenCount) token_history_.pop_front();
  proto::ConnectionBinding binding;
  binding.set_token(token_);
  binding.mutable_earlier_tokens()->Add(earlier_tokens_.begin(), earlier_tokens_.end());
  binding.set_last_sequence_number(last_sequence_number_);
  binding.set_first_timestamp_sequence_number(first_unconfirmed_sequence_number_);
  for (const ChangeBatch& batch : unconfirmed_batches_) binding.add_timestamps(batch.timestamp);
  channel_.send_request({.client_id = client_id,
                         .sequence_number = get_binding_sequence_number(),
                         .opcode = HostOpcode::kBindConnection},
                        view_as_bytes(binding.SerializeAsString()));
}

uint64_t ConnectionBinder::get_binding_sequence_number() const {
  return kFirstBindingSequenceNumber + connection_count_;
}

}  // namespace pairstore
