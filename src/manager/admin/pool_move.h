// The operator's side of takeover and giveback.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/task.h"
#include "config/topology.h"
#include "runtime/runtime.h"

namespace pairstore {

struct MoveOptions {
  bool from_disk_log = false;
  bool accept_data_loss = false;
  bool ignore_host_paths = false;  // Move a pool although a host does not reach the destination.
  // A takeover leaves the pools that the partner already serves as they are.
  bool keeps_automatic_giveback = false;
  // By pool name. The move of a pool that has had a later takeover fails with kStaleRequest.
  std::map<std::string, uint64_t> max_takeover_epochs;
  // By pool name and controller index. So does one whose PoolStatus.request_fence has changed.
  std::map<std::pair<std::string, size_t>, uint64_t> request_fences;
  // Bounds the wait for a resync, and for each answer of a controller.
  Duration timeout = std::chrono::minutes(2);
  // Called whenever a pool starts to wait for a different reason.
  std::function<void(const std::string&)> report_progress = [](const std::string&) {};
};

// By pool: a description of what happened to it, or the reason why it did not move.
using MoveResults = std::vector<Result<std::string>>;

// Moves every pool that controller owns to its partner.
Task<MoveResults> take_over_controller(Runtime& runtime, ControllerLocator controller,
                                       MoveOptions options);
// Moves every pool whose home owner is controller to it.
Task<MoveResults> give_back_to_controller(Runtime& runtime, ControllerLocator controller,
                                          MoveOptions options);

}  // namespace pairstore
