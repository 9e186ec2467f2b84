#include "simulation/simulator/request_history.h"

#include <set>

namespace pairstore::simulation {

using linearizability::History;
using linearizability::Operation;
using linearizability::OperationKind;

RequestHistory::WriteIndex RequestHistory::record_write_start(uint32_t host_index,
                                                              SectorRange range, uint64_t value) {
  writes_.push_back({{.kind = OperationKind::kWrite,
                      .host = host_index,
                      .volume = range.volume_id,
                      .first_sector = range.first_sector,
                      .sector_count = range.sector_count,
                      .value = value,
                      .start_time = scheduler_.get_elapsed_time().count()}});
  return writes_.size() - 1;
}

void RequestHistory::record_write_success(WriteIndex index) {
  set_outcome(index, Outcome::kApplied);
}

void RequestHistory::record_write_refusal(WriteIndex index) {
  set_outcome(index, Outcome::kRefused);
}

void RequestHistory::record_write_fenced(WriteIndex index) {
  // Zeroes are not unique, so reads cannot show whether they were applied.
  if (writes_[index].operation.value != 0) set_outcome(index, Outcome::kFenced);
}

void RequestHistory::record_read(uint32_t host_index, SectorRange range, Duration start_time,
                                 const SectorValues& values) {
  for (size_t index = 0; index < values.size(); ++index) {
    if (index > 0 && values[index] == values[index - 1]) {
      ++reads_.back().sector_count;
      continue;
    }
    reads_.push_back({.kind = OperationKind::kRead,
                      .host = host_index,
                      .volume = range.volume_id,
                      .first_sector = range.first_sector + index,
                      .value = values[index],
                      .start_time = start_time.count(),
                      .end_time = scheduler_.get_elapsed_time().count()});
  }
}

std::optional<linearizability::Violation> RequestHistory::find_violation() const {
  History history = reads_;
  for (const Write& write : writes_) {
    if (write.outcome == Outcome::kFenced) {
      append_observed_sectors(write.operation, history);
    } else if (write.outcome != Outcome::kRefused) {
      history.push_back(write.operation);
    }
  }
  return linearizability::find_violation(history);
}

void RequestHistory::set_outcome(WriteIndex index, Outcome outcome) {
  writes_[index].outcome = outcome;
  writes_[index].operation.end_time = scheduler_.get_elapsed_time().count();
}

void RequestHistory::append_observed_sectors(const Operation& write, History& history) const {
  std::set<uint64_t> sectors;
  for (const Operation& read : reads_) {
    if (read.value != write.value) continue;
    for (uint64_t index = 0; index < read.sector_count; ++index) {
      sectors.insert(read.first_sector + index);
    }
  }
  for (const uint64_t sector : sectors) {
    Operation& part = history.emplace_back(write);
    part.first_sector = sector;
    part.sector_count = 1;
  }
}

}  // namespace pairstore::simulation
