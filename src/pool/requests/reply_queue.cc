#include "pool/requests/reply_queue.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "runtime/shared_send.h"

namespace pairstore {

void ReplyQueue::send_after_commit(const RequestContext& context, Status status,
                                   uint64_t required_offset) {
  write_replies_.push_back(
      {.context = context, .status = std::move(status), .required_offset = required_offset});
  if (required_offset <= replication_.get_committed_position().offset) send_ready_replies();
}

void ReplyQueue::hold_read_reply(const std::shared_ptr<ReadReply>& reply,
                                 uint64_t required_offset) {
  const uint64_t check_id = request_ownership_check(reply->context.request, required_offset);
  if (required_offset <= replication_.get_committed_position().offset) {
    meet_condition(reply);
  } else {
    reads_by_required_offset_.emplace(required_offset, reply);
  }
  if (check_id == 0) {
    meet_condition(reply);
  } else {
    reads_by_check_id_.emplace_back(check_id, reply);
  }
}

uint64_t ReplyQueue::request_ownership_check(const HostRequest& request, uint64_t required_offset) {
  // Managers query idle pools too.
  if (request.opcode == HostOpcode::kRead) replication_.record_host_read();
  if (kHasTestHooks && required_offset > replication_.get_committed_position().offset) {
    record_probe("read.waits_for_commit");
  }
  return is_mutation_enabled("read-ownership-check") ? 0 : replication_.request_ownership_check();
}

ReplicationProgress ReplyQueue::get_progress() const {
  const JournalPosition& committed = replication_.get_committed_position();
  return {committed.offset, committed.lsn, replication_.get_confirmed_check_id()};
}

void ReplyQueue::record_thread_reply(const RequestContext& context) {
  on_reply_(context);
  sink_.record_thread_reply(context);
}

void ReplyQueue::set_read_result(const std::shared_ptr<ReadReply>& reply, Result<ByteSpan> result) {
  reply->result = std::move(result);
  meet_condition(reply);
}

void ReplyQueue::send_read_reply(const RequestContext& context, Result<ByteSpan> result,
                                 uint64_t required_offset) {
  const auto reply = std::make_shared<ReadReply>(context, result ? result->size() : 0);
  if (result) {
    copy_into(reply->buffer.get_bytes(), *result);
    result = reply->buffer.get_bytes();
  }
  set_read_result(reply, std::move(result));
  hold_read_reply(reply, required_offset);
}

void ReplyQueue::send_binding_error(const RequestContext& context, const Error& error) {
  send_read_reply(context, std::unexpected(error), /*required_offset=*/0);
}

void ReplyQueue::send_immediate_reply(const RequestContext& context,
                                      const Result<ByteSpan>& result) {
  on_reply_(context);
  sink_.send_reply(context, result, replication_.get_committed_position().lsn);
}

void ReplyQueue::acknowledge_committed_writes() {
  const JournalPosition& committed = replication_.get_committed_position();
  while (!write_replies_.empty() && write_replies_.front().required_offset <= committed.offset) {
    const WriteReply& reply = write_replies_.front();
    send_immediate_reply(reply.context,
                         reply.status ? Result<ByteSpan>() : forward_error(reply.status));
    write_replies_.pop_front();
  }
}

void ReplyQueue::send_ready_replies() {
  acknowledge_committed_writes();

  const JournalPosition& committed = replication_.get_committed_position();
  auto read = reads_by_required_offset_.begin();
  while (read != reads_by_required_offset_.end() && read->first <= committed.offset) {
    meet_condition(read->second);
    read = reads_by_required_offset_.erase(read);
  }

  const uint64_t confirmed_check_id = replication_.get_confirmed_check_id();
  while (!reads_by_check_id_.empty() && reads_by_check_id_.front().first <= confirmed_check_id) {
    meet_condition(reads_by_check_id_.front().second);
    reads_by_check_id_.pop_front();
  }
}

void ReplyQueue::meet_condition(const std::shared_ptr<ReadReply>& reply) {
  if (--reply->unmet_condition_count > 0) return;
  const SharedSend shared(reply->buffer.get_bytes(), reply);
  send_immediate_reply(reply->context, reply->result);
}

}  // namespace pairstore
