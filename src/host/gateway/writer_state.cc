#include "host/gateway/writer_state.h"

#include <algorithm>

#include "protocol/writer_digest.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// A gateway does not know its host's name. If several hosts are listed, one differs from any
// choice.
WriterIdentity add_host_name(WriterIdentity gateway, const proto::VolumeAccess& access) {
  if (!access.writers().empty()) {
    gateway.host_name = get_stored_identity(access.writers(0), access.writers(0).name()).host_name;
  }
  return gateway;
}

bool has_other_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access) {
  if (!access.writer_host_name().empty()) return false;  // One boot holds the claim.
  const WriterIdentity own = add_host_name(gateway, access);
  return access.has_writer_of_other_host() ||
         std::ranges::any_of(access.writers(), [&own](const auto& writer) {
           return compare_writers(get_stored_identity(writer, writer.name()), "", own, "") !=
                  WriterMatch::kSameBoot;
         });
}

// An anonymous writer may be this gateway before an upgrade, or only reserve the claim.
bool has_other_local_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access) {
  return std::ranges::any_of(access.writers(), [&](const auto& writer) {
    const WriterIdentity identity = get_stored_identity(writer, writer.name());
    return !identity.is_anonymous() && identity.socket_path != gateway.socket_path &&
           (!access.writer_host_name().empty() || identity.boot_id == gateway.boot_id);
  });
}

}  // namespace

WriterState make_writer_state(const WriterIdentity& gateway, const proto::VolumeAccess& access,
                              uint64_t change_count, const proto::LastWrites& last_writes) {
  const bool is_last_writer = last_writes.writer_digest() == compute_writer_digest(gateway);
  const bool is_last_socket = access.last_socket_digest() == derive_writer_id(gateway.socket_path);
  return {.change_count = change_count,
          .has_other_writer = has_other_writer(gateway, access),
          .has_other_local_writer = has_other_local_writer(gateway, access),
          .other_write_id =
              is_last_writer ? last_writes.other_writer_write_id() : last_writes.write_id(),
          .other_attach_id = access.socket_change_count() - (is_last_socket ? 1 : 0)};
}

bool is_attached_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access) {
  return std::ranges::any_of(access.writers(), [&gateway](const auto& writer) {
    WriterIdentity identity = get_stored_identity(writer, writer.name());
    identity.host_name = gateway.host_name;
    return identity == gateway;
  });
}

bool is_only_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access) {
  return !has_other_writer(gateway, access) && is_attached_writer(gateway, access);
}

}  // namespace pairstore
