#include "pool/access/volume_claim.h"

#include "base/test_hooks.h"
#include "protocol/host_rules.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// The administrator's later clients without a machine can be anywhere, so that scope never blocks.
bool can_block_later_clients(const WriterIdentity& scope) {
  return !scope.is_administrator() || !scope.is_anonymous();
}

bool is_change_of_writer(const WriterIdentity& last, const WriterIdentity& next) {
  if (last.host_name != next.host_name) return true;
  if (last.is_anonymous() || next.is_anonymous()) {
    return last.is_administrator() && last.is_anonymous() != next.is_anonymous();
  }
  return compare_writers(last, "", next, "") != WriterMatch::kSameBoot;
}

bool may_be_partner_path(const WriterIdentity& boot, const WriterIdentity& initiator) {
  return boot.has_same_machine(initiator) &&
         (!boot.has_known_partner_path() || boot.partner_boot_id == initiator.boot_id) &&
         compare_writers(boot, "", initiator, "") == WriterMatch::kSameBoot;
}

// Returns the boot IDs of both paths of the writers that are initiators of that host. The result is
// empty unless each has a recorded partner path.
std::vector<uint64_t> list_holder_boot_ids(const VolumeClaim::WriterMap& writers,
                                           const WriterIdentity& initiator) {
  std::vector<uint64_t> boot_ids;
  for (const auto& [holder, state] : writers) {
    if (!holder.has_same_machine(initiator)) continue;
    const std::vector<uint64_t> partner_boot_ids = holder.list_partner_boot_ids();
    if (partner_boot_ids.empty()) return {};
    boot_ids.push_back(holder.boot_id);
    boot_ids.insert(boot_ids.end(), partner_boot_ids.begin(), partner_boot_ids.end());
  }
  return boot_ids;
}

// All iSCSI initiators have one digest, which therefore tells no machines apart.
bool has_host_identifier(const WriterIdentity& initiator) {
  static const uint64_t iscsi_digest = derive_writer_id(kIscsiInstanceName);
  return initiator.host_identifier_digest != iscsi_digest;
}

}  // namespace

void VolumeClaim::load(const proto::VolumeAccess& access) {
  *this = {
      .is_shared = access.is_shared(),
      .is_held = !access.writer_host_name().empty(),
      .last_writer = access.has_last_writer() ? decode_writer_identity(access.last_writer())
                                              : parse_writer_name(access.last_writer_name()),
      .writer_change_count = access.writer_change_count(),
      .fenced_nqn_digests = {access.fenced_nqn_digests().begin(),
                             access.fenced_nqn_digests().end()},
      .fenced_client_ids = {access.fenced_client_ids().begin(), access.fenced_client_ids().end()},
      .last_forgotten_client_id = access.last_forgotten_client_id(),
      .socket_change_count = access.socket_change_count(),
      .last_socket_digest = access.last_socket_digest()};
  for (const auto& scope : access.follower_scopes()) {
    follower_scopes.insert(decode_writer_identity(scope));
  }
  for (const auto& path : access.former_paths()) {
    former_paths.push_back(decode_writer_identity(path));
  }
  for (const auto& fence : access.fences()) {
    fences[get_stored_identity(fence, fence.host_name())] = fence;
  }
  for (const auto& writer : access.writers()) {
    writers[get_stored_identity(writer, writer.name())] = {
        {writer.client_ids().begin(), writer.client_ids().end()},
        writer.peer_address(),
        {writer.expired_client_ids().begin(), writer.expired_client_ids().end()},
        {writer.absent_instance_digests().begin(), writer.absent_instance_digests().end()},
        {writer.superseded_client_ids().begin(), writer.superseded_client_ids().end()},
        writer.allows_duplicate_writes()};
  }
  if (is_held && writers.empty()) {
    writers[{.host_name = access.writer_host_name()}].client_ids.insert(
        access.writer_client_ids().begin(), access.writer_client_ids().end());
  }
}

