#pragma once

#include <string_view>

namespace pairstore {

// Starts the veto of an owner that is in a slow checkpoint. It ends by itself, so callers wait.
inline constexpr std::string_view kSlowCheckpointVeto = "a slow checkpoint is running";
// Starts the takeover obstacle of a pool whose history lacks a commit that a node has seen.
inline constexpr std::string_view kMissingCommitObstacle = "the pool lacks a committed write";

}  // namespace pairstore
