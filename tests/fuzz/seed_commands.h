#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/host.pb.h"

namespace pairstore::fuzz {

// Returns one command of each kind, in an order in which they all succeed.
inline std::vector<proto::Command> make_seed_commands() {
  std::vector<proto::Command> commands;
  auto* create = commands.emplace_back().mutable_create_volume();
  create->set_name("b");
  create->set_size_bytes(64 * kKiB);
  auto* resize = commands.emplace_back().mutable_resize_volume();
  resize->set_name("b");
  resize->set_size_bytes(kMiB);
  commands.emplace_back().mutable_delete_volume()->set_name("b");
  commands.emplace_back().mutable_fence_earlier_sessions();
  commands.emplace_back().mutable_close_session();
  return commands;
}

}  // namespace pairstore::fuzz
