#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/host.pb.h"
#include "protocol/move_rules.h"

namespace pairstore::fuzz {

inline void add_snapshot_commands(std::vector<proto::Command>& commands) {
  proto::Command::SnapshotSet snapshots;
  snapshots.set_name("s");
  snapshots.add_volume_names("a");
  snapshots.add_volume_names("b");
  *commands.emplace_back().mutable_create_snapshot() = snapshots;
  auto* clone = commands.emplace_back().mutable_clone_volume();
  clone->set_name("c");
  clone->set_source_name("a@s");
  *commands.emplace_back().mutable_restore_snapshot() = snapshots;
  commands.back().set_is_forced(true);
}

inline void add_access_commands(std::vector<proto::Command>& commands) {
  const auto add_command = [&commands] {
    proto::AccessCommand* command = commands.emplace_back().mutable_access();
    command->set_volume_name("b");
    return command;
  };
  proto::HostRecord host;
  host.set_name("h");
  host.set_credential_id(1);
  auto* mapping = add_command()->mutable_map_volume();
  *mapping->mutable_host() = host;
  mapping->set_allows_duplicate_writes(true);
  add_command()->set_writer_host_name("h");
  host.set_version(1);
  host.set_credential_id(2);
  *add_command()->mutable_put_host() = host;
  auto* attachment = add_command()->mutable_attach_volume();
  attachment->set_volume_id(2);
  attachment->set_is_forced(true);
  attachment->add_replaced_writer_names("administrator@machine:/socket");
  add_command()->mutable_resume_writes();
  add_command()->set_unfence_writer_name("h");
  add_command()->mutable_release_claims();
  add_command()->set_is_shared(true);
  add_command()->set_unmap_host_name("h");
}

inline std::vector<proto::Command> make_volume_commands() {
  std::vector<proto::Command> commands;
  auto* create = commands.emplace_back().mutable_create_volume();
  create->set_name("b");
  create->set_size_bytes(64 * kKiB);
  create->set_is_reserved(true);
  auto* resize = commands.emplace_back().mutable_resize_volume();
  resize->set_name("b");
  resize->set_size_bytes(kMiB);
  auto* limits = commands.emplace_back().mutable_set_volume_limits();
  limits->set_name("b");
  limits->mutable_limits()->set_weight(10);
  add_access_commands(commands);
  add_snapshot_commands(commands);
  commands.emplace_back().mutable_delete_volume()->set_name("b");
  commands.emplace_back().mutable_advance_catalog_generation();
  commands.emplace_back().mutable_fence_earlier_sessions();
  commands.emplace_back().mutable_close_session()->set_is_final(true);
  return commands;
}

inline constexpr uint64_t kSeedMoveId = 1;
inline constexpr uint64_t kSeedMoveRound = 1;

inline proto::MoveCommand& add_move_command(std::vector<proto::Command>& commands) {
  proto::MoveCommand& command = *commands.emplace_back().mutable_move();
  command.set_move_id(kSeedMoveId);
  command.set_round(kSeedMoveRound);
  command.set_protocol_version(kMoveProtocolVersion);
  return command;
}

// Returns the commands that start the first round of an export of volume "a".
inline std::vector<proto::Command> make_export_commands() {
  std::vector<proto::Command> commands;
  auto* request = add_move_command(commands).mutable_begin_export();
  request->add_volume_names("a");
  request->mutable_destination()->set_pool_name("p");
  for (size_t index = 0; index < kControllerCount; ++index) {
    request->mutable_destination()->add_controllers()->set_name("c");
  }
  add_move_command(commands).mutable_start_round();
  return commands;
}

inline std::vector<proto::Command> make_committed_export_commands() {
  std::vector<proto::Command> commands = make_export_commands();
  add_move_command(commands).mutable_prepare_export();
  add_move_command(commands).mutable_commit_export()->add_destination_ids(1);
  return commands;
}

// Returns the commands that open an import of volume "i" and create its image.
inline std::vector<proto::Command> make_import_commands() {
  std::vector<proto::Command> commands;
  add_move_command(commands).mutable_open_import()->add_volume_names("i");
  add_move_command(commands).set_reserve_space(kMiB);
  proto::MoveItem* item = add_move_command(commands).mutable_put_image()->mutable_item();
  item->set_id(1);
  item->set_name("i");
  item->set_size_bytes(kMiB);
  return commands;
}

// Returns sequences that together have a command of each kind. Each is for a new pool whose only
// volume is "a".
inline std::vector<std::vector<proto::Command>> make_command_sequences() {
  std::vector<std::vector<proto::Command>> sequences{make_volume_commands()};
  const auto extend_sequence = [&](std::vector<proto::Command> prefix) -> proto::MoveCommand& {
    return add_move_command(sequences.emplace_back(std::move(prefix)));
  };
  extend_sequence(make_export_commands()).mutable_cancel_export();
  extend_sequence(make_committed_export_commands()).mutable_finish_export();
  extend_sequence(make_committed_export_commands()).mutable_revert_export();
  extend_sequence(make_import_commands()).mutable_activate_import();
  add_move_command(sequences.back()).mutable_discard_import();
  extend_sequence(make_import_commands()).set_delete_image_of_item(1);
  add_move_command(sequences.back()).mutable_abort_import();
  return sequences;
}

}  // namespace pairstore::fuzz
