// Rules that both the mover and the pools apply to a move.
#pragma once

#include "protocol/move.pb.h"

namespace pairstore {

inline constexpr uint32_t kMoveProtocolVersion = 2;

inline bool has_ended(const proto::Export& move) {
  return move.state() == proto::Export::FINISHED || move.state() == proto::Export::CANCELLED;
}

// True if the volumes have left the source's catalog, and the move has not ended.
inline bool is_in_cutover(const proto::Export& move) {
  return move.state() == proto::Export::COMMITTED || move.state() == proto::Export::IN_DOUBT;
}

}  // namespace pairstore
