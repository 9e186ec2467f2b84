#pragma once

#include "linearizability/checker.h"
#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

// The requests of all hosts to the shared volumes.
class RequestHistory {
 public:
  using WriteIndex = size_t;

  explicit RequestHistory(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // The write may take effect at any later time until one of the next three methods is called.
  WriteIndex record_write_start(uint32_t host_index, SectorRange range, uint64_t value);
  void record_write_success(WriteIndex index);
  void record_write_refusal(WriteIndex index);
  // Each sector of the write has taken effect by now, or never will.
  void record_write_fenced(WriteIndex index);

  void record_read(uint32_t host_index, SectorRange range, Duration start_time,
                   const SectorValues& values);

  [[nodiscard]] std::optional<linearizability::Violation> find_violation() const;

 private:
  enum class Outcome : uint8_t { kUnknown, kApplied, kRefused, kFenced };
  struct Write {
    linearizability::Operation operation;
    Outcome outcome = Outcome::kUnknown;
  };

  void set_outcome(WriteIndex index, Outcome outcome);
  void append_observed_sectors(const linearizability::Operation& write,
                               linearizability::History& history) const;

  const Scheduler& scheduler_;
  std::vector<Write> writes_;
  linearizability::History reads_;
};

}  // namespace pairstore::simulation
