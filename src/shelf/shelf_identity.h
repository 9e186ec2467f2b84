// Decides whether a shelf's disks belong to a pool, and at which shelf index.
#pragma once

#include <optional>

#include "base/error.h"
#include "protocol/mailbox.pb.h"
#include "protocol/shelf.pb.h"

namespace pairstore {

// An absent or malformed record gives one with version 0.
proto::MailboxRecord decode_mailbox_record(const proto::ShelfState& state);

// Returns the membership of the mailbox disk, or if that disk is empty, of the first disk that has
// one. Its pool_uuid is empty if there is none.
const proto::Membership& get_shelf_membership(const proto::ShelfState& state);

bool is_same_membership(const proto::Membership& first, const proto::Membership& second);

// Returns the shelf index at which identity lists the disk, if it does.
std::optional<uint32_t> find_known_disk(const proto::ShelfIdentity& identity, uint64_t disk_id);

// Requires that both shelves hold a mailbox record.
bool is_same_pool(const proto::ShelfState& first, const proto::ShelfState& second);

// Fails with kFailedPrecondition if the shelf's disks are those of another pool or shelf index.
// Empty disks match every identity.
Status check_shelf_identity(const proto::ShelfState& state, const proto::ShelfIdentity& expected);

// Returns the canonical form of a UUID field, or "unknown" if the field is empty or malformed.
std::string format_uuid_field(std::string_view field);

}  // namespace pairstore
