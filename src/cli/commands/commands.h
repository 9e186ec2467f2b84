#pragma once

#include "cli/command.h"

namespace pairstore {

void add_status_command(Command& root);
void add_events_command(Command& root);
void add_top_command(Command& root);
void add_support_command(Command& root);
void add_console_command(Command& root);
void add_volume_commands(Command& root);
// Adds the subcommands of volume that change who may use it.
void add_mapping_commands(Command& volume);
// Adds its subcommands clone and refresh.
void add_clone_commands(Command& volume);
// Adds its subcommands delete, undelete and purge.
void add_deletion_commands(Command& volume);
void add_host_commands(Command& root);
void add_certificate_commands(Command& root);
void add_snapshot_commands(Command& root);
void add_group_commands(Command& root);
void add_schedule_commands(Command& root);
void add_remote_commands(Command& root);
void add_replication_commands(Command& root);
// Adds pair, catalog and rolling-restart.
void add_pair_commands(Command& root);
void add_pool_commands(Command& root);
// Adds move, and subcommands of volume and pair, which must have been added.
void add_move_commands(Command& root);
void add_balance_command(Command& root);
void add_token_commands(Command& root);
void add_audit_commands(Command& root);
void add_key_commands(Command& root);
void add_apply_command(Command& root);
// Adds takeover, giveback and test-alert.
void add_failover_commands(Command& root);
void add_disk_commands(Command& root);
// Adds the subcommands format and devices of disk.
void add_device_commands(Command& disk);
void add_loss_commands(Command& root);
void add_nvme_commands(Command& root);
void add_iscsi_commands(Command& root);
void add_connect_command(Command& root);
void add_check_command(Command& root);
void add_config_commands(Command& root);
void add_dev_commands(Command& root);
// Adds controller, shelf, watchdog and manager.
void add_daemon_commands(Command& root);

}  // namespace pairstore
