// The checked properties, and the history variables that only they read.

Position acknowledged;  // Every record that any owner has committed, and so may have shown a host.
byte latest_epoch;  // The highest epoch that has started to serve.
Position latest_adopted_chain;  // The chain with which it started.
byte written_epochs[2];  // By controller: bit e is set if it wrote to a shelf under epoch e.
bool has_lost_journal[2];
unsigned preemption_count : 2;

// The name of a violated property appears in the verifier's message.
hidden byte one_writer, no_lost_write, no_stale_read, no_false_gap, no_livelock, service_returns;
#define CHECK(property, condition) property = (condition); assert(property)

// No write lands on a shelf after a write of a later epoch, and no epoch has two writers.
inline check_shelf_write() {
  written_epochs[c] = written_epochs[c] | 1 << self.epoch;
  CHECK(one_writer,
        shelf.record.epoch <= self.epoch && (written_epochs[0] & written_epochs[1]) == 0)
}

// A new owner has every acknowledged record.
inline check_adopted_chain() {
  if
  :: self.epoch > latest_epoch ->
     CHECK(no_lost_write, is_prefix(acknowledged, self.head));
     latest_epoch = self.epoch;
     latest_adopted_chain = self.head
  :: else
  fi
}

// A former owner commits only records that the latest owner has adopted.
inline check_commit() {
  CHECK(no_lost_write,
        self.epoch == latest_epoch || is_prefix(self.committed, latest_adopted_chain));
  acknowledged = acknowledged | self.committed
}

// A read that arrived when its controller lacked an acknowledged record is never answered.
inline check_read_reply() {
  CHECK(no_stale_read, !self.has_stale_read)
}

// A controller finds no gap if its journal is intact, or if the disk log is complete.
inline check_gap() {
  CHECK(no_false_gap,
        (has_lost_journal[c] && !self.record.is_log_complete) || self.epoch < latest_epoch)
}

// Retries preempt at most two takeovers before a controller starts to serve.
inline check_preemption() {
  preemption_count++;
  CHECK(no_livelock, preemption_count <= 2)
}

#define is_available(controller) \
  (controller.role == SERVING && controller.committed == controller.head)

inline check_service() {
  CHECK(service_returns, is_available(controllers[0]) || is_available(controllers[1]))
}
