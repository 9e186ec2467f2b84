#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

#include "cli/commands/attach_command.h"
#include "cli/commands/bench_command.h"
#include "cli/commands/commands.h"
#include "runtime/process/process_environment.h"

int main(int argc, char** argv) {
  constexpr std::array kCommands{
      pairstore::add_status_command,    pairstore::add_events_command,
      pairstore::add_console_command,   pairstore::add_volume_commands,
      pairstore::add_snapshot_commands, pairstore::add_attach_command,
      pairstore::add_host_commands,     pairstore::add_certificate_commands,
      pairstore::add_failover_commands, pairstore::add_disk_commands,
      pairstore::add_loss_commands,     pairstore::add_check_command,
      pairstore::add_bench_command,     pairstore::add_pair_commands,
      pairstore::add_move_commands,     pairstore::add_balance_command,
      pairstore::add_token_commands,    pairstore::add_dev_commands,
      pairstore::add_config_commands,   pairstore::add_daemon_commands,
      pairstore::add_nvme_commands,     pairstore::add_pool_commands,
      pairstore::add_iscsi_commands,    pairstore::add_connect_command,
      pairstore::add_top_command,       pairstore::add_support_command,
      pairstore::add_group_commands,    pairstore::add_schedule_commands,
      pairstore::add_remote_commands,   pairstore::add_replication_commands,
      pairstore::add_audit_commands,    pairstore::add_key_commands,
      pairstore::add_apply_command,
  };
  pairstore::reserve_standard_descriptors();
  pairstore::raise_descriptor_limit();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("cli"));  // Only results go to stdout.
  return pairstore::run_command_line(kCommands, argc, argv);
}
