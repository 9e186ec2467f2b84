// The checked properties, and the history variables that only they read.

Position acknowledged;  // Every record that any owner has committed, and so may have shown a host.
byte latest_epoch;  // The highest epoch that has started to serve.
Position latest_adopted_chain;  // The chain with which it started.
byte written_epochs[2];  // By controller: bit e is set if it wrote to a shelf under epoch e.
bool has_lost_journal[2];
unsigned preemption_count : 2;

// The name of a violated property appears in the verifier's message.
hidden byte one_writer, no_lost_write, no_stale_read, no_false_gap, no_livelock, service_returns;
hidden byte log_reachable, absent_index;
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

#define get_present_shelf(distance) shelves[(absent_index + distance) % 3]
#define get_majority_record \
  get_present_shelf((get_order(get_present_shelf(1).record) > \
                     get_order(get_present_shelf(2).record) -> 1 : 2)).record

// Any two shelves that may vote hold each acknowledged record after their newest record's
// checkpoint, if that record says that the log is complete.
inline check_log_copies() {
  for (absent_index : 0 .. 2) {
    if
    :: get_present_shelf(1).record.version != 0 && get_present_shelf(2).record.version != 0 &&
       get_majority_record.is_log_complete ->
       records = get_majority_record.checkpoint;
       for (k : 0 .. 2 * MAX_LSN - 1) {
         chain = get_present_shelf(1 + k % 2).log.slots[k / 2];
         find_last_record(chain);
         records = records | last_record
       }
       CHECK(log_reachable, is_prefix(acknowledged, records))
    :: else
    fi
  }
}

// A former owner commits only records that the latest owner has adopted.
inline check_commit() {
  CHECK(no_lost_write,
        self.epoch == latest_epoch || is_prefix(self.committed, latest_adopted_chain));
  acknowledged = acknowledged | self.committed;
  check_log_copies()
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
