#include "controller/activity_meter.h"

#include "pool/requests/request_cost.h"

namespace pairstore {

void ActivityMeter::Counters::add_counters(const Counters& other) {
  for (const auto member : {&Counters::reads, &Counters::writes}) {
    (this->*member).count += (other.*member).count;
    (this->*member).bytes += (other.*member).bytes;
    (this->*member).latency += (other.*member).latency;
  }
  other_count += other.other_count;
  max_latency = std::max(max_latency, other.max_latency);
  work += other.work;
}

void ActivityMeter::record_reply(const RequestContext& context, TimePoint now) {
  const HostRequest& request = context.request;
  const Duration latency = now - context.arrival_time;
  Counters counters{.max_latency = latency, .work = get_request_cost(request).work};
  if (request.opcode == HostOpcode::kRead) {
    counters.reads = {1, request.length, latency};
  } else if (has_write_data(request.opcode)) {
    counters.writes = {1, request.length, latency};
  } else if (request.opcode == HostOpcode::kZero || request.opcode == HostOpcode::kMapAllocation) {
    counters.other_count = 1;
  } else {
    return;
  }
  advance_windows(now);
  Counters& totals = current_window_[{request.volume_id, context.credential_id}];
  if (totals.reads.count == 0 && counters.reads.count != 0 && on_first_read_) {
    on_first_read_(request.volume_id, context.credential_id);
  }
  totals.add_counters(counters);
}

void ActivityMeter::advance_windows(TimePoint now) {
  const int64_t ended_count = (now - window_start_time_) / kWindowDuration;
  if (ended_count <= 0) return;
  window_start_time_ += ended_count * kWindowDuration;
  if (ended_count > 1) current_window_.clear();
  previous_window_ = std::exchange(current_window_, {});
  current_window_.reserve(previous_window_.size());
}

proto::ActivityReport ActivityMeter::make_report(const VolumeCatalog& catalog,
                                                 const HostTable& hosts, TimePoint now) {
  advance_windows(now);
  Window totals = previous_window_;
  for (const auto& [key, counters] : current_window_) totals[key].add_counters(counters);

  proto::ActivityReport report;
  report.set_period_nanoseconds((kWindowDuration + (now - window_start_time_)).count());
  std::vector<const Window::value_type*> entries;
  entries.reserve(totals.size());
  for (const auto& entry : totals) {
    report.set_total_work(report.total_work() + entry.second.work);
    entries.push_back(&entry);
  }
  if (entries.size() > kMaxReportedCount) {
    std::ranges::nth_element(entries, entries.begin() + kMaxReportedCount, std::greater(),
                             [](const auto* entry) { return entry->second.work; });
    entries.resize(kMaxReportedCount);
  }

  const auto copy_transfers = [](const Transfers& source, proto::Activity::Transfers& target) {
    target.set_count(source.count);
    target.set_bytes(source.bytes);
    target.set_latency_nanoseconds(source.latency.count());
  };
  for (const auto* entry : entries) {
    const auto& [volume_id, credential_id] = entry->first;
    const Volume* volume = catalog.find_by_id(volume_id);
    const proto::HostRecord* host = hosts.find_by_credential(credential_id);
    if (volume == nullptr || (host == nullptr && credential_id != kAdministratorCredentialId)) {
      continue;  // Deleted since.
    }
    const Counters& counters = entry->second;
    proto::Activity& activity = *report.add_activities();
    activity.set_volume_name(volume->name());
    if (host != nullptr) activity.set_host_name(host->name());
    copy_transfers(counters.reads, *activity.mutable_reads());
    copy_transfers(counters.writes, *activity.mutable_writes());
    activity.set_other_count(counters.other_count);
    activity.set_max_latency_nanoseconds(counters.max_latency.count());
    activity.set_work(counters.work);
  }
  return report;
}

}  // namespace pairstore
