#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "config/principal.h"
#include "pool/state/session_table.h"
#include "pool/state/volume_catalog.h"
#include "protocol/writer_name.h"

namespace pairstore {

// The writers and fences that one volume can have, beyond those of registered hosts.
inline constexpr size_t kMaxWriterCount = 4096;
// Above this number of fences, the administrator's lifted ones are merged when it has no writer.
inline constexpr size_t kMaxUnmergedFenceCount = 32;

// A session that writes.
struct WriterSession {
  std::string_view name;  // See protocol/writer_name.h.
  ClientId client_id = 0;
  ClientId first_client_id = 0;  // Differs from client_id once a session of the client has expired.
  std::string_view peer_address;  // Empty if it is unknown, and for a registered host.
};

// The fence of a machine covers its gateways, and that of the administrator all its machines.
inline bool is_fence_of(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  const std::string& name = fence.host_name();
  return name == writer.name || name == get_writer_machine(writer.name) ||
         name == get_writer_host(writer.name);
}

inline bool is_fenced_client(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  return is_fence_of(fence, writer) && writer.first_client_id <= fence.last_client_id() &&
         writer.first_client_id != fence.exempt_client_id();
}

// The writers and fences of each volume. A writer is attached from its first attach or write until
// its last session detaches in order, or until it is fenced. The writers of a volume that is not
// shared hold its claim, which excludes all others.
//
// A fence refuses the clients that the writer had for good, and its later clients until an operator
// lifts it. While the catalog has no lifetime, every command has the result that release 0.1.0
// gave.
class WriterClaims {
 public:
  WriterClaims(const VolumeCatalog& catalog, const HostSessionTable& sessions)
      : catalog_(catalog), sessions_(sessions) {}

  void load_volume(VolumeId volume_id, const proto::VolumeAccess& access);
  void save_volume(VolumeId volume_id, bool includes_client_ids, proto::VolumeAccess& access) const;
  void remove_volume(VolumeId volume_id);
  void remove_all_volumes();
  // Gives the administrator's sessions, which were one writer in release 0.1.0, their own names.
  void rename_administrator_writers(absl::FunctionRef<std::string_view(ClientId)> get_writer_name);

  [[nodiscard]] std::vector<std::string> list_writers(VolumeId volume_id) const;
  [[nodiscard]] bool has_writer(VolumeId volume_id, std::string_view writer_name) const {
    return get_claim(volume_id).writers.contains(writer_name);
  }
  [[nodiscard]] bool is_shared(VolumeId volume_id) const { return get_claim(volume_id).is_shared; }
  [[nodiscard]] std::vector<VolumeId> list_session_volumes(ClientId client_id) const;
  // True if add_writer() would change anything.
  [[nodiscard]] bool is_new_writer(VolumeId volume_id, ClientId client_id) const;
  // Fails with kReservationConflict, or with kLimitExceeded beyond kMaxWriterCount.
  [[nodiscard]] Status check_write(const Volume& volume, const WriterSession& writer) const;
  [[nodiscard]] Status check_exclusive(const Volume& volume) const;

  // Requires that check_write() succeeds.
  void add_writer(VolumeId volume_id, const WriterSession& writer);
  Status attach_writer(const Volume& volume, const WriterSession& writer,
                       const proto::AccessCommand::AttachVolume& command);
  // Fences every other writer, and lifts the fence of host_name. An empty one frees the claim.
  void assign_claim(VolumeId volume_id, const std::string& host_name);
  // Fences the clients that the writer has now, and detaches it. Later ones are unaffected.
  void fence_clients(VolumeId volume_id, const std::string& writer_name,
                     ClientId exempt_client_id = 0);
  // Detaches the writer without fencing it. Requires that the volume has had a writer.
  void remove_writer(VolumeId volume_id, const std::string& writer_name);
  // writer_name can also be a host or a machine, which selects all its writers.
  Status lift_fences(const Volume& volume, std::string_view writer_name);
  // Requires that no client of the host can open a session any longer.
  void remove_host(const std::string& host_name);
  // If keeps_claims, the writer stays attached even if this was its last session.
  void remove_session(ClientId client_id, bool keeps_claims);
  void set_shared(VolumeId volume_id, bool is_shared);

 private:
  struct Writer {
    absl::btree_set<ClientId> client_ids;
    std::string peer_address;
  };

  struct Claim {
    bool is_shared = false;
    // False if the volume has no writer, is shared, or has not been written since it was shared.
    bool is_held = false;
    std::map<std::string, Writer, std::less<>> writers;                     // By writer name.
    std::map<std::string, proto::VolumeAccess::Fence, std::less<>> fences;  // By writer name.
    std::string last_writer_name;  // Without a socket path.
    uint64_t writer_change_count = 0;

    // True if the session belongs to the host or machine of holder_name, which is in writers. If
    // either states no origin, their peer addresses decide, and an unknown one matches any.
    [[nodiscard]] bool can_share_with(std::string_view holder_name,
                                      const WriterSession& writer) const;
    // Returns the writer that excludes the session, or an empty name.
    [[nodiscard]] std::string_view find_other_holder(const WriterSession& writer) const;
    // True for the claim that a gateway of release 0.1.0 takes before it opens its named session.
    [[nodiscard]] bool is_inherited_by(std::string_view holder_name,
                                       std::string_view writer_name) const;
    [[nodiscard]] Status check_fences(const Volume& volume, const WriterSession& writer,
                                      bool lifts_fence) const;
    [[nodiscard]] Status check_holder(const Volume& volume, const WriterSession& writer) const;
    [[nodiscard]] Status check_writer_count(const Volume& volume,
                                            std::string_view writer_name) const;
    void insert_writer(std::string_view writer_name);
    void lift_fence(std::string_view writer_name);
    // Replaces the administrator's lifted fences by one that covers all its earlier clients except
    // writer. Does nothing while one of those may be attached.
    void merge_lifted_fences(const WriterSession& writer);
  };

  [[nodiscard]] const Claim& get_claim(VolumeId volume_id) const;
  // Fences the clients of the writer, and its later ones until an operator lifts the fence.
  void fence_writer(VolumeId volume_id, const std::string& writer_name,
                    ClientId exempt_client_id = 0);
  void take_claim_by_force(VolumeId volume_id, const WriterSession& writer);
  // See AttachVolume.replaced_writer_names.
  void replace_gateway(VolumeId volume_id, const std::string& gateway_name,
                       const WriterSession& successor);

  const VolumeCatalog& catalog_;
  const HostSessionTable& sessions_;
  absl::flat_hash_map<VolumeId, Claim> claims_;
  absl::btree_set<std::pair<ClientId, VolumeId>> volumes_by_client_;
};

}  // namespace pairstore
