// Feature levels let adjacent releases run one pair. A release supports every level up to its own.
// docs/formats/journal.md lists what each level adds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace pairstore {

using FeatureLevel = uint32_t;

// Release 0.1.0, and every pool until both of its controllers support more.
inline constexpr FeatureLevel kFirstFeatureLevel = 1;
// A partner below this level acknowledges records that it cannot apply, so it is never a mirror.
inline constexpr FeatureLevel kMinMirrorFeatureLevel = 2;
inline constexpr FeatureLevel kSupportedFeatureLevel = 6;

// A stored format, message or decision that a controller of a lower level would misread. Its value
// is the level that adds it.
enum class Feature : uint8_t {
  // The mailbox, the journal and the disk log.
  kResultRecords = 2,
  kIdOffset = 3,
  kLogGroups = 3,  // Recovery takes each group of the disk log from any disk.
  kEpochEnds = 3,
  kMetadataProgress = 3,
  kLogParity = 4,
  kLostWrites = 4,
  kServedHistory = 4,
  kReplacedLogDisks = 4,
  kXxh3Checksums = 4,
  kKeyRotation = 5,
  kLocalLogs = 5,
  kPipelinedGroups = 5,  // More than two groups of the disk log can be outstanding.
  kSecondaryMirror = 6,
  kJournalResize = 6,

  // The store.
  kFamilyRuns = 3,
  kMetadataRedundancy = 4,
  kPageStamps = 5,
  kLostSectorMasks = 5,  // In location entries.
  kCompression = 5,
  kDataShelves = 5,
  kUnequalDisks = 5,   // Disks with different extent counts.
  kAdaptiveRates = 5,  // The default rates of the rebuild and the scrub are "auto".

  // Hosts and writers.
  kTypedWriters = 3,
  kHostAttributes = 3,  // Overlapping credentials, IQNs, multiple addresses and required TLS.
  kPersistentReservations = 3,
  kGuaranteedRegistrations = 4,
  kStrictFences = 4,
  kRetryRecords = 4,
  kStockLogins = 4,
  kOverlapTimes = 4,
  kSingleWriters = 5,

  // Volumes, snapshots and the manager's records.
  kLargeCatalog = 3,
  kSnapshotGroups = 3,
  kManagerRecords = 3,
  kRequestDigests = 4,
  kLabels = 5,            // Labels, host groups and renames.
  kTokenRevocations = 5,  // In the mailbox record.
  kProtection = 5,  // Deleted volumes, locks, volume groups, schedules and snapshots' origins.
  kRemoteReplication = 5,
  kStrictReplication = 6,  // See ReplicationCommand.has_strict_rules.
  kCloneSources = 5,
  kStrictCatalog = 6,  // Deletion IDs, and revocations and sets that include deleted volumes.

  // Moves of volumes and pools.
  kPagedMoves = 3,
  kSafeReverts = 4,
  kPagedAccess = 4,
  kManualGiveback = 4,
  kStandbyMappings = 5,  // Moves under NVMe and iSCSI hosts.
  kStandbyUpdates = 6,
  kComparisonHolds = 6,
  kPagedDeletions = 6,
};

constexpr FeatureLevel get_required_level(Feature feature) { return std::to_underlying(feature); }

// Returns the level of a MailboxRecord, PeerStatus or MirrorStart. Release 0.1.0 leaves it 0.
template <typename Message>
FeatureLevel get_feature_level(const Message& message) {
  return std::max(message.feature_level(), kFirstFeatureLevel);
}

constexpr bool supports_feature(FeatureLevel level, Feature feature) {
  return level >= get_required_level(feature);
}

template <typename Message>
  requires std::is_class_v<Message>
bool supports_feature(const Message& message, Feature feature) {
  return supports_feature(get_feature_level(message), feature);
}

// Returns the level that a controller needs to become the mirror of a pool at pool_level.
constexpr FeatureLevel get_required_mirror_level(FeatureLevel pool_level) {
  return std::max(pool_level, kMinMirrorFeatureLevel);
}

}  // namespace pairstore
