#include "pool/moves/standby_attributes.h"

#include <absl/algorithm/container.h>

#include "protocol/move_rules.h"

namespace pairstore {
namespace {

// Keeps the query and the command with these entries below kMaxCommandSize.
constexpr int kMaxAttributesPerPage = 50;

}  // namespace

proto::MoveQueryResult list_standby_attributes(const PoolState& state, uint64_t move_id,
                                               const proto::StandbyAttributes::Entry& previous) {
  proto::MoveQueryResult result;
  proto::StandbyAttributes& attributes = *result.mutable_standby_attributes();
  const auto& hosts = state.get_access().get_standby_mappings();
  for (auto host = hosts.lower_bound(previous.host_name()); host != hosts.end(); ++host) {
    const auto& [host_name, mappings] = *host;
    const VolumeId previous_id = host_name == previous.host_name() ? previous.volume_id() : 0;
    for (auto entry = mappings.upper_bound(previous_id); entry != mappings.end(); ++entry) {
      const proto::StandbyMapping& standby = entry->second;
      if (standby.move_id() != move_id) continue;
      if (attributes.entries_size() == kMaxAttributesPerPage) {
        result.set_has_more(true);
        return result;
      }
      proto::StandbyAttributes::Entry& added = *attributes.add_entries();
      added.set_host_name(host_name);
      added.set_volume_id(standby.volume_id());
      added.set_volume_name(standby.volume_name());
      added.set_volume_uuid(standby.volume_uuid());
      added.set_size_bytes(standby.size_bytes());
      added.set_is_read_only(standby.is_read_only());
    }
  }
  return result;
}

proto::MoveQueryResult correct_standby_attributes(const PoolState& state,
                                                  const proto::StandbyAttributes& attributes) {
  proto::MoveQueryResult result;
  for (const proto::StandbyAttributes::Entry& entry : attributes.entries()) {
    const Volume* volume = state.get_catalog().find_by_name(entry.volume_name());
    if (volume == nullptr || volume->uuid() != entry.volume_uuid()) continue;
    const proto::VolumeAccess access = state.get_access().describe_volume(volume->id());
    const auto mapping = absl::c_find_if(access.mappings(), [&entry](const auto& other) {
      return other.host_name() == entry.host_name();
    });
    const bool is_read_only = mapping == access.mappings().end()
                                  ? entry.is_read_only()
                                  : is_standby_read_only(access, *mapping);
    if (volume->size_bytes() == entry.size_bytes() && is_read_only == entry.is_read_only())
      continue;
    proto::StandbyAttributes::Entry& update = *result.mutable_standby_attributes()->add_entries() =
        entry;
    update.set_former_size_bytes(entry.size_bytes());
    update.set_size_bytes(volume->size_bytes());
    update.set_is_read_only(is_read_only);
  }
  return result;
}

}  // namespace pairstore
