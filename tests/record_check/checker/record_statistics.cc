#include "record_check/checker/record_statistics.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace pairstore::record_check {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr std::array kOutcomeNames = {"ok",    "miscompare", "no_space",
                                      "error", "lost",       "unanswered"};

struct ClientStatistics {
  void add_attempt(const Attempt& attempt) {
    ++outcome_counts[kOutcomeNames.at(static_cast<size_t>(attempt.outcome))];
    if (attempt.outcome == Outcome::kUnanswered) unanswered.push_back(attempt.to_string());
    if (attempt.outcome >= Outcome::kLost) return;
    if (attempt.outcome == Outcome::kOk && attempt.kind == RequestKind::kWrite) {
      ++write_counts[attempt.end_time / kMicrosecondsPerSecond];
    }
    const double pause_seconds =
        static_cast<double>(attempt.end_time - attempt.intended_time) / kMicrosecondsPerSecond;
    if (pause_seconds <= 1) return;
    double& longest_seconds = pauses[attempt.intended_time / kMicrosecondsPerSecond];
    longest_seconds = std::max(longest_seconds, pause_seconds);
  }

  std::map<std::string_view, uint64_t> outcome_counts;
  std::map<int64_t, uint64_t> write_counts;
  std::map<int64_t, double> pauses;
  std::vector<std::string> unanswered;
};

}  // namespace

nlohmann::json summarize_clients(const Record& record) {
  std::map<const Client*, ClientStatistics> statistics;
  for (const Attempt& attempt : record.attempts) statistics[attempt.client].add_attempt(attempt);
  nlohmann::json summaries = nlohmann::json::array();
  for (const Client& client : record.clients) {
    const ClientStatistics& entry = statistics[&client];
    summaries.push_back({{"id", client.id},
                         {"history", client.history},
                         {"protocol", client.protocol},
                         {"outcome_counts", entry.outcome_counts},
                         {"write_counts", entry.write_counts},
                         {"pauses", entry.pauses},
                         {"unanswered", entry.unanswered}});
  }
  return summaries;
}

}  // namespace pairstore::record_check
