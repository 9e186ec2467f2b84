// Feature levels let adjacent releases run one pair. A release supports every level up to its own.
// docs/formats/journal.md lists what each level adds.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pairstore {

using FeatureLevel = uint32_t;

// Release 0.1.0, and every pool until both of its controllers support more.
inline constexpr FeatureLevel kFirstFeatureLevel = 1;
// A partner below this level acknowledges records that it cannot apply, so it is never a mirror.
inline constexpr FeatureLevel kMinMirrorFeatureLevel = 2;
// Release b565d36. Adds typed writer identities, among other records, fields and decisions.
inline constexpr FeatureLevel kThirdFeatureLevel = 3;
// Adds this release's new records, fields and decisions.
inline constexpr FeatureLevel kFourthFeatureLevel = 4;
inline constexpr FeatureLevel kSupportedFeatureLevel = kFourthFeatureLevel;

// Returns the level of a MailboxRecord, PeerStatus or MirrorStart. Release 0.1.0 leaves it 0.
template <typename Message>
FeatureLevel get_feature_level(const Message& message) {
  return std::max(message.feature_level(), kFirstFeatureLevel);
}

// Returns the level that a controller needs to become the mirror of a pool at pool_level.
constexpr FeatureLevel get_required_mirror_level(FeatureLevel pool_level) {
  return std::max(pool_level, kMinMirrorFeatureLevel);
}

}  // namespace pairstore
