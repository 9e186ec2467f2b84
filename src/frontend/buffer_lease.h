#pragma once

#include "frontend/memory_budget.h"

namespace pairstore {

// The whole buffer of a command that is received or read in parts. Only that command waits for it,
// while its connection goes on reading. Leases never fill the budget so far that a connection
// cannot receive the PDUs that end them.
class BufferLease {
 public:
  // The leases of one account and flow_id are granted in order. Unless is_granted() is true at
  // once, the event loop calls on_grant, which must not create or destroy a lease.
  BufferLease(MemoryAccount& account, uint32_t flow_id, uint64_t bytes, Callback<> on_grant);
  BufferLease(const BufferLease&) = delete;
  BufferLease& operator=(const BufferLease&) = delete;
  ~BufferLease();

  [[nodiscard]] bool is_granted() const { return is_granted_; }

 private:
  friend class MemoryBudget;

  static void grant_waiting_leases(MemoryBudget& budget);
  bool try_acquire();

  MemoryAccount& account_;
  uint32_t flow_id_;
  uint64_t bytes_;
  Callback<> on_grant_;
  bool is_granted_ = false;
};

}  // namespace pairstore
