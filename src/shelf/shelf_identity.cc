#include "shelf/shelf_identity.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/uuid.h"
#include "protocol/frame.h"

namespace pairstore {
namespace {

// Two records of one pool can have different UUIDs, or none, until one UUID has had a majority.
// They still name a common log disk, whose ID is random.
bool is_foreign_shelf(const proto::ShelfState& state, const proto::ShelfIdentity& expected) {
  const std::string& pool_uuid = get_shelf_membership(state).pool_uuid();
  const std::string& expected_uuid = expected.membership().pool_uuid();
  if (!pool_uuid.empty() && !expected_uuid.empty()) return pool_uuid != expected_uuid;
  // A data shelf has no record that would keep a new pool from being created on it.
  if (expected.membership().shelf_index() >= kQuorumShelfCount && !pool_uuid.empty()) return true;
  if (expected.known_disks().empty()) return false;
  const proto::MailboxRecord record = decode_mailbox_record(state);
  if (record.version() == 0) return !pool_uuid.empty();
  if (!expected_uuid.empty() && record.pool_uuid() == expected_uuid) return false;
  return std::ranges::none_of(record.log_disk_ids(), [&](uint64_t disk_id) {
    return find_known_disk(expected, disk_id).has_value();
  });
}

std::optional<uint32_t> find_stored_shelf_index(const proto::ShelfState& state,
                                                const proto::ShelfIdentity& expected) {
  const proto::Membership& membership = get_shelf_membership(state);
  if (!membership.pool_uuid().empty()) return membership.shelf_index();
  for (const proto::DiskInfo& disk : state.disks()) {
    if (const auto shelf_index = find_known_disk(expected, disk.disk_id())) return shelf_index;
  }
  return std::nullopt;
}

}  // namespace

proto::MailboxRecord decode_mailbox_record(const proto::ShelfState& state) {
  return parse_message<proto::MailboxRecord>(view_as_bytes(state.mailbox_record()))
      .value_or(proto::MailboxRecord());
}

const proto::Membership& get_shelf_membership(const proto::ShelfState& state) {
  for (const proto::DiskInfo& disk : state.disks()) {
    if (!disk.membership().pool_uuid().empty() || !state.mailbox_record().empty()) {
      return disk.membership();
    }
  }
  return proto::Membership::default_instance();
}

bool is_same_membership(const proto::Membership& first, const proto::Membership& second) {
  return first.pool_uuid() == second.pool_uuid() && first.shelf_index() == second.shelf_index() &&
         first.cluster_uuid() == second.cluster_uuid();
}

std::optional<uint32_t> find_known_disk(const proto::ShelfIdentity& identity, uint64_t disk_id) {
  for (const proto::ShelfIdentity::KnownDisk& disk : identity.known_disks()) {
    if (disk_id != 0 && disk.disk_id() == disk_id) return disk.shelf_index();
  }
  return std::nullopt;
}

bool is_same_pool(const proto::ShelfState& first, const proto::ShelfState& second) {
  const proto::MailboxRecord record = decode_mailbox_record(first);
  const bool has_final_uuid = !get_shelf_membership(first).pool_uuid().empty();
  if (!record.pool_uuid().empty() &&
      record.pool_uuid() == decode_mailbox_record(second).pool_uuid()) {
    return true;
  }
  proto::ShelfIdentity identity;
  if (has_final_uuid) *identity.mutable_membership() = get_shelf_membership(first);
  for (const uint64_t disk_id : record.log_disk_ids()) {
    identity.add_known_disks()->set_disk_id(disk_id);
  }
  return is_mutation_enabled("shelf-pool-check") || !is_foreign_shelf(second, identity);
}

Status check_shelf_identity(const proto::ShelfState& state, const proto::ShelfIdentity& expected) {
  if (!is_mutation_enabled("shelf-pool-check") && is_foreign_shelf(state, expected)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its disks belong to a pool of another installation (UUID {}, expected {}) "
                      "and are left untouched; restore the shelf's own disk files, or move these "
                      "away to rebuild it, and restart the shelf",
                      format_uuid_field(get_shelf_membership(state).pool_uuid()),
                      format_uuid_field(expected.membership().pool_uuid()));
  }
  const uint32_t expected_index = expected.membership().shelf_index();
  const uint32_t stored_index = find_stored_shelf_index(state, expected).value_or(expected_index);
  if (stored_index == expected_index || is_mutation_enabled("shelf-index-check")) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "its disks have shelf index {}, but the cluster file lists it at index {}; "
                    "restore the order of the [[pairs.shelves]] tables, and restart the nodes",
                    stored_index, expected_index);
}

std::string format_uuid_field(std::string_view field) {
  const Uuid uuid = Uuid::from_bytes(field).value_or(Uuid());
  return uuid.is_nil() ? "unknown" : uuid.to_text();
}

}  // namespace pairstore