void VolumeClaim::save(ClaimRules rules, bool includes_client_ids,
                       proto::VolumeAccess& access) const {
  // Every release can parse the name of any other identity, so a volume can move to an older pool.
  const auto needs_identity = [rules](const WriterIdentity& identity) {
    return rules >= ClaimRules::kTypedWriters &&
           (identity.machine_id != 0 || (!identity.is_administrator() && !identity.is_anonymous()));
  };
  access.set_is_shared(is_shared);
  if (is_held) access.set_writer_host_name(writers.begin()->first.host_name);
  for (const auto& [identity, writer] : writers) {
    proto::VolumeAccess::Writer& entry = *access.add_writers();
    entry.set_name(format_writer_name(identity));
    if (needs_identity(identity)) *entry.mutable_identity() = encode_writer_identity(identity);
    entry.mutable_expired_client_ids()->Add(writer.expired_client_ids.begin(),
                                            writer.expired_client_ids.end());
    entry.mutable_absent_instance_digests()->Add(writer.absent_instance_digests.begin(),
                                                 writer.absent_instance_digests.end());
    entry.set_allows_duplicate_writes(writer.allows_duplicate_writes);
    if (!includes_client_ids) continue;
    entry.mutable_superseded_client_ids()->Add(writer.superseded_client_ids.begin(),
                                               writer.superseded_client_ids.end());
    entry.mutable_client_ids()->Add(writer.client_ids.begin(), writer.client_ids.end());
    entry.set_peer_address(writer.peer_address);
  }
  for (const auto& [scope, fence] : fences) {
    proto::VolumeAccess::Fence& entry = *access.add_fences() = fence;
    entry.set_host_name(format_scope_name(scope));
    if (needs_identity(scope)) *entry.mutable_identity() = encode_writer_identity(scope);
  }
  if (needs_identity(last_writer)) {
    *access.mutable_last_writer() = encode_writer_identity(last_writer);
  } else {
    access.set_last_writer_name(format_writer_name(last_writer));
  }
  access.set_writer_change_count(writer_change_count);
  access.mutable_fenced_nqn_digests()->Add(fenced_nqn_digests.begin(), fenced_nqn_digests.end());
  access.mutable_fenced_client_ids()->Add(fenced_client_ids.begin(), fenced_client_ids.end());
  access.set_last_forgotten_client_id(last_forgotten_client_id);
  access.set_socket_change_count(socket_change_count);
  access.set_last_socket_digest(last_socket_digest);
  for (const WriterIdentity& path : former_paths) {
    *access.add_former_paths() = encode_writer_identity(path);
  }
  for (const WriterIdentity& scope : follower_scopes) {
    *access.add_follower_scopes() = encode_writer_identity(scope);
  }
}

WriterMatch VolumeClaim::match_holder(ClaimRules rules, const WriterMap::value_type& holder,
                                      const WriterSession& writer) {
  const auto& [identity, state] = holder;
  if (identity.host_name != writer.identity.host_name) return WriterMatch::kOtherMachine;
  if (rules < ClaimRules::kTypedWriters) return match_untyped_holder(holder, writer);
  if (rules >= ClaimRules::kStrictFences) {
    if (has_wildcard_address_match(identity, writer.identity)) return WriterMatch::kSameBoot;
    if (replaces_partner_path(identity, writer.identity)) return WriterMatch::kOtherBoot;
  }
  const bool is_reservation = identity.is_anonymous() && state.client_ids.empty();
  const bool is_address_unknown = state.peer_address.empty() || writer.peer_address.empty();
  return is_reservation && is_address_unknown
             ? WriterMatch::kSameBoot
             : compare_writers(identity, state.peer_address, writer.identity, writer.peer_address);
}

bool VolumeClaim::is_inherited_by(ClaimRules rules, const WriterMap::value_type& holder,
                                  const WriterSession& writer) {
  const auto& [identity, state] = holder;
  return state.client_ids.empty() && identity != writer.identity &&
         (identity.is_anonymous() || (identity.has_same_machine(writer.identity) &&
                                      identity.socket_path == writer.identity.socket_path)) &&
         match_holder(rules, holder, writer) == WriterMatch::kSameBoot;
}

WriterIdentity VolumeClaim::refine_identity(ClaimRules rules, const WriterSession& writer) const {
  WriterIdentity identity = writer.identity;
  if (!identity.is_stock()) return identity;
  for (const auto& holder : writers) {
    const WriterIdentity& earlier = holder.first;
    if (!earlier.is_stock() || match_holder(rules, holder, writer) != WriterMatch::kSameBoot)
      continue;
    if (earlier == identity) {
      identity.controller_mask |= earlier.controller_mask;
      if (identity.partner_boot_id == 0) {
        identity.logout_id = earlier.logout_id;
        identity.partner_logout_id = earlier.partner_logout_id;
      }
      identity.merge_earlier_partner_boot_ids(earlier.list_partner_boot_ids());
      if (rules >= ClaimRules::kSingleWriters) identity.keep_partner_path(earlier);
    }
    if (earlier.host_identifier_digest != writer.identity.host_identifier_digest) {
      identity.host_identifier_digest = 0;
    }
  }
  return identity;
}

