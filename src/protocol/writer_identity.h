// Who writes a volume. docs/security.md states the rules.
#pragma once

#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "config/principal.h"
#include "protocol/access.pb.h"

namespace pairstore {

// The machine of every NVMe initiator. Its NQN, which the credential stands for, identifies it.
inline constexpr uint64_t kStockMachineId = 1;
inline constexpr uint32_t kBothControllersMask = 0b11;
// The partner_boot_id of an initiator that has had several. derive_writer_id() never returns it.
inline constexpr uint64_t kAmbiguousBootId = 1;
// Of one initiator. Beyond it, the oldest is forgotten.
inline constexpr size_t kMaxAmbiguousBootIdCount = 8;

// A field is empty or 0 if the client has not stated it. In the scope of a fence, such a field
// matches every value.
struct WriterIdentity {
  std::string host_name;  // Of the credential.
  // For display. Without a machine_id, this is the machine part of a released client's origin.
  std::string machine_name;
  uint64_t machine_id = 0;
  // Of the origin that a released client states on this machine. See writer_name.h.
  uint64_t origin_digest = 0;
  uint64_t boot_id = 0;
  std::string socket_path;  // Of a gateway, with C escapes.
  // Only of an NVMe initiator. 0 in a holder whose Host Identifier varies between its connections.
  uint64_t host_identifier_digest = 0;
  // Only of an NVMe initiator: the controllers that are known to see it with boot_id.
  uint32_t controller_mask = 0;
  // Only of an initiator: the boot_id of its path to the other controller, if that differs.
  uint64_t partner_boot_id = 0;
  // Identify the last orderly logout of each path, as of the last confirmation of partner_boot_id.
  // 0 if its controller knew of none.
  uint64_t logout_id = 0;
  uint64_t partner_logout_id = 0;
  // If partner_boot_id is kAmbiguousBootId: the values that it has had, the most recent last.
  std::vector<uint64_t> ambiguous_boot_ids;

  // Sets partner_boot_id, to kAmbiguousBootId if it has another value. Ignores 0.
  void merge_partner_boot_id(uint64_t observed_boot_id);
  // The same, for values that were observed before those of this identity.
  void merge_earlier_partner_boot_ids(const std::vector<uint64_t>& earlier_boot_ids);
  // From feature level 5. Makes the partner path of earlier, which is this initiator's previous
  // state, the most recent again, unless the initiator has logged out of its own path since.
  // Another address on the partner may be that of the machine's replacement.
  void keep_partner_path(const WriterIdentity& earlier);
  // Returns every recorded boot_id of the path to the other controller, the most recent last.
  [[nodiscard]] std::vector<uint64_t> list_partner_boot_ids() const;

  [[nodiscard]] bool is_administrator() const { return host_name == kAdministratorHostName; }
  [[nodiscard]] bool is_anonymous() const { return machine_name.empty(); }
  [[nodiscard]] bool is_stock() const { return machine_id == kStockMachineId; }
  [[nodiscard]] bool is_gateway() const { return !socket_path.empty(); }
  [[nodiscard]] bool has_known_partner_path() const { return partner_boot_id > kAmbiguousBootId; }

  // These return scopes: every gateway of this boot, and every boot of this gateway or machine.
  [[nodiscard]] WriterIdentity get_boot_scope() const;
  [[nodiscard]] WriterIdentity get_gateway_scope() const;
  [[nodiscard]] WriterIdentity get_machine_scope() const;
  // Returns this initiator as the other controller sees it. path_boot_id is one of
  // list_partner_boot_ids().
  [[nodiscard]] WriterIdentity get_partner_path(uint64_t path_boot_id) const;

  // False if either is anonymous.
  [[nodiscard]] bool has_same_machine(const WriterIdentity& other) const;
  // True if writer is in this scope.
  [[nodiscard]] bool contains(const WriterIdentity& writer) const;

  // A machine with an ID keeps its identity when it is renamed.
  [[nodiscard]] auto get_key() const {
    return std::tuple<std::string_view, uint64_t, std::string_view, uint64_t, std::string_view>(
        host_name, machine_id, machine_id == 0 ? std::string_view(machine_name) : "", boot_id,
        socket_path);
  }
  bool operator==(const WriterIdentity& other) const { return get_key() == other.get_key(); }
  auto operator<=>(const WriterIdentity& other) const { return get_key() <=> other.get_key(); }
};

enum class WriterMatch : uint8_t {
  kSameBoot,
  // Possibly the holder's machine after a reboot, and possibly its clone.
  kOtherBoot,
  kOtherMachine,
};

// The one rule for whether two writers run on one kernel. Their IP addresses, which are empty if
// unknown, stand in for the fields that a released client does not state.
WriterMatch compare_writers(const WriterIdentity& holder, std::string_view holder_address,
                            const WriterIdentity& writer, std::string_view writer_address);

// For two writers of one boot. True unless they are one gateway, one initiator, or both library
// processes, which alone have request IDs. Rivals cannot both write an unshared volume.
bool are_rival_writers(const WriterIdentity& first, const WriterIdentity& second);

// True for two initiators with one Host Identifier, of which one was identified without an address
// because its host had allows_multiple_addresses.
bool has_wildcard_address_match(const WriterIdentity& holder, const WriterIdentity& writer);

// True for two initiators with one Host Identifier, if writer uses the controller that has seen
// holder's partner path, and that path last had another address.
bool replaces_partner_path(const WriterIdentity& holder, const WriterIdentity& writer);

// Returns a value other than 0 and kStockMachineId that is specific to pairstore and does not
// reveal text, as machine-id(5) prescribes for the machine ID.
uint64_t derive_writer_id(std::string_view text);

// Returns the scope of all NVMe initiators of the host.
WriterIdentity make_stock_scope(std::string host_name);
// Returns the identity of one initiator, as that controller sees it. Clones can differ in either of
// host_identifier and address, so both make up its boot.
WriterIdentity make_stock_identity(std::string host_name, std::string_view host_identifier,
                                   std::string_view address, size_t controller_index);

// True if a pool needs feature level 3 to store access.
bool has_writer_identities(const proto::VolumeAccess& access);

// Removes the fields that a pool below feature level 4 cannot store.
void remove_fourth_level_fields(proto::VolumeAccess& access);
// The same for level 5.
void remove_fifth_level_fields(proto::VolumeAccess& access);

proto::WriterIdentity encode_writer_identity(const WriterIdentity& identity);
WriterIdentity decode_writer_identity(const proto::WriterIdentity& message);

}  // namespace pairstore
