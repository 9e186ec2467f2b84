#include "cli/bench/load_statistics.h"

#include <algorithm>

namespace pairstore {
namespace {

constexpr size_t kMaxFailureMessageCount = 8;

void merge_totals(std::vector<RequestTotals>& totals, const std::vector<RequestTotals>& other) {
  for (size_t index = 0; index < other.size(); ++index) add_totals(totals, index, other[index]);
}

}  // namespace

void RequestTotals::merge(const RequestTotals& other) {
  read_count += other.read_count;
  write_count += other.write_count;
  longest_pause = std::max(longest_pause, other.longest_pause);
}

void add_totals(std::vector<RequestTotals>& totals, size_t index, const RequestTotals& addition) {
  if (index >= totals.size()) totals.resize(index + 1);
  totals[index].merge(addition);
}

void LoadStatistics::add_failure_message(const std::string& message) {
  if (failure_messages.size() < kMaxFailureMessageCount &&
      std::ranges::count(failure_messages, message) == 0) {
    failure_messages.push_back(message);
  }
}

void LoadStatistics::merge(const LoadStatistics& other) {
  read_latency.merge(other.read_latency);
  write_latency.merge(other.write_latency);
  send_delay.merge(other.send_delay);
  merge_totals(volumes, other.volumes);
  merge_totals(timeline, other.timeline);
  resend_count += other.resend_count;
  verified_block_count += other.verified_block_count;
  error_count += other.error_count;
  mismatch_count += other.mismatch_count;
  for (const std::string& message : other.failure_messages) add_failure_message(message);
}

Duration LoadStatistics::get_longest_pause() const {
  RequestTotals total;
  for (const RequestTotals& volume : volumes) total.merge(volume);
  return total.longest_pause;
}

}  // namespace pairstore
