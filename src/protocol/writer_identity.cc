#include "protocol/writer_identity.h"

#include <algorithm>
#include <utility>

#include "protocol/principal.h"

namespace pairstore {
namespace {

// The paths of one NVMe initiator differ in the address if they use two networks. They differ in
// the Host Identifier if it lacks /etc/nvme/hostid, because Linux 6.1 then generates one per
// connection.
bool may_be_other_path(const WriterIdentity& holder, const WriterIdentity& writer,
                       bool has_same_address) {
  if (!holder.is_stock()) return false;
  if (has_same_address && holder.host_identifier_digest == 0) return true;
  return (holder.controller_mask & writer.controller_mask) == 0 &&
         (has_same_address || holder.host_identifier_digest == writer.host_identifier_digest);
}

void remove_partner_path(proto::WriterIdentity& identity) {
  identity.clear_partner_boot_id();
  identity.clear_ambiguous_boot_ids();
  identity.clear_logout_id();
  identity.clear_partner_logout_id();
}

}  // namespace

void WriterIdentity::merge_partner_boot_id(uint64_t observed_boot_id) {
  if (observed_boot_id == 0 || observed_boot_id == partner_boot_id) return;
  if (partner_boot_id == 0) {
    partner_boot_id = observed_boot_id;
    return;
  }
  ambiguous_boot_ids = list_partner_boot_ids();
  partner_boot_id = kAmbiguousBootId;
  std::erase(ambiguous_boot_ids, observed_boot_id);
  if (ambiguous_boot_ids.size() >= kMaxAmbiguousBootIdCount) {
    ambiguous_boot_ids.erase(ambiguous_boot_ids.begin());
  }
  ambiguous_boot_ids.push_back(observed_boot_id);
}

void WriterIdentity::merge_earlier_partner_boot_ids(const std::vector<uint64_t>& earlier_boot_ids) {
  const std::vector<uint64_t> later_boot_ids = list_partner_boot_ids();
  partner_boot_id = 0;
  ambiguous_boot_ids.clear();
  for (const uint64_t path_boot_id : earlier_boot_ids) merge_partner_boot_id(path_boot_id);
  for (const uint64_t path_boot_id : later_boot_ids) merge_partner_boot_id(path_boot_id);
}

void WriterIdentity::keep_partner_path(const WriterIdentity& earlier) {
  const std::vector<uint64_t> earlier_boot_ids = earlier.list_partner_boot_ids();
  const std::vector<uint64_t> boot_ids = list_partner_boot_ids();
  const bool has_logged_out = logout_id != 0 && logout_id != earlier.logout_id;
  if (has_logged_out || earlier_boot_ids.empty() || boot_ids.empty() ||
      boot_ids.back() == earlier_boot_ids.back()) {
    return;
  }
  merge_partner_boot_id(earlier_boot_ids.back());
  partner_logout_id = earlier.partner_logout_id;
}

std::vector<uint64_t> WriterIdentity::list_partner_boot_ids() const {
  return has_known_partner_path() ? std::vector<uint64_t>{partner_boot_id} : ambiguous_boot_ids;
}

WriterIdentity WriterIdentity::get_boot_scope() const {
  WriterIdentity scope = *this;
  scope.socket_path.clear();
  return scope;
}

WriterIdentity WriterIdentity::get_gateway_scope() const {
  WriterIdentity scope = *this;
  scope.boot_id = 0;
  return scope;
}

WriterIdentity WriterIdentity::get_machine_scope() const {
  return get_boot_scope().get_gateway_scope();
}

WriterIdentity WriterIdentity::get_partner_path(uint64_t path_boot_id) const {
  WriterIdentity path = *this;
  path.boot_id = path_boot_id;
  path.partner_boot_id = boot_id;
  path.ambiguous_boot_ids.clear();
  std::swap(path.logout_id, path.partner_logout_id);
  path.controller_mask ^= kBothControllersMask;
  return path;
}

bool WriterIdentity::has_same_machine(const WriterIdentity& other) const {
  const bool has_same_id = machine_id != 0 && other.machine_id != 0
                               ? machine_id == other.machine_id
                               : origin_digest != 0 && origin_digest == other.origin_digest;
  return has_same_id && host_name == other.host_name;
}

bool WriterIdentity::contains(const WriterIdentity& writer) const {
  if (is_anonymous()) return host_name == writer.host_name;
  return (boot_id == 0 || boot_id == writer.boot_id) && has_same_machine(writer) &&
         (!is_gateway() || socket_path == writer.socket_path);
}

WriterMatch compare_writers(const WriterIdentity& holder, std::string_view holder_address,
                            const WriterIdentity& writer, std::string_view writer_address) {
  using enum WriterMatch;
  if (holder.host_name != writer.host_name) return kOtherMachine;
  const bool has_addresses = !holder_address.empty() && !writer_address.empty();
  const bool has_same_address = has_addresses && holder_address == writer_address;
  if (holder.has_same_machine(writer)) {
    const bool has_other_boot = holder.boot_id != 0 && writer.boot_id != 0
                                    ? holder.boot_id != writer.boot_id
                                    : has_addresses && holder_address != writer_address;
    return has_other_boot && !may_be_other_path(holder, writer, has_same_address) ? kOtherBoot
                                                                                  : kSameBoot;
  }
  if (!holder.is_anonymous() && !writer.is_anonymous() && holder.is_stock() == writer.is_stock()) {
    return kOtherMachine;
  }
  if (has_same_address) return kSameBoot;
  // A host file is meant for one machine, and the cluster file is not.
  return !holder.is_administrator() || (holder.is_anonymous() && holder_address.empty())
             ? kOtherBoot
             : kOtherMachine;
}

bool are_rival_writers(const WriterIdentity& first, const WriterIdentity& second) {
  // An anonymous writer only reserves the claim for a host, or is of release 0.1.0.
  return !first.is_anonymous() && !second.is_anonymous() &&
         (first.socket_path != second.socket_path || first.is_stock() != second.is_stock());
}

bool has_wildcard_address_match(const WriterIdentity& holder, const WriterIdentity& writer) {
  // Without an address, make_stock_identity() derives both fields from the same text.
  return holder.is_stock() && holder.has_same_machine(writer) && holder.boot_id != 0 &&
         writer.boot_id != 0 &&
         (holder.boot_id == writer.host_identifier_digest ||
          writer.boot_id == holder.host_identifier_digest);
}

bool replaces_partner_path(const WriterIdentity& holder, const WriterIdentity& writer) {
  const std::vector<uint64_t> partner_boot_ids = holder.list_partner_boot_ids();
  return !partner_boot_ids.empty() && holder.has_same_machine(writer) &&
         holder.host_identifier_digest != 0 &&
         holder.host_identifier_digest == writer.host_identifier_digest &&
         (holder.controller_mask ^ writer.controller_mask) == kBothControllersMask &&
         writer.boot_id != holder.boot_id && writer.boot_id != partner_boot_ids.back();
}

uint64_t derive_writer_id(std::string_view text) {
  const Bytes digest = compute_hmac_sha256(text, view_as_bytes("pairstore writer identity"));
  ByteSpan input = digest;
  return std::max(*consume_struct<uint64_t>(input), kStockMachineId + 1);
}

WriterIdentity make_stock_scope(std::string host_name) {
  return {.host_name = std::move(host_name), .machine_name = "nvme", .machine_id = kStockMachineId};
}

WriterIdentity make_stock_identity(std::string host_name, std::string_view host_identifier,
                                   std::string_view address, size_t controller_index) {
  WriterIdentity identity = make_stock_scope(std::move(host_name));
  identity.boot_id = derive_writer_id(std::string(host_identifier).append(address));
  identity.host_identifier_digest = derive_writer_id(host_identifier);
  identity.controller_mask = 1U << controller_index;
  return identity;
}

bool has_writer_identities(const proto::VolumeAccess& access) {
  const auto has_identity = [](const auto& entry) { return entry.has_identity(); };
  return access.has_last_writer() || access.fenced_nqn_digests_size() > 0 ||
         access.follower_scopes_size() > 0 || std::ranges::any_of(access.writers(), has_identity) ||
         std::ranges::any_of(access.fences(), has_identity);
}

void remove_fourth_level_fields(proto::VolumeAccess& access) {
  access.clear_former_paths();
  access.clear_has_same_controllers();
  access.clear_socket_change_count();
  access.clear_last_socket_digest();
  if (access.has_last_writer()) remove_partner_path(*access.mutable_last_writer());
  for (auto& scope : *access.mutable_follower_scopes()) remove_partner_path(scope);
  for (auto& fence : *access.mutable_fences()) {
    fence.clear_covers_partner_path();
    fence.clear_holder_boot_ids();
    if (fence.has_identity()) remove_partner_path(*fence.mutable_identity());
  }
  for (auto& writer : *access.mutable_writers()) {
    writer.clear_absent_instance_digests();
    if (writer.has_identity()) remove_partner_path(*writer.mutable_identity());
  }
}

void remove_fifth_level_fields(proto::VolumeAccess& access) {
  for (auto& mapping : *access.mutable_mappings()) mapping.clear_generation();
  for (auto& writer : *access.mutable_writers()) writer.clear_allows_duplicate_writes();
  access.clear_target_identity();
}

proto::WriterIdentity encode_writer_identity(const WriterIdentity& identity) {
  proto::WriterIdentity message;
  message.set_host_name(identity.host_name);
  message.set_machine_name(identity.machine_name);
  message.set_machine_id(identity.machine_id);
  message.set_origin_digest(identity.origin_digest);
  message.set_boot_id(identity.boot_id);
  message.set_socket_path(identity.socket_path);
  message.set_host_identifier_digest(identity.host_identifier_digest);
  message.set_controller_mask(identity.controller_mask);
  message.set_partner_boot_id(identity.partner_boot_id);
  message.set_logout_id(identity.logout_id);
  message.set_partner_logout_id(identity.partner_logout_id);
  message.mutable_ambiguous_boot_ids()->Add(identity.ambiguous_boot_ids.begin(),
                                            identity.ambiguous_boot_ids.end());
  return message;
}

WriterIdentity decode_writer_identity(const proto::WriterIdentity& message) {
  return {.host_name = message.host_name(),
          .machine_name = message.machine_name(),
          .machine_id = message.machine_id(),
          .origin_digest = message.origin_digest(),
          .boot_id = message.boot_id(),
          .socket_path = message.socket_path(),
          .host_identifier_digest = message.host_identifier_digest(),
          .controller_mask = message.controller_mask(),
          .partner_boot_id = message.partner_boot_id(),
          .logout_id = message.logout_id(),
          .partner_logout_id = message.partner_logout_id(),
          .ambiguous_boot_ids = {message.ambiguous_boot_ids().begin(),
                                 message.ambiguous_boot_ids().end()}};
}

}  // namespace pairstore
