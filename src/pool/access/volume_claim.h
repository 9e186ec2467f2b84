#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>

#include <map>
#include <set>
#include <span>

#include "pool/state/volume_catalog.h"
#include "protocol/writer_identity.h"

namespace pairstore {

// The writers and fences that one volume can have, beyond those that state no machine.
inline constexpr size_t kMaxWriterCount = 4096;
// Above this number of lifted fences, those of a host are merged when it has no writer.
inline constexpr size_t kMaxUnmergedFenceCount = 32;
// The newest lifted fences stay, so that a merge affects no recent client.
inline constexpr size_t kSparedFenceCount = kMaxUnmergedFenceCount / 2;
// Of one machine, below feature level 4. Beyond it, the oldest refuses only the clients that its
// boot had.
inline constexpr size_t kMaxBootFenceCount = 8;
// Of one volume. Beyond it, the oldest is forgotten.
inline constexpr size_t kMaxFencedNqnCount = 256;
// From feature level 4, stands for the forgotten NQNs. derive_writer_id() never returns it.
inline constexpr uint64_t kForgottenNqnDigest = 0;
// Of one writer, and of the detached writers of one volume. Beyond it, the oldest is forgotten,
// and from feature level 4 covered by last_forgotten_client_id.
inline constexpr size_t kMaxExpiredClientCount = 256;
// Of one volume. Beyond it, the oldest is forgotten.
inline constexpr size_t kMaxFormerPathCount = 8;
// Of one writer. The successor of a further instance needs a forced attach.
inline constexpr size_t kMaxAbsentInstanceCount = 32;

// The rules by which commands are decided. A replay applies those under which a record was written.
enum class ClaimRules : uint8_t {
  kFirstRelease,   // A credential is one writer, and an attach lifts a fence.
  kNamedWriters,   // Only the administrator has machines, and an unknown address matches any.
  kTypedWriters,   // Feature level 3.
  kStrictFences,   // Feature level 4.
  kSingleWriters,  // Feature level 5.
};

// A session that writes.
struct WriterSession {
  const WriterIdentity& identity;
  ClientId client_id = 0;
  ClientId first_client_id = 0;  // Differs from client_id once a session of the client has expired.
  std::string_view peer_address;  // Empty if it is unknown.
};

// Requires that the scope of the fence contains the writer.
inline bool is_fenced_client(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  return writer.first_client_id <= fence.last_client_id() &&
         writer.first_client_id != fence.exempt_client_id() &&
         !absl::c_linear_search(fence.unaffected_client_ids(), writer.first_client_id);
}

using ClientIdSet = absl::btree_set<ClientId>;

// True if the writer may be among the expired clients that a volume has forgotten.
inline bool may_be_forgotten_client(ClientId last_forgotten_client_id,
                                    const WriterSession& writer) {
  return writer.client_id != writer.first_client_id &&
         writer.first_client_id <= last_forgotten_client_id;
}

// The writers and fences of one volume. See WriterClaims.
struct VolumeClaim {
  struct Writer {
    ClientIdSet client_ids;
    std::string peer_address;
    ClientIdSet expired_client_ids;                     // See proto::VolumeAccess.
    absl::btree_set<uint64_t> absent_instance_digests;  // See proto::VolumeAccess.
    ClientIdSet superseded_client_ids;                  // See proto::VolumeAccess.
    bool allows_duplicate_writes = false;               // See proto::VolumeAccess.
  };
  using WriterMap = std::map<WriterIdentity, Writer>;

  bool is_shared = false;
  // False if the volume has no writer, is shared, or has not been written since it was shared.
  bool is_held = false;
  WriterMap writers;
  std::map<WriterIdentity, proto::VolumeAccess::Fence> fences;  // By scope.
  WriterIdentity last_writer;                                   // Without a socket path.
  uint64_t writer_change_count = 0;
  std::vector<uint64_t> fenced_nqn_digests;  // See proto::VolumeAccess.
  ClientIdSet fenced_client_ids;             // See proto::VolumeAccess.
  std::set<WriterIdentity> follower_scopes;  // See proto::VolumeAccess.
  ClientId last_forgotten_client_id = 0;     // See proto::VolumeAccess.
  std::vector<WriterIdentity> former_paths;  // See proto::VolumeAccess.
  uint64_t socket_change_count = 0;          // See proto::VolumeAccess.
  uint64_t last_socket_digest = 0;           // See proto::VolumeAccess.

