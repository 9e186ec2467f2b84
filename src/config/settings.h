#pragma once

#include "base/types.h"

namespace pairstore {

enum class LogLocation : uint8_t { kAuto, kShelves, kControllers };
enum class StaleMirrorPolicy : uint8_t { kOffline, kRecover };
enum class ThreadMode : uint8_t { kAuto, kAlways, kNever };
enum class TlsMode : uint8_t { kAuto, kAlways, kNever };

// The range of the timeouts that are set to "auto". With the takeover that follows, hosts pause for
// at most 200 ms, 300 ms and 3 s.
inline constexpr Duration kMinAdaptiveHangTimeout = std::chrono::milliseconds(160);
inline constexpr Duration kMinAdaptivePeerTimeout = std::chrono::milliseconds(220);
inline constexpr Duration kMaxAdaptiveTimeout = std::chrono::milliseconds(2800);
// What "auto" stands for where a timeout must not adapt.
inline constexpr Duration kDefaultPeerTimeout = std::chrono::seconds(1);

// As the rate of a rebuild or scrub: follow the idle capacity. See IdleRateController.
inline constexpr uint64_t kAdaptiveRate = 0;

// The tunable values of a cluster. The member takeover.on_stale_mirror has the key
// "takeover.on_stale_mirror". Timeouts decide when to act; no answer to a host depends on them.
struct Settings {
  struct Detection {
    // Period of link heartbeats, mailbox heartbeats and shelf keepalives.
    Duration heartbeat_interval = std::chrono::milliseconds(100);
    // Silence after which the partner or the pair link counts as failed. If it is adaptive,
    // PartnerMonitor has the current value, and this is only the unit of retries and deadlines.
    Duration peer_timeout = kDefaultPeerTimeout;
    bool is_peer_timeout_adaptive = true;
    // Silence after which a shelf counts as failed.
    Duration shelf_timeout = std::chrono::seconds(2);
    // Silence after which a host and a controller count as cut off from each other.
    Duration host_timeout = std::chrono::seconds(2);
    // Whether controllers whose commits are late probe their CPUs and networks, so that a much
    // faster one takes all pools and stops waiting for its mirror.
    bool compare_speed = true;
  } detection;

  struct Watchdog {
    // Time without event loop progress after which the partner is alerted. If it is adaptive, this
    // is its minimum during an uninterruptible wait, such as a page fault.
    Duration hang_timeout = std::chrono::milliseconds(350);
    bool is_hang_timeout_adaptive = true;
    // Time without event loop progress after which the controller is killed and started again.
    Duration reset_timeout = std::chrono::seconds(10);
    Duration keepalive_interval = std::chrono::seconds(1);
    // If not 0, a watchdog resets the stock hosts' connections to a failed partner, which cuts
    // their pause from about 10 s to that of the takeover, and the two watchdogs use this port. It
    // is off because it needs CAP_NET_RAW and dedicated portal addresses in one subnet. Turn it on
    // for hosts that do not run `pairstore connect`. journal/0851 has the figures.
    uint16_t portal_takeover_port = 0;
  } watchdog;

  struct Journal {
    // Whether a record is also written to the disk log before it is committed, so that it survives
    // the power loss of both controllers. Turn it off only if the journal is in non-volatile
    // memory.
    bool sync = true;
    // Where sync logs while the mirror is in sync. kControllers saves a quarter of a controller's
    // traffic and half of the shelves' writes, and tolerates fewer double failures. kAuto keeps
    // the location with which a pool was created: kControllers, unless that was done with kShelves
    // or by an earlier release. It never replaces shelves that have devices with a file on tmpfs.
    LogLocation log = LogLocation::kAuto;
    // Whether one shelf sends large groups of the disk log to the second, so that the controller
    // sends them once.
    bool forward = true;

    [[nodiscard]] bool uses_local_logs(bool is_pool_default) const {
      return sync &&
             (log == LogLocation::kAuto ? is_pool_default : log == LogLocation::kControllers);
    }
  } journal;

  struct Shelf {
    // Whether a data disk gets all its space when it is created or grown. Otherwise its file is
    // sparse, and a full file system blocks the pool's checkpoints.
    bool preallocate = true;
  } shelf;

  struct Takeover {
    StaleMirrorPolicy on_stale_mirror = StaleMirrorPolicy::kOffline;
  } takeover;

  struct Giveback {
    bool automatic = true;
    // How long the home owner must be in sync. Doubles each time it fails again after a giveback.
    Duration stable_period = std::chrono::seconds(30);
  } giveback;

  struct Checkpoint {
    // Longest time that a journal record waits for a checkpoint to start.
    Duration interval = std::chrono::seconds(1);
  } checkpoint;

  struct Store {
    // Memory per pool for block map pages. 0 selects 1/1792 of the capacity, and at least 256 MiB.
    uint64_t map_cache_size = 0;
    // Memory per pool for data blocks that hosts have read.
    uint64_t read_cache_size = 256 * kMiB;
  } store;

  struct Rebuild {
    // Limit on the data per second and pool whose redundancy is restored in place.
    uint64_t bytes_per_second = kAdaptiveRate;
    // How long a data disk must have failed before a spare device replaces it.
    Duration spare_delay = std::chrono::seconds(60);
  } rebuild;

  struct Scrub {
    // Limit on the data per second and pool that is verified against its checksums and parity.
    uint64_t bytes_per_second = kAdaptiveRate;
    // Time from the end of a scrub, or from a takeover, to the start of the next scrub.
    Duration interval = std::chrono::hours(1);
  } scrub;

  struct Encryption {
    // Applies to pools that are created while it is set. An encrypted pool always needs it.
    bool enabled = true;
  } encryption;

  struct Tls {
    // kAuto selects TLS for every address other than loopback.
    TlsMode mode = TlsMode::kAuto;
  } tls;

  struct Threads {
    // kAuto sizes the optional threads from the cores, and uses the front ends only under load.
    // kAlways costs latency and serves tests. kNever saves CPU time where one loop per pool
    // suffices. journal/0590 has the figures.
    ThreadMode mode = ThreadMode::kAuto;
  } threads;

  // Limits on the connections of hosts to one pool on one controller.
  struct Connections {
    // Of all registered hosts together. The administrator may have as many again.
    uint64_t max_count = 8192;
    uint64_t max_count_per_host = 256;
  } connections;

  struct Placement {
    // The write rate that one controller sustains alone, and so the limit for a whole pair.
    uint64_t survivor_writes_per_second = 60000;
  } placement;

  struct Session {
    // Silence after which a client's entry is removed from the duplicate table.
    Duration expiry = std::chrono::hours(1);
    // Sessions per pool. At the limit, a new session replaces the longest-silent one.
    uint64_t max_count = 8192;
  } session;

  struct Protection {
    // How long a deleted volume can be undeleted. 0 purges it at once.
    Duration deleted_volume_retention = std::chrono::days(1);
    // The longest time for which one command can lock a snapshot.
    Duration max_lock = std::chrono::days(90);
  } protection;

  // Applies once, when a pool of release 0.1.0 is first opened.
  struct Upgrade {
    // Whether each NVMe host that may write a shared volume gets --allow-duplicate-writes for it.
    // Otherwise its writes fail until an operator grants that.
    bool allow_duplicate_writes = false;
  } upgrade;
};

}  // namespace pairstore
