#include "pool/state/discardable_luns.h"

namespace pairstore {

std::vector<std::string> list_mapped_hosts(const VolumeCatalog& catalog,
                                           const proto::Command& command) {
  if (command.access().has_map_volume()) return {command.access().map_volume().host().name()};
  std::vector<std::string> names;
  for (const auto& mapping : get_incoming_access(catalog, command).mappings()) {
    names.push_back(mapping.host_name());
  }
  return names;
}

std::map<std::string, size_t> count_moving_mappings(const PoolState& state) {
  std::map<std::string, size_t> counts;
  const auto add_item = [&counts](const proto::MoveItem& item) {
    for (const auto& mapping : item.access().mappings()) ++counts[mapping.host_name()];
  };
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    for (const proto::MoveImage& image : move.images()) add_item(image.item());
  }
  for (const proto::MoveExport& move : state.get_exports().get_exports()) {
    for (const proto::MoveItem& item : move.retained_items()) add_item(item);
  }
  return counts;
}

bool exceeds_discardable_luns(const PoolState& state, const proto::Command& command) {
  const auto is_at_limit = [&state](const proto::HostRecord& host) {
    return !host.iqns().empty() &&
           state.count_recent_mappings(host.name()) >= kSkippedLunsPerDataLoss;
  };
  // A revocation must not wait.
  const proto::HostRecord* former =
      state.get_access().get_hosts().find_by_name(command.access().put_host().name());
  return (former != nullptr && former->iqns().empty() &&
          is_at_limit(command.access().put_host())) ||
         is_at_limit(command.access().map_volume().host()) ||
         std::ranges::any_of(
             list_mapped_hosts(state.get_catalog(), command), [&](const std::string& name) {
               const proto::HostRecord* host = state.get_access().get_hosts().find_by_name(name);
               return host != nullptr && is_at_limit(*host);
             });
}

}  // namespace pairstore
