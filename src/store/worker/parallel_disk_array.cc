#include "store/worker/parallel_disk_array.h"

#include "base/test_hooks.h"
#include "runtime/shared_send.h"

namespace pairstore {
namespace {

// Returns null unless one SharedSend lends all of parts.
const SharedSend* find_shared_send(std::span<const ByteSpan> parts) {
  const SharedSend* shared = nullptr;
  for (const ByteSpan part : parts) {
    shared = SharedSend::find_containing(part);
    if (shared == nullptr) return nullptr;
  }
  return shared;
}

}  // namespace

ParallelDiskArray::ParallelDiskArray(StoreWorker& worker, Epoch epoch,
                                     DelegatedShelfSessions::Callbacks callbacks)
    : worker_loop_(worker.get_loop()),
      forwarded_tokens_(worker.get_state().shelves.size()),
      sessions_(worker.get_state().shelves, epoch, intercept_state_changes(std::move(callbacks))) {
  for (StoreThread& thread : worker.get_encoders()) add_sender(thread, epoch);
}

ParallelDiskArray::~ParallelDiskArray() {
  for (Sender& sender : senders_) sender.loop.run_on_worker([&] { sender.sessions.reset(); });
}

EncoderThreads ParallelDiskArray::get_encoder_threads() {
  EncoderThreads threads{
      .store_loop = &worker_loop_,
      .get_disks = [this](size_t index) -> DiskArray& { return *senders_[index].sessions; }};
  for (const Sender& sender : senders_) threads.loops.push_back(&sender.loop);
  return threads;
}

DelegatedShelfSessions::Callbacks ParallelDiskArray::intercept_state_changes(
    DelegatedShelfSessions::Callbacks callbacks) {
  callbacks.on_disk_state_change = [this, on_change =
                                              std::move(callbacks.on_disk_state_change)]() mutable {
    forward_sessions();
    on_change();
  };
  return callbacks;
}

void ParallelDiskArray::add_sender(StoreThread& thread, Epoch epoch) {
  Sender& sender = senders_.emplace_back(thread.get_loop());
  const auto on_session_failure = [this](size_t shelf_index, uint64_t token, const Error& cause) {
    post_to_worker([=, this] { sessions_.end_session(shelf_index, token, cause); });
  };
  const auto on_conflict = [this](const Error& error) {
    post_to_worker([this, error] { sessions_.handle_reservation_conflict(error); });
  };
  sender.loop.post_to_worker([=, &sender, &thread] {
    sender.sessions.emplace(
        thread.get_state().shelves, epoch,
        DelegatedShelfSessions::Callbacks{[] {}, on_session_failure, on_conflict});
  });
}

void ParallelDiskArray::forward_sessions() {
  for (size_t shelf_index = 0; shelf_index < forwarded_tokens_.size(); ++shelf_index) {
    const ShelfSession& session = sessions_.get_session(shelf_index);
    const uint64_t token = session.get_token();
    if (std::exchange(forwarded_tokens_[shelf_index], token) == token) continue;
    for (Sender& sender : senders_) {
      sender.loop.post_to_worker(
          [&sender, shelf_index, session] { sender.sessions->set_session(shelf_index, session); });
    }
  }
}

void ParallelDiskArray::post_to_worker(Callback<> callback) const {
  worker_loop_.post_to_worker(
      [lifetime = lifetime_.make_observer(), callback = std::move(callback)]() mutable {
        if (!lifetime.expired()) callback();
      });
}

void ParallelDiskArray::write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
                              Durability durability, Callback<Status> on_complete) {
  const SharedSend* shared = find_shared_send(parts);
  const auto sender = std::ranges::find_if(senders_, [shared](const Sender& candidate) {
    return shared != nullptr && &candidate.loop == shared->get_producer();
  });
  if (sender == senders_.end()) {
    sessions_.write(disk, offset, parts, durability, std::move(on_complete));
    return;
  }
  record_probe("store.write_sent_by_encoder");
  const uint64_t write_id = ++last_write_id_;
  pending_writes_.try_emplace(
      write_id,
      PendingWrite{disk.shelf_index, forwarded_tokens_[disk.shelf_index], std::move(on_complete)});
  const auto on_reply = [this, write_id](const Status& status) {
    post_to_worker([this, write_id, status] { finish_write(write_id, status); });
  };
  sender->loop.post_to_worker([=, &sessions = sender->sessions,
                               parts = std::vector(parts.begin(), parts.end()),
                               owner = shared->get_owner()] {
    sessions->write(disk, offset, parts, durability, on_reply);
  });
}

void ParallelDiskArray::finish_write(uint64_t write_id, Status status) {
  PendingWrite write = std::move(pending_writes_.extract(write_id).mapped());
  // The shelf may have restarted since its reply, and no sync of a later session covers the write.
  if (status && write.session_token != forwarded_tokens_[write.shelf_index]) {
    status = make_error(ErrorCode::kUnavailable, "the session of shelf {} ended during a write",
                        write.shelf_index);
  }
  write.on_complete(std::move(status));
}

}  // namespace pairstore
