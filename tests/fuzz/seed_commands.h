#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/host.pb.h"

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
  *add_command()->mutable_map_volume()->mutable_host() = host;
  add_command()->set_writer_host_name("h");
  host.set_version(1);
  host.set_credential_id(2);
  *add_command()->mutable_put_host() = host;
  auto* attachment = add_command()->mutable_attach_volume();
  attachment->set_volume_id(2);
  attachment->set_is_forced(true);
  add_command()->mutable_release_claims();
  add_command()->set_is_shared(true);
  add_command()->set_unmap_host_name("h");
}

// Returns one command of each kind, in an order in which they all succeed.
inline std::vector<proto::Command> make_seed_commands() {
  std::vector<proto::Command> commands;
  auto* create = commands.emplace_back().mutable_create_volume();
  create->set_name("b");
  create->set_size_bytes(64 * kKiB);
  auto* resize = commands.emplace_back().mutable_resize_volume();
  resize->set_name("b");
  resize->set_size_bytes(kMiB);
  auto* limits = commands.emplace_back().mutable_set_volume_limits();
  limits->set_name("b");
  limits->mutable_limits()->set_weight(10);
  add_access_commands(commands);
  add_snapshot_commands(commands);
  commands.emplace_back().mutable_delete_volume()->set_name("b");
  commands.emplace_back().mutable_fence_earlier_sessions();
  commands.emplace_back().mutable_close_session();
  return commands;
}

}  // namespace pairstore::fuzz
