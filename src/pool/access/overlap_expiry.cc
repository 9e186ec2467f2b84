#include "pool/access/overlap_expiry.h"

#include <ctime>

#include "protocol/host_rules.h"

namespace pairstore {
namespace {

constexpr Duration kOverlapCheckInterval = std::chrono::seconds(1);

// A record's version is the time at which a manager wrote it. If that is not before the end, a
// manager's clock has been stepped, and the duration is unknown. Versions never decrease, so one
// can also be in the future after a clock was corrected. The local wall clock limits the start for
// that case. It can only lengthen the overlap.
std::optional<Duration> find_overlap_duration(const proto::HostRecord& host) {
  const int64_t end_seconds = host.aliases().end_unix_seconds();
  const auto start_seconds = static_cast<int64_t>(host.version() / std::micro::den);
  if (!has_credential_aliases(host) || end_seconds <= start_seconds) return std::nullopt;
  const int64_t duration_seconds =
      end_seconds - std::min(start_seconds, int64_t{std::time(nullptr)});
  return std::chrono::seconds(std::min<int64_t>(duration_seconds, INT32_MAX));
}

}  // namespace

OverlapExpiry::OverlapExpiry(Dependencies dependencies)
    : pool_(std::move(dependencies)),
      timer_(pool_.clock.create_timer([this] { end_expired_overlaps(); })) {
  update_deadlines();
}

void OverlapExpiry::update_deadlines() {
  const uint64_t change_count = pool_.hosts.get_change_count();
  if (std::exchange(host_change_count_, change_count) == change_count) return;
  const std::map<std::string, Deadline> previous_deadlines = std::exchange(deadlines_, {});
  for (const auto& [name, host] : pool_.hosts.get_records()) {
    const std::optional<Duration> duration = find_overlap_duration(host);
    if (!duration) continue;
    const auto previous = previous_deadlines.find(name);
    const bool is_known =
        previous != previous_deadlines.end() && previous->second.host_version == host.version();
    deadlines_[name] =
        is_known ? previous->second
                 : Deadline{host.version(), pool_.clock.get_time() + *duration + kGracePeriod};
  }
  if (!deadlines_.empty() && !timer_->is_pending()) timer_->start(kOverlapCheckInterval);
}

void OverlapExpiry::end_expired_overlaps() {
  update_deadlines();
  std::vector<proto::JournalCommand> commands;
  for (const auto& [name, deadline] : deadlines_) {
    if (pool_.clock.get_time() < deadline.time) continue;
    proto::HostRecord& host =
        *commands.emplace_back().mutable_host_command()->mutable_access()->mutable_put_host();
    host = pool_.hosts.get_records().at(name);
    end_credential_overlap(host);
    // Every pool and manager derives this same record, and any other change has a higher version.
    host.set_version(host.version() + 1);
  }
  for (const proto::JournalCommand& command : commands) {
    if (pool_.is_paused() || !pool_.writer.has_space(2 * command.ByteSizeLong())) break;
    if (pool_.writer.append_command({}, command)) pool_.on_command(command.host_command());
  }
  if (!deadlines_.empty()) timer_->start(kOverlapCheckInterval);
}

}  // namespace pairstore
