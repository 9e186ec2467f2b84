#include "pool/access/overlap_expiry.h"

#include <ctime>

#include "protocol/host_rules.h"

namespace pairstore {
namespace {

constexpr Duration kOverlapCheckInterval = std::chrono::seconds(1);
// The remaining time is saved so often during an overlap, within these bounds on the interval.
constexpr int kSavesPerOverlap = 64;
constexpr Duration kMinSaveInterval = std::chrono::seconds(2);
constexpr Duration kMaxSaveInterval = std::chrono::minutes(1);
constexpr size_t kMaxOverlapPageSize = 8 * kKiB;

struct SavedOverlap {
  uint64_t overlap_id;
  int64_t remaining_milliseconds;
};

std::string make_overlap_page_name(size_t page_index) {
  return fmt::format("overlaps/{}", page_index);
}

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
  restore_remaining_times();
}

void OverlapExpiry::restore_remaining_times() {
  const auto& records = pool_.records.get_records();
  std::map<uint64_t, Duration> saved_times;
  for (size_t index = 0; records.contains(make_overlap_page_name(index)); ++index) {
    ByteSpan page = view_as_bytes(records.at(make_overlap_page_name(index)).value());
    while (const auto saved = consume_struct<SavedOverlap>(page)) {
      saved_times[saved->overlap_id] = std::chrono::milliseconds(saved->remaining_milliseconds);
    }
  }
  const TimePoint now = pool_.clock.get_time();
  for (auto& [name, deadline] : deadlines_) {
    const auto saved = saved_times.find(deadline.overlap_id);
    if (saved == saved_times.end()) continue;
    // The wall clock tells the time since that save, but is trusted only up to one interval.
    const int64_t end_seconds = pool_.hosts.get_records().at(name).aliases().end_unix_seconds();
    const Duration wall_clock_time =
        kGracePeriod + std::chrono::seconds(std::clamp<int64_t>(end_seconds - std::time(nullptr),
                                                                INT32_MIN, INT32_MAX));
    deadline.time =
        now + std::clamp(wall_clock_time, saved->second - deadline.save_interval, saved->second);
  }
}

void OverlapExpiry::save_remaining_times() {
  const TimePoint now = pool_.clock.get_time();
  if (now < next_save_time_ || !pool_.writer.has_feature(Feature::kOverlapTimes)) return;
  std::string entries;
  Duration interval = kMaxSaveInterval;
  for (const auto& [name, deadline] : deadlines_) {
    const SavedOverlap saved{deadline.overlap_id,
                             (deadline.time - now) / std::chrono::milliseconds(1)};
    entries += view_as_text(view_struct_bytes(saved));
    interval = std::min(interval, deadline.save_interval);
  }
  const auto& records = pool_.records.get_records();
  for (size_t offset = 0;; offset += kMaxOverlapPageSize) {
    proto::JournalCommand command;
    proto::ManagerRecord& page = *command.mutable_host_command()->mutable_put_manager_record();
    page.set_name(make_overlap_page_name(offset / kMaxOverlapPageSize));
    page.set_value(entries.substr(std::min(offset, entries.size()), kMaxOverlapPageSize));
    if (const auto stored = records.find(page.name()); stored != records.end()) {
      if (stored->second.value() == page.value()) continue;
      page.set_version(stored->second.version() + 1);
    } else if (page.value().empty()) {
      break;
    }
    if (!try_append_command(command)) return;
  }
  next_save_time_ = now + interval;
}

bool OverlapExpiry::try_append_command(const proto::JournalCommand& command) {
  return !pool_.is_paused() && pool_.writer.has_space(2 * command.ByteSizeLong()) &&
         pool_.writer.append_command({}, command);
}

void OverlapExpiry::update_deadlines() {
  const uint64_t change_count = pool_.hosts.get_change_count();
  if (std::exchange(host_change_count_, change_count) == change_count) return;
  next_save_time_ = TimePoint::min();
  const std::map<std::string, Deadline> previous_deadlines = std::exchange(deadlines_, {});
  for (const auto& [name, record] : pool_.hosts.get_aliased_records()) {
    const proto::HostRecord& host = *record;
    const std::optional<Duration> duration = find_overlap_duration(host);
    if (!duration) continue;
    const auto previous = previous_deadlines.find(name);
    const bool is_known =
        previous != previous_deadlines.end() && previous->second.host_version == host.version();
    deadlines_[name] =
        is_known ? previous->second
                 : Deadline{.host_version = host.version(),
                            .time = pool_.clock.get_time() + *duration + kGracePeriod,
                            .overlap_id = host.aliases().current_id() ^ host.version(),
                            .save_interval = std::clamp(*duration / kSavesPerOverlap,
                                                        kMinSaveInterval, kMaxSaveInterval)};
  }
  if (!deadlines_.empty() && !timer_->is_pending()) timer_->start(kOverlapCheckInterval);
}

bool OverlapExpiry::has_expired(const proto::HostRecord& host, const Deadline& deadline) const {
  const TimePoint now = pool_.clock.get_time();
  const Duration agreed_time =
      std::min(pool_.clock.get_unix_time(), pool_.shelf_unix_time + (now - start_time_));
  return now >= deadline.time || (agreed_time - kGracePeriod) / std::chrono::seconds(1) >=
                                     host.aliases().end_unix_seconds();
}

void OverlapExpiry::end_expired_overlaps() {
  update_deadlines();
  std::vector<proto::JournalCommand> commands;
  for (const auto& [name, deadline] : deadlines_) {
    if (!has_expired(pool_.hosts.get_records().at(name), deadline)) continue;
    proto::HostRecord& host =
        *commands.emplace_back().mutable_host_command()->mutable_access()->mutable_put_host();
    host = pool_.hosts.get_records().at(name);
    end_credential_overlap(host);
    // Every pool and manager derives this same record, and any other change has a higher version.
    host.set_version(host.version() + 1);
  }
  for (const proto::JournalCommand& command : commands) {
    if (try_append_command(command)) pool_.on_command(command.host_command());
  }
  update_deadlines();
  save_remaining_times();
  if (!deadlines_.empty()) timer_->start(kOverlapCheckInterval);
}

}  // namespace pairstore
