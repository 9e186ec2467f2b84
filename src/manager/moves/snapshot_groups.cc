#include "manager/moves/snapshot_groups.h"

#include <absl/strings/str_join.h>

#include <map>
#include <ranges>

#include "protocol/volume_rules.h"

namespace pairstore {

std::vector<std::set<std::string>> group_volumes(const proto::QueryResult& contents) {
  std::map<std::string, std::string> parents;  // A disjoint-set forest of volume names.
  const auto find_root = [&parents](std::string name) {
    while (parents.try_emplace(name, name).first->second != name) name = parents[name];
    return name;
  };
  std::map<std::pair<std::string, int64_t>, std::string> first_volumes;  // By snapshot.
  for (const proto::VolumeInfo& volume : contents.volumes()) {
    const auto [name, snapshot_name] = split_snapshot_name(volume.name());
    const std::string root = find_root(name);
    if (snapshot_name.empty()) continue;
    const auto first =
        first_volumes.try_emplace({snapshot_name, volume.snapshot_unix_time()}, name);
    parents[root] = find_root(first.first->second);
  }
  std::map<std::string, std::set<std::string>> groups;
  for (const auto& [name, parent] : parents) groups[find_root(name)].insert(name);
  const auto values = std::views::values(groups);
  return {values.begin(), values.end()};
}

Status check_groups_stay_together(const proto::QueryResult& contents,
                                  const std::set<std::string>& moving_names) {
  std::set<std::string> omitted_names;
  const auto is_moving = [&moving_names](const std::string& name) {
    return moving_names.contains(name);
  };
  for (const std::set<std::string>& group : group_volumes(contents)) {
    if (std::ranges::none_of(group, is_moving)) continue;
    std::ranges::remove_copy_if(group, std::inserter(omitted_names, omitted_names.end()),
                                is_moving);
  }
  if (omitted_names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the move would separate volumes that are snapshotted together; delete their "
                    "common snapshots, or add these volumes to the move: {}",
                    absl::StrJoin(omitted_names, " "));
}

}  // namespace pairstore