const WriterIdentity* VolumeClaim::find_other_holder(ClaimRules rules,
                                                     const WriterSession& writer) const {
  if (!is_held) return nullptr;
  const auto excludes_writer = [&](const auto& holder) {
    return match_holder(rules, holder, writer) != WriterMatch::kSameBoot;
  };
  if (const auto own = writers.find(writer.identity); own != writers.end()) {
    const bool has_joined = own->second.client_ids.contains(writer.client_id);
    if (has_joined && rules >= ClaimRules::kTypedWriters) return nullptr;
    if (!writer.identity.is_anonymous() && !excludes_writer(*own)) return nullptr;
  }
  const auto holder = std::ranges::find_if(writers, excludes_writer);
  return holder == writers.end() ? nullptr : &holder->first;
}

bool VolumeClaim::is_superseded() const {
  return is_held && absl::c_all_of(writers, [](const auto& entry) {
           const Writer& writer = entry.second;
           return !writer.client_ids.empty() && writer.client_ids == writer.superseded_client_ids;
         });
}

std::vector<WriterIdentity> VolumeClaim::list_replaced_followers(bool was_held) const {
  const auto has_writer_in = [this](const WriterIdentity& scope) {
    return absl::c_any_of(writers, [&scope](const auto& writer) {
      return scope.is_anonymous()
                 ? scope == writer.first
                 : compare_writers(scope, "", writer.first, "") == WriterMatch::kSameBoot;
    });
  };
  std::vector<WriterIdentity> scopes;
  for (const WriterIdentity& scope : follower_scopes) {
    // A follower that states no machine is known only to have been on that of the moved claim. A
    // host file is meant for one machine, but any holder of the cluster file can inherit a claim.
    const bool has_claim =
        scope.is_anonymous()
            ? was_held && (scope.is_administrator() ? absl::c_any_of(follower_scopes, has_writer_in)
                                                    : scope.contains(writers.begin()->first))
            : has_writer_in(scope);
    if (!has_claim) scopes.push_back(scope);
  }
  return scopes;
}

Status VolumeClaim::check_holder(ClaimRules rules, const Volume& volume,
                                 const WriterSession& writer) const {
  const WriterIdentity* holder = find_other_holder(rules, writer);
  if (holder == nullptr) return {};
  const std::string name = format_writer_name(*holder);
  return make_error(ErrorCode::kReservationConflict,
                    "volume '{}' is attached for writing by host {}{}; detach it there, or fence "
                    "that host with 'pairstore attach --force'",
                    volume.name(),
                    holder->is_administrator() || holder->is_anonymous()
                        ? fmt::format("'{}'", name)
                        : fmt::format("'{}' as {}", holder->host_name, name),
                    holder->has_same_machine(writer.identity)
                        ? ", another machine with this one's ID, such as the original of a clone"
                        : "");
}

Status VolumeClaim::check_fences(const Volume& volume, const WriterSession& writer,
                                 bool lifts_fence) const {
  for (const auto& [scope, fence] : fences) {
    if (!scope.contains(writer.identity)) continue;
    const bool blocks_writer = !fence.is_lifted() && !lifts_fence && can_block_later_clients(scope);
    if (!blocks_writer && !is_fenced_client(fence, writer)) continue;
    record_probe("access.fenced_request");
    const std::string step = blocks_writer ? fmt::format(", run 'pairstore volume unfence {} {}'",
                                                         volume.name(), format_scope_name(scope))
                                           : "";
    return make_error(ErrorCode::kReservationConflict,
                      "host '{}' has been fenced from volume '{}'; discard its cached data{} and "
                      "attach again from a new process",
                      format_holder_name(writer.identity), volume.name(), step);
  }
  const auto has_session = [&writer](const auto& entry) {
    return entry.second.client_ids.contains(writer.client_id);
  };
  const bool may_be_forgotten = may_be_forgotten_client(last_forgotten_client_id, writer) &&
                                std::ranges::none_of(writers, has_session);
  if (!may_be_forgotten && !fenced_client_ids.contains(writer.first_client_id)) return {};
  return make_error(ErrorCode::kReservationConflict,
                    "host '{}' was detached from volume '{}' after the session of this process had "
                    "expired; discard its cached data and attach again from a new process",
                    format_holder_name(writer.identity), volume.name());
}

