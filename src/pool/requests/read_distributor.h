#pragma once

#include "base/lifetime_guard.h"
#include "pool/requests/read_runner.h"

namespace pairstore {

// On the pool's loop, plans host reads and passes those of each iteration to the ReadRunners. A
// read runs on the thread of its connection, which also replies, so the loop never touches its
// data. If its connection has no thread, or overloads its own, it runs on any and the loop replies.
// Destroy it after the store has been closed.
class ReadDistributor {
 public:
  struct Dependencies {
    Clock& clock;
    Epoch epoch;
    std::optional<PoolKey> key;
    const PoolState& state;
    StoreReaders& readers;
    ReplyQueue& replies;
    // The read needs a repair of the journal or an absent disk, and must start again on the loop.
    Callback<const RequestContext&> on_unavailable;
    // The journal has more free space, without a checkpoint.
    Callback<> on_journal_space;
  };

  explicit ReadDistributor(Dependencies dependencies);
  ReadDistributor(const ReadDistributor&) = delete;
  ReadDistributor& operator=(const ReadDistributor&) = delete;
  ~ReadDistributor();

  // For a kRead that has passed its checks.
  void start_read(const RequestContext& context, VolumeId lineage_id);
  // The committed position or the confirmed check ID has advanced.
  void handle_replication_progress();

 private:
  struct Thread {
    // Call for each read that arrives on the thread. Returns true if most have been of its
    // connection.
    bool record_connection(uint64_t connection_id);

    std::unique_ptr<ReadRunner> runner;  // Only for that thread.
    bool can_reply = false;
    std::vector<PlannedRead> unsent_reads;
    size_t outstanding_count = 0;
    uint64_t dominant_connection_id = 0;
    uint32_t dominance = 0;
    ReplicationProgress sent_progress;
    ReplicationProgress awaited_progress;  // Lets it send every reply that it holds.
  };

  struct Slot {
    RequestContext context;
    uint64_t required_offset = 0;
    std::shared_ptr<ReadReply> reply;  // Null if the thread replies.
  };

  // The checkpoint and the journal's tail at the time at which some reads were planned.
  struct Pin {
    const ReadView* view;
    uint64_t tail_offset;
    size_t read_count = 0;
  };

  size_t choose_thread(const RequestContext& context);
  [[nodiscard]] size_t find_idle_thread(bool is_large) const;
  uint32_t allocate_slot();
  // Adds a read to the last pin.
  void pin_current_state();
  void release_unused_pins();
  void send_reads(size_t thread_index, const ReplicationProgress& progress);
  void handle_results(size_t thread_index, const ReadResults& results);
  // Returns the contents of the slot.
  Slot release_slot(size_t thread_index, uint32_t slot_index);

  Dependencies dependencies_;
  JournalRing& ring_;
  std::vector<Thread> threads_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::deque<Pin> pins_;
  uint64_t first_pin_number_ = 0;
  std::unique_ptr<Timer> send_timer_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
