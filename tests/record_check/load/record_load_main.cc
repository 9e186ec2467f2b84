// Runs a load on one volume over one protocol until SIGTERM, and records each request and reply.
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "record_check/load/workload.h"

namespace pairstore::record_check {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LoadOptions, record_path, client_id, predecessor_id,
                                                history, snapshot, protocol, volume, host,
                                                target_path, initiator, is_read_only,
                                                request_timeout_ms, drop_period_ms, profile, seed,
                                                sector_count, stride_sectors, rate, burst, depth,
                                                is_closed_loop, phase_seconds)

namespace {

std::atomic<bool> has_received_sigterm;

int run_client(const LoadOptions& options) {
  std::signal(SIGTERM, [](int) { has_received_sigterm = true; });
  const RecordWriter record(options.record_path);
  record.append_line("V {} {} {} {}", options.history, options.protocol, options.client_id,
                     options.snapshot);
  const std::map<std::string, decltype(&create_native_backend)> factories = {
      {"native", create_native_backend},
      {"nbd", create_nbd_backend},
      {"nvme", create_nvme_backend},
      {"iscsi", create_iscsi_backend}};
  try {
    run_workload(options, record, *factories.at(options.protocol)(options, record),
                 has_received_sigterm);
  } catch (const std::runtime_error& error) {
    record.append_failure(error.what());
    return 1;
  }
  return 0;
}

}  // namespace
}  // namespace pairstore::record_check

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "usage: record_load JSON, an object with the members of LoadOptions\n";
    return 2;
  }
  return pairstore::record_check::run_client(nlohmann::json::parse(arguments[1]));
}
