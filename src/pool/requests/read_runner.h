#pragma once

#include <deque>

#include "pool/encryption/block_cipher.h"
#include "pool/requests/planned_read.h"

namespace pairstore {

// Executes one epoch's planned reads on one front-end thread: it copies the journal's sectors,
// reads the others from the store, decrypts them and replies. Only that thread uses it. Destroy it
// after the store has been closed.
class ReadRunner {
 public:
  struct Dependencies {
    size_t thread_index;
    StoreReaders& readers;
    const JournalRing& ring;  // Only for the sectors of pinned reads.
    Epoch epoch;
    std::optional<PoolKey> key;
    ThreadReplySink* sink;  // Null if every read has a destination.
    Callback<ReadResults> on_results;
  };

  explicit ReadRunner(Dependencies dependencies);

  // progress is at least that of the previous call. reads can be empty.
  void start_reads(const ReplicationProgress& progress, std::span<PlannedRead> reads);

 private:
  struct Read {
    PlannedRead plan;
    UninitializedBytes buffer{0};  // Unless the plan has a destination.
    MutableByteSpan blocks;
    SectorAssembler assembler;
    StoreRead store_read;
  };

  void start_read(PlannedRead& plan);
  void finish_read(Read& read, const Status& status);
  // Returns false if a takeover could still make the reply wrong.
  bool try_send_reply(Read& read);
  UninitializedBytes acquire_buffer(size_t min_size);
  void release_read(Read& read);
  // Returns the results that are sent at the end of this iteration.
  ReadResults& get_results();

  Dependencies dependencies_;
  Clock& clock_;
  BlockCipher cipher_;
  ReplicationProgress progress_;
  std::deque<Read> reads_;
  std::vector<Read*> free_reads_;
  // The last is reused first, while it is cached. The allocator would take the oldest, and read it.
  std::vector<UninitializedBytes> free_buffers_;
  std::vector<Read*> held_reads_;  // They have their data.
  std::optional<ReadResults> results_;
  std::unique_ptr<Timer> result_timer_;
};

}  // namespace pairstore