  void load(const proto::VolumeAccess& access);
  void save(ClaimRules rules, bool includes_client_ids, proto::VolumeAccess& access) const;

  // compare_writers(), for a holder that may only reserve the claim for a host.
  static WriterMatch match_holder(ClaimRules rules, const WriterMap::value_type& holder,
                                  const WriterSession& writer);
  // True if the holder has no session, and the writer continues it under a more precise identity.
  static bool is_inherited_by(ClaimRules rules, const WriterMap::value_type& holder,
                              const WriterSession& writer);
  // Returns the writer's identity, with what its earlier sessions have shown of an NVMe initiator.
  [[nodiscard]] WriterIdentity refine_identity(ClaimRules rules, const WriterSession& writer) const;
  // Returns a writer that excludes the session, or null.
  [[nodiscard]] const WriterIdentity* find_other_holder(ClaimRules rules,
                                                        const WriterSession& writer) const;
  // True if the claim is held, and only by sessions in superseded_client_ids.
  [[nodiscard]] bool is_superseded() const;
  // Returns the follower_scopes that have lost the claim, which a writer has just taken or joined.
  [[nodiscard]] std::vector<WriterIdentity> list_replaced_followers(bool was_held) const;
  [[nodiscard]] Status check_holder(ClaimRules rules, const Volume& volume,
                                    const WriterSession& writer) const;
  [[nodiscard]] Status check_fences(const Volume& volume, const WriterSession& writer,
                                    bool lifts_fence) const;
  // Refuses an initiator that may be a fenced boot on its path to the other controller, or after a
  // change of its host's allows_multiple_addresses.
  [[nodiscard]] Status check_other_paths(ClaimRules rules, const Volume& volume,
                                         const WriterIdentity& initiator) const;
  // Must precede the removal of the writers' partner paths from access, on which
  // check_other_paths() depends for a fence from below feature level 4.
  static void store_holder_boot_ids(proto::VolumeAccess& access);
  // True if the writer is among the former_paths, and an initiator is among the holders that
  // exclude it. That initiator was taken for the writer's other path, and has proved to be another
  // boot.
  [[nodiscard]] bool is_replaced_path(const WriterIdentity& writer,
                                      std::span<const WriterIdentity> holders) const;
  [[nodiscard]] Status check_writer_count(const Volume& volume, const WriterIdentity& writer) const;

  Writer& insert_writer(ClaimRules rules, const WriterIdentity& identity);
  // Records that successor inherits the claim of holder, if both are initiators.
  void add_former_path(ClaimRules rules, const WriterIdentity& holder, WriterIdentity& successor);
  // Removes the initiator's partner path from the fences of the boots that had the same one, if
  // that path has logged out in order since. The machine has then kept one of its two addresses.
  void exempt_partner_path(const WriterIdentity& initiator);
  // For a writer that is about to join the shared volume. Raises writer_change_count unless its
  // boot is attached already, or was the last to leave.
  void count_shared_writer(const WriterIdentity& identity);
  [[nodiscard]] bool has_several_boots() const;
  // Lifts the fences whose scopes contain the writer.
  void lift_fences(const WriterIdentity& writer);
  [[nodiscard]] bool has_excess_fences(ClaimRules rules) const;
  // Replaces the host's old lifted fences by one that covers all its earlier clients, except writer
  // and those of open_sessions that were not fenced. Does nothing while the host has a writer.
  void merge_lifted_fences(ClaimRules rules, const std::string& host_name,
                           const WriterSession& writer,
                           std::span<const WriterSession> open_sessions);

  // These are in earlier_rules.cc.
  // match_holder() below feature level 3, for a holder of the writer's host.
  static WriterMatch match_untyped_holder(const WriterMap::value_type& holder,
                                          const WriterSession& writer);
  // Enforces kMaxBootFenceCount.
  void merge_boot_fences(const WriterIdentity& machine);
};

}  // namespace pairstore
