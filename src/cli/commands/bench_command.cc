#include "cli/commands/bench_command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>
#include <csignal>
#include <fstream>

#include "cli/bench/sector_pattern.h"
#include "cli/bench_report.h"
#include "cli/output.h"
#include "cli/token_host.h"
#include "config/units.h"

namespace pairstore {
namespace {

struct BenchArguments {
  Workload workload;
  std::string ready_file;
  bool is_json = false;
};

std::atomic<bool> should_stop = false;

void request_stop(int /*signal_number*/) { should_stop = true; }

void handle_phase(LoadPhase phase, const BenchArguments& arguments) {
  switch (phase) {
    case LoadPhase::kPrepare:
      // Until now a signal could end the process, because there was nothing to clean up.
      std::signal(SIGINT, request_stop);
      std::signal(SIGTERM, request_stop);
      break;
    case LoadPhase::kScan:
      print_notice("reading the volumes, to verify later reads of their kept data");
      break;
    case LoadPhase::kPrefill:
      print_notice("filling the volumes, so that reads return written data");
      break;
    case LoadPhase::kLoad:
      print_notice("load started");
      if (!arguments.ready_file.empty() && !std::ofstream(arguments.ready_file, std::ios::app)) {
        print_notice(fmt::format("cannot create --ready-file '{}'", arguments.ready_file));
      }
      break;
    case LoadPhase::kReadBack:
      print_notice("load ended; reading the data back");
      break;
  }
}

Status run_bench(const ClusterConfig& cluster, const BenchArguments& arguments) {
  const Result<LoadReport> report =
      run_load(cluster, arguments.workload, should_stop,
               [&arguments](LoadPhase phase) { handle_phase(phase, arguments); });
  if (!report) return forward_error(report);
  (arguments.is_json ? print_report_json : print_report_tables)(*report);

  const LoadStatistics& statistics = report->statistics;
  if (statistics.error_count + statistics.mismatch_count == 0) return {};
  return make_error(ErrorCode::kIoError, "{} errors and {} mismatches:\n  {}",
                    statistics.error_count, statistics.mismatch_count,
                    fmt::join(statistics.failure_messages, "\n  "));
}

// Returns an option parser that sets member and validates workload, so that a bad value is a usage
// error.
template <typename T>
auto make_parser(Workload& workload, T Workload::* member, Result<T> (*parse)(std::string_view)) {
  return [&workload, member, parse](const std::string& text) -> Status {
    const Result<T> value = parse(text);
    if (!value) return forward_error(value);
    workload.*member = *value;
    return validate_workload(workload);
  };
}

Status add_volume_weight(Workload* workload, const std::string& text) {
  constexpr double kMaxWeight = 1e6;
  double weight = 0;
  if (!absl::SimpleAtod(text, &weight) || std::isnan(weight) || weight < 1 / kMaxWeight ||
      weight > kMaxWeight) {
    return make_error(ErrorCode::kInvalidArgument, "--weight is '{}'; use a number from {} to {}",
                      text, 1 / kMaxWeight, kMaxWeight);
  }
  workload->volume_weights.push_back(weight);
  return {};
}

void add_volume_options(Command& command, Workload& workload) {
  command.add_option("VOLUME", workload.volume_names,
                     "Volumes to write to (default: scratch volumes on every pool)");
  command.add_flag("--overwrite", workload.may_overwrite,
                   "Destroy data in named volumes that bench did not write");
  command.add_flag("--keep-data", workload.keeps_data,
                   "Neither zero nor fill named volumes; verify reads against what they hold");
  command.add_size_option("--size", workload.size_bytes,
                          "Range to use in each volume (0: 256M, or all of a named volume)");
  command
      .add_option("--volumes-per-pool", workload.scratch_volumes_per_pool,
                  "Scratch volumes on each pool")
      .set_range(1, 1000);
  command.add_flag("--no-prefill", workload.skips_prefill,
                   "Do not fill the volumes before a load with reads");
}

void add_traffic_options(Command& command, Workload& workload) {
  command.add_repeated_option("--duration", "DURATION=10s",
                              make_parser(workload, &Workload::duration, parse_duration),
                              "Length of the load; SIGINT or SIGTERM ends it early");
  command
      .add_option("--rate", workload.requests_per_second,
                  "Requests per second of all hosts, in an open loop (0: as fast as possible)")
      .set_range(0, 1e9);
  command
      .add_option("--queue-depth", workload.queue_depth,
                  "Most unfinished requests per host (0: up to 32, or 256 with --rate)")
      .set_range(0, 8192);
  command
      .add_option("--hosts", workload.host_count,
                  "Hosts, each with its own session and connections (0: 4 per volume)")
      .set_range(0, 100'000);
  command
      .add_option("--session-rate", workload.max_session_rate,
                  "With --rate: a host with more requests per second opens more sessions (0: one)")
      .set_range(0, 1e9);
  command.add_repeated_option("--weight", "FACTOR", std::bind_front(add_volume_weight, &workload),
                              "With --rate, once for each volume: multiplies its hosts' rates");
  command
      .add_option("--threads", workload.thread_count,
                  "Threads (0: a quarter of the cores, up to 8)")
      .set_range(0, 256);
  command.add_repeated_option("--block-size", "SIZE=4K",
                              make_parser(workload, &Workload::block_size, parse_size),
                              "Size of each request");
  command.add_option("--read-fraction", workload.read_fraction, "Fraction of requests that read")
      .set_range(0, 1);
  command
      .add_option("--redundancy", workload.redundancy,
                  "How well the data compresses: 0 not at all, 40 about 2.7 times, 60 12 times")
      .set_range(0, kMaxRedundancy);
  command.add_flag("--sequential", workload.is_sequential, "Each host accesses consecutive blocks");
  command.add_flag("--skewed", workload.is_skewed,
                   "Make a few blocks hot and, with --rate, a few hosts and their volumes");
  command
      .add_option("--burst-factor", workload.burst_factor,
                  "Multiple of --rate in the first tenth of each second")
      .set_range(1, 10);
  command.add_repeated_option("--timeout", "DURATION=30s",
                              make_parser(workload, &Workload::timeout, parse_duration),
                              "Wait after which an unanswered request is an error");
}

Result<ClusterConfig> select_bench_credential(const ClusterConfig& config,
                                              const Workload& workload) {
  if (!config.token.empty() && workload.volume_names.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "scratch volumes need the cluster secret; with a token, name the volumes");
  }
  return exchange_token_for_host(
      config, {{"volumes", workload.volume_names}, {"read_only", workload.is_read_only()}});
}

}  // namespace

void add_bench_command(Command& root) {
  Command command =
      root.add_subcommand("bench", "Generate load, verify every read, and report rate and latency");
  auto arguments = std::make_shared<BenchArguments>();
  Workload& workload = arguments->workload;
  add_volume_options(command, workload);
  add_traffic_options(command, workload);
  command.add_repeated_option("--interval", "DURATION",
                              make_parser(workload, &Workload::timeline_interval, parse_duration),
                              "Add a timeline with this resolution to the report");
  command.add_option("--history", workload.history_path,
                     "Share 256 blocks per volume among its hosts, and record every request here");
  command.add_option("--ready-file", arguments->ready_file,
                     "Create this file when the load starts");
  command.add_json_flag(arguments->is_json);
  command.set_cluster_action([arguments](const ClusterConfig& config) -> Status {
    const Result<ClusterConfig> cluster = select_bench_credential(config, arguments->workload);
    return cluster ? run_bench(*cluster, *arguments) : forward_error(cluster);
  });
}

}  // namespace pairstore