Status VolumeClaim::check_other_paths(ClaimRules rules, const Volume& volume,
                                      const WriterIdentity& initiator) const {
  if (last_writer == initiator || writers.contains(initiator)) return {};
  const auto continues_writer = [&initiator](const auto& writer) {
    return writer.first.has_same_machine(initiator) &&
           writer.first.host_identifier_digest == initiator.host_identifier_digest;
  };
  const std::vector<uint64_t> holder_boot_ids = list_holder_boot_ids(writers, initiator);
  const auto excludes_initiator = [&initiator](const auto& boot_ids) {
    return !boot_ids.empty() && !absl::c_linear_search(boot_ids, initiator.boot_id);
  };
  const auto has_one_network = [](const auto& writer) {
    return writer.first.controller_mask == kBothControllersMask;
  };
  for (const auto& [scope, fence] : fences) {
    if (fence.is_lifted()) continue;
    // A fence from below feature level 4 has no partner path, and must not refuse the holder's.
    // From level 5 it refuses that too, until the pool has recorded it.
    const bool has_no_holder_path = holder_boot_ids.empty() && fence.holder_boot_ids().empty() &&
                                    scope.boot_id != 0 && rules >= ClaimRules::kSingleWriters &&
                                    absl::c_none_of(writers, has_one_network);
    const bool differs_from_holders =
        holder_boot_ids.empty() ? has_no_holder_path || excludes_initiator(fence.holder_boot_ids())
                                : excludes_initiator(holder_boot_ids);
    const bool covers_initiator =
        fence.covers_partner_path() || (scope.partner_boot_id == 0 && differs_from_holders);
    const bool may_be_fenced_boot =
        has_wildcard_address_match(scope, initiator)
            ? has_host_identifier(initiator) && absl::c_none_of(writers, continues_writer)
            : covers_initiator && may_be_partner_path(scope, initiator);
    if (!may_be_fenced_boot) continue;
    return make_error(ErrorCode::kReservationConflict,
                      "this path may belong to {1}, which has been fenced from volume '{0}'; stop "
                      "that machine, and run 'pairstore volume unfence {0} {1}'",
                      volume.name(), format_scope_name(scope));
  }
  return {};
}

void VolumeClaim::store_holder_boot_ids(proto::VolumeAccess& access) {
  VolumeClaim claim;
  claim.load(access);
  for (proto::VolumeAccess::Fence& fence : *access.mutable_fences()) {
    const WriterIdentity scope = get_stored_identity(fence, fence.host_name());
    if (fence.is_lifted() || fence.covers_partner_path() || scope.partner_boot_id != 0) continue;
    const std::vector<uint64_t> boot_ids = list_holder_boot_ids(claim.writers, scope);
    if (!boot_ids.empty())
      fence.mutable_holder_boot_ids()->Assign(boot_ids.begin(), boot_ids.end());
  }
}

bool VolumeClaim::is_replaced_path(const WriterIdentity& writer,
                                   std::span<const WriterIdentity> holders) const {
  return absl::c_linear_search(former_paths, writer) &&
         std::ranges::any_of(holders, &WriterIdentity::is_stock);
}

Status VolumeClaim::check_writer_count(const Volume& volume, const WriterIdentity& writer) const {
  if (writers.size() + fences.size() < kMaxWriterCount || writer.is_anonymous() ||
      writers.contains(writer) || fences.contains(writer)) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "volume '{0}' has its limit of {1} writers and fences; detach some, or lift "
                    "fences with 'pairstore volume unfence {0} HOST'",
                    volume.name(), kMaxWriterCount);
}

VolumeClaim::Writer& VolumeClaim::insert_writer(ClaimRules rules, const WriterIdentity& identity) {
  auto node = writers.extract(identity);  // The new key has the machine's current name.
  Writer& writer = writers[identity] = node.empty() ? Writer() : std::move(node.mapped());
  if (is_shared || (is_held && identity.is_anonymous() && identity.is_administrator())) {
    return writer;
  }
  const bool is_change = is_change_of_writer(last_writer, identity);
  // The clients of a writer that has stayed attached since the volume was shared are current.
  const bool is_other_socket = rules >= ClaimRules::kSingleWriters && !identity.is_anonymous() &&
                               last_socket_digest != derive_writer_id(identity.socket_path);
  if ((is_change || is_other_socket) && node.empty() && !is_held) ++writer_change_count;
  if (is_change || (rules >= ClaimRules::kTypedWriters && !identity.is_anonymous())) {
    last_writer = identity.get_boot_scope();
  }
  is_held = true;
  return writer;
}

