#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "pool/state/volume_catalog.h"

namespace pairstore {

// A session that writes.
struct WriterSession {
  std::string_view host_name;
  ClientId client_id = 0;
  ClientId first_client_id = 0;  // Differs from client_id once a session of the client has expired.
};

inline bool is_fenced_client(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  return writer.first_client_id <= fence.last_client_id() &&
         writer.first_client_id != fence.exempt_client_id();
}

// Decides which one host may write each volume that is not shared. A host takes a free claim by
// attaching or writing, and keeps it until its last session releases it or it is fenced.
class WriterClaims {
 public:
  void load_volume(VolumeId volume_id, const proto::VolumeAccess& access);
  void save_volume(VolumeId volume_id, proto::VolumeAccess& access) const;
  void remove_volume(VolumeId volume_id);

  // Returns an empty name if the claim is free.
  [[nodiscard]] std::string_view get_holder(VolumeId volume_id) const {
    return get_claim(volume_id).host_name;
  }
  [[nodiscard]] std::vector<VolumeId> list_session_volumes(ClientId client_id) const;
  // True if add_writer() would change anything.
  [[nodiscard]] bool is_new_writer(VolumeId volume_id, ClientId client_id) const;
  // Fails with kReservationConflict.
  [[nodiscard]] Status check_write(const Volume& volume, const WriterSession& writer) const;
  // Requires that check_write() succeeds.
  void add_writer(VolumeId volume_id, const WriterSession& writer);
  // last_client_id is the highest that the pool has issued.
  Status attach_writer(const Volume& volume, const WriterSession& writer, bool is_forced,
                       ClientId last_client_id);
  // Fences any other holder. An empty host_name frees the claim.
  void assign_claim(VolumeId volume_id, std::string_view host_name, ClientId last_client_id);
  void release_claim(VolumeId volume_id);
  // Fences the clients that the host has now, and releases its claim. Later ones are unaffected.
  void fence_clients(VolumeId volume_id, const std::string& host_name, ClientId last_client_id);
  // Requires that no client of the host can open a session any longer.
  void remove_host(const std::string& host_name);
  // If keeps_claims, a claim remains with the host even if this was its last session.
  void remove_session(ClientId client_id, bool keeps_claims);

  void set_shared(VolumeId volume_id, bool is_shared);
  [[nodiscard]] Status check_exclusive(const Volume& volume) const;

 private:
  struct Claim {
    bool is_shared = false;
    std::string host_name;
    absl::btree_set<ClientId> client_ids;
    std::map<std::string, proto::VolumeAccess::Fence, std::less<>> fences;  // By host name.

    [[nodiscard]] Status check_fence(const Volume& volume, const WriterSession& writer,
                                     bool is_attaching) const;
    [[nodiscard]] Status check_holder(const Volume& volume, const WriterSession& writer) const;
  };

  [[nodiscard]] const Claim& get_claim(VolumeId volume_id) const;
  void fence_holder(VolumeId volume_id, ClientId last_client_id, ClientId exempt_client_id);

  absl::flat_hash_map<VolumeId, Claim> claims_;
  absl::btree_set<std::pair<ClientId, VolumeId>> volumes_by_client_;
};

}  // namespace pairstore
