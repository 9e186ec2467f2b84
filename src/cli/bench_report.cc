#include "cli/bench_report.h"

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

struct Percentile {
  double percent;
  const char* json_key;
  const char* heading;
};

constexpr std::array<Percentile, 5> kPercentiles{{{50, "p50_us", "P50 (us)"},
                                                  {90, "p90_us", "P90 (us)"},
                                                  {99, "p99_us", "P99 (us)"},
                                                  {99.9, "p999_us", "P99.9 (us)"},
                                                  {100, "max_us", "MAX (us)"}}};

double compute_rate(uint64_t count, Duration elapsed) {
  return count == 0 ? 0 : static_cast<double>(count) / to_seconds(elapsed);
}

double compute_mib_per_second(const LoadReport& report, const LatencyHistogram& latency) {
  return compute_rate(latency.get_count() * report.workload.block_size, report.elapsed) / kMiB;
}

double get_microseconds(const LatencyHistogram& latency, const Percentile& percentile) {
  return std::chrono::duration<double, std::micro>(latency.get_percentile(percentile.percent))
      .count();
}

double get_interval_start_seconds(const LoadReport& report, size_t index) {
  return to_seconds(report.workload.timeline_interval * index);
}

Json add_percentiles(Json json, const LatencyHistogram& latency) {
  for (const Percentile& percentile : kPercentiles) {
    json[percentile.json_key] = get_microseconds(latency, percentile);
  }
  return json;
}

Json make_latency_json(const LoadReport& report, const LatencyHistogram& latency) {
  return add_percentiles({{"count", latency.get_count()},
                          {"per_second", compute_rate(latency.get_count(), report.elapsed)},
                          {"mib_per_second", compute_mib_per_second(report, latency)}},
                         latency);
}

Json make_totals_json(Json json, const RequestTotals& totals) {
  json["write_count"] = totals.write_count;
  json["read_count"] = totals.read_count;
  json["longest_pause_ms"] = to_milliseconds(totals.longest_pause);
  return json;
}

std::vector<std::string> make_totals_row(std::vector<std::string> row, const RequestTotals& totals,
                                         Duration elapsed) {
  row.push_back(fmt::format("{:.0f}", compute_rate(totals.write_count, elapsed)));
  row.push_back(fmt::format("{:.0f}", compute_rate(totals.read_count, elapsed)));
  row.push_back(fmt::format("{:.1f}", to_milliseconds(totals.longest_pause)));
  return row;
}

Table make_latency_table(const LoadReport& report) {
  Table table{{"OPERATION", "COUNT", "PER SECOND", "MiB/s"}};
  for (const Percentile& percentile : kPercentiles) table[0].emplace_back(percentile.heading);
  for (const auto& [name, latency] : {std::pair("write", &report.statistics.write_latency),
                                      std::pair("read", &report.statistics.read_latency)}) {
    if (latency->get_count() == 0) continue;
    table.push_back({name, std::to_string(latency->get_count()),
                     fmt::format("{:.0f}", compute_rate(latency->get_count(), report.elapsed)),
                     fmt::format("{:.1f}", compute_mib_per_second(report, *latency))});
    for (const Percentile& percentile : kPercentiles) {
      table.back().push_back(fmt::format("{:.0f}", get_microseconds(*latency, percentile)));
    }
  }
  return table;
}

Table make_volume_table(const LoadReport& report) {
  Table table{{"VOLUME", "POOL", "WRITES/s", "READS/s", "LONGEST PAUSE (ms)"}};
  for (size_t index = 0; index < report.volumes.size(); ++index) {
    const VolumeDescription& volume = report.volumes[index];
    table.push_back(make_totals_row({volume.name, volume.pool.get_pool().name},
                                    report.statistics.volumes[index], report.elapsed));
  }
  return table;
}

Table make_timeline_table(const LoadReport& report) {
  Table table{{"TIME (s)", "WRITES/s", "READS/s", "LONGEST PAUSE (ms)"}};
  for (size_t index = 0; index < report.statistics.timeline.size(); ++index) {
    table.push_back(
        make_totals_row({fmt::format("{:.3f}", get_interval_start_seconds(report, index))},
                        report.statistics.timeline[index], report.workload.timeline_interval));
  }
  return table;
}

}  // namespace

void print_report_tables(const LoadReport& report) {
  const Workload& workload = report.workload;
  const LoadStatistics& statistics = report.statistics;
  fmt::print("{} for {:.1f} s: block size {}, hosts {}, queue depth {}, threads {}\n\n",
             workload.is_open_loop()
                 ? fmt::format("Open loop at {} requests/s", workload.requests_per_second)
                 : "Closed loop",
             to_seconds(report.elapsed), format_size(workload.block_size), workload.host_count,
             workload.queue_depth, workload.thread_count);
  for (const Table& table :
       {make_timeline_table(report), make_latency_table(report), make_volume_table(report)}) {
    if (table.size() == 1) continue;
    print_table(table);
    fmt::print("\n");
  }
  fmt::print("Longest pause: {:.1f} ms ({} requests resent)\n",
             to_milliseconds(statistics.get_longest_pause()), statistics.resend_count);
  fmt::print("Read back {} blocks: {} errors, {} mismatches\n", statistics.verified_block_count,
             statistics.error_count, statistics.mismatch_count);
}

void print_report_json(const LoadReport& report) {
  const Workload& workload = report.workload;
  const LoadStatistics& statistics = report.statistics;
  Json json{{"duration_seconds", to_seconds(report.elapsed)},
            {"offered_per_second", workload.requests_per_second},
            {"block_size", workload.block_size},
            {"host_count", workload.host_count},
            {"queue_depth", workload.queue_depth},
            {"thread_count", workload.thread_count},
            {"write", make_latency_json(report, statistics.write_latency)},
            {"read", make_latency_json(report, statistics.read_latency)},
            {"send_delay", add_percentiles({}, statistics.send_delay)},
            {"longest_pause_ms", to_milliseconds(statistics.get_longest_pause())},
            {"resend_count", statistics.resend_count},
            {"verified_block_count", statistics.verified_block_count},
            {"error_count", statistics.error_count},
            {"mismatch_count", statistics.mismatch_count},
            {"failures", statistics.failure_messages}};
  for (size_t index = 0; index < report.volumes.size(); ++index) {
    const VolumeDescription& volume = report.volumes[index];
    json["volumes"].push_back(make_totals_json(
        {{"name", volume.name}, {"pool", volume.pool.get_pool().name}}, statistics.volumes[index]));
  }
  for (size_t index = 0; index < statistics.timeline.size(); ++index) {
    json["timeline"].push_back(
        make_totals_json({{"start_seconds", get_interval_start_seconds(report, index)}},
                         statistics.timeline[index]));
  }
  print_json(json);
}

}  // namespace pairstore