void VolumeClaim::add_former_path(ClaimRules rules, const WriterIdentity& holder,
                                  WriterIdentity& successor) {
  if (!holder.is_stock() || !successor.is_stock()) return;
  if (holder.controller_mask != 0 && !has_wildcard_address_match(holder, successor)) {
    successor.merge_earlier_partner_boot_ids({holder.boot_id});
    if (rules >= ClaimRules::kSingleWriters)
      successor.keep_partner_path(holder.get_partner_path(successor.boot_id));
  }
  const auto append_path = [this](const WriterIdentity& path) {
    if (former_paths.size() >= kMaxFormerPathCount) former_paths.erase(former_paths.begin());
    former_paths.push_back(path);
  };
  // The partner may have seen the holder's replacement while the holder still had a session.
  const std::vector<uint64_t>& boot_ids = holder.ambiguous_boot_ids;
  if (const auto own = std::ranges::find(boot_ids, successor.boot_id); own != boot_ids.end()) {
    for (auto earlier = boot_ids.begin(); earlier != own; ++earlier) {
      append_path(holder.get_partner_path(*earlier));
    }
  }
  append_path(holder);
}

void VolumeClaim::exempt_partner_path(const WriterIdentity& initiator) {
  if (!initiator.has_known_partner_path() || initiator.partner_logout_id == 0) return;
  for (auto& [scope, fence] : fences) {
    if (scope.has_same_machine(initiator) && scope.partner_boot_id == initiator.partner_boot_id &&
        scope.controller_mask == initiator.controller_mask &&
        scope.partner_logout_id != initiator.partner_logout_id) {
      fence.clear_covers_partner_path();
    }
  }
}

void VolumeClaim::count_shared_writer(const WriterIdentity& identity) {
  const auto is_other_boot = [&identity](const auto& entry) {
    return is_change_of_writer(entry.first, identity);
  };
  if (writers.empty() ? is_change_of_writer(last_writer, identity)
                      : std::ranges::all_of(writers, is_other_boot)) {
    writer_change_count += kSharedWriterIncrement;
  }
  last_writer = identity.get_boot_scope();
}

bool VolumeClaim::has_several_boots() const {
  return std::ranges::any_of(writers, [this](const auto& entry) {
    return is_change_of_writer(writers.begin()->first, entry.first);
  });
}

void VolumeClaim::lift_fences(const WriterIdentity& writer) {
  for (auto& [scope, fence] : fences) {
    if (scope.contains(writer)) fence.set_is_lifted(true);
  }
}

bool VolumeClaim::has_excess_fences(ClaimRules rules) const {
  const auto is_counted = [rules](const auto& entry) {
    return entry.second.is_lifted() || rules < ClaimRules::kTypedWriters;
  };
  return std::cmp_greater(absl::c_count_if(fences, is_counted), kMaxUnmergedFenceCount);
}

void VolumeClaim::merge_lifted_fences(ClaimRules rules, const std::string& host_name,
                                      const WriterSession& writer,
                                      std::span<const WriterSession> open_sessions) {
  const auto is_of_host = [&](const auto& entry) { return entry.first.host_name == host_name; };
  const WriterIdentity host{.host_name = host_name};
  const auto host_fence = fences.find(host);
  if (std::ranges::any_of(writers, is_of_host) ||
      (host_fence != fences.end() && !host_fence->second.is_lifted() &&
       can_block_later_clients(host))) {
    return;
  }
  proto::VolumeAccess::Fence merged;
  for (const WriterSession& session : open_sessions) {
    const auto refuses_session = [&session](const auto& entry) {
      return entry.first.contains(session.identity) && is_fenced_client(entry.second, session);
    };
    if (host.contains(session.identity) && absl::c_none_of(fences, refuses_session)) {
      merged.add_unaffected_client_ids(session.first_client_id);
    }
  }
  std::vector<ClientId> last_client_ids;  // Of the lifted fences, the newest first.
  for (const auto& [scope, fence] : fences) {
    if (fence.is_lifted()) last_client_ids.push_back(fence.last_client_id());
  }
  std::ranges::sort(last_client_ids, std::greater());
  const size_t spared_count = rules >= ClaimRules::kTypedWriters ? kSparedFenceCount : 0;
  if (last_client_ids.size() <= spared_count) return;
  const size_t merged_count = std::erase_if(fences, [&](const auto& entry) {
    if (!is_of_host(entry) || !entry.second.is_lifted()) return false;
    if (entry.first != host && entry.second.last_client_id() > last_client_ids[spared_count]) {
      return false;
    }
    merged.set_last_client_id(std::max(merged.last_client_id(), entry.second.last_client_id()));
    return true;
  });
  if (merged_count == 0) return;
  merged.set_exempt_client_id(writer.first_client_id);
  merged.set_is_lifted(true);
  fences[host] = merged;
}

}  // namespace pairstore
