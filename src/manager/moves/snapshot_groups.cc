#include "manager/moves/snapshot_groups.h"

#include <absl/strings/str_join.h>

#include <map>
#include <ranges>
#include <variant>

#include "protocol/pool_state.pb.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

constexpr size_t kMaxPrintedNameCount = 20;

// The ID of a recorded group, the name and time of a possible one, the selector of a volume
// group or a schedule, or a volume's name.
using GroupKey = std::variant<uint64_t, std::pair<std::string, int64_t>, std::string>;

std::optional<GroupKey> find_group_key(const proto::VolumeInfo& info, GroupScope scope) {
  if (info.snapshot_group_size() > 1) return info.snapshot_group_id();
  if (scope == GroupScope::kRecorded || info.snapshot_group_size() == 1 ||
      !is_snapshot_name(info.name())) {
    return std::nullopt;
  }
  return std::pair(split_snapshot_name(info.name()).second, info.snapshot_unix_time());
}

std::vector<GroupKey> list_group_keys(const proto::VolumeInfo& info, GroupScope scope,
                                      const NameSet& served_names) {
  std::vector<GroupKey> keys;
  const bool is_deleted = info.protection().has_deletion();
  if (is_deleted) {
    // A volume can be undeleted under its name only in the pool of that name's snapshots. If
    // another volume has that name, the deleted one stays with its group and schedules instead.
    const std::string& former_name = info.protection().deletion().item().name();
    const bool is_in_set =
        !info.protection().group_name().empty() || !info.protection().schedules().empty();
    if (!is_in_set || !served_names.contains(former_name)) keys.emplace_back(former_name);
  } else if (scope == GroupScope::kRecordedOrPossible || is_snapshot_name(info.name())) {
    keys.emplace_back(split_snapshot_name(info.name()).first);
  }
  if (const auto key = find_group_key(info, scope)) keys.push_back(*key);
  if (const std::string& name = info.protection().group_name(); !name.empty()) {
    keys.emplace_back(std::string(kGroupSelector) + name);
  }
  for (const auto& schedule : info.protection().schedules()) {
    keys.emplace_back(std::string(kScheduleSelector) + schedule.name());
  }
  if (info.protection().has_replication()) {
    keys.emplace_back("/replications/" + info.protection().replication().name());
  }
  return keys;
}

// Finds out whether a set of snapshots has every member of their recorded groups.
class MemberCounter {
 public:
  template <typename Snapshot>
  void add_snapshot(const Snapshot& snapshot) {
    if (snapshot.snapshot_group_size() < 2) return;
    const auto entry =
        missing_counts_.try_emplace(snapshot.snapshot_group_id(), snapshot.snapshot_group_size());
    if (--entry.first->second == 0) missing_counts_.erase(entry.first);
  }
  [[nodiscard]] bool has_all_members() const { return missing_counts_.empty(); }

 private:
  std::map<uint64_t, uint32_t> missing_counts_;  // By group ID.
};

std::string format_names(const NameSet& names) {
  const auto printed_count = static_cast<ptrdiff_t>(std::min(names.size(), kMaxPrintedNameCount));
  std::string text = absl::StrJoin(names.begin(), std::next(names.begin(), printed_count), " ");
  if (std::ssize(names) == printed_count) return text;
  return fmt::format("{} and {} more", text, std::ssize(names) - printed_count);
}

Status check_recorded_groups(const proto::QueryResult& contents, const NameSet& moving_names) {
  NameSet omitted_names = add_group_members(contents, moving_names, GroupScope::kRecorded);
  for (const std::string& name : moving_names) omitted_names.erase(name);
  if (omitted_names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the move would separate volumes that are snapshotted together; delete their "
                    "common snapshots, or add these volumes with --with-group: {}",
                    format_names(omitted_names));
}

std::string describe_possible_groups(const proto::QueryResult& contents,
                                     const NameSet& moving_names) {
  std::set<GroupKey> moving_keys;
  std::vector<std::pair<GroupKey, std::string>> staying_snapshots;
  for (const proto::VolumeInfo& info : contents.volumes()) {
    const auto key = find_group_key(info, GroupScope::kRecordedOrPossible);
    if (!key) continue;
    std::string name = split_snapshot_name(info.name()).first;
    if (moving_names.contains(name)) {
      moving_keys.insert(*key);
    } else {
      staying_snapshots.emplace_back(*key, std::move(name));
    }
  }
  NameSet omitted_names;
  for (const auto& [key, name] : staying_snapshots) {
    if (moving_keys.contains(key)) omitted_names.insert(name);
  }
  if (omitted_names.empty()) return "";
  return fmt::format(
      "the move may separate volumes that were snapshotted together: these have snapshots with "
      "the same name and time, whose group an earlier release did not record: {}; if one command "
      "took those snapshots, move these volumes to the same pool",
      format_names(omitted_names));
}

}  // namespace

std::vector<NameSet> group_volumes(const proto::QueryResult& contents, GroupScope scope) {
  std::map<std::string, size_t> indexes;  // By volume name.
  std::vector<size_t> parents;            // A disjoint-set forest of those indexes.
  const auto find_root = [&parents](size_t index) {
    while (parents[index] != index) index = parents[index] = parents[parents[index]];
    return index;
  };
  NameSet served_names;
  for (const proto::VolumeInfo& info : contents.volumes()) {
    if (!info.protection().has_deletion() && !is_snapshot_name(info.name()))
      served_names.insert(info.name());
  }
  std::map<GroupKey, size_t> first_indexes;
  for (const proto::VolumeInfo& info : contents.volumes()) {
    const auto [entry, is_new] =
        indexes.try_emplace(split_snapshot_name(info.name()).first, parents.size());
    if (is_new) parents.push_back(entry->second);
    for (const GroupKey& key : list_group_keys(info, scope, served_names)) {
      const size_t root = find_root(first_indexes.try_emplace(key, entry->second).first->second);
      parents[find_root(entry->second)] = root;
    }
  }
  std::map<size_t, NameSet> groups;
  for (const auto& [name, index] : indexes) groups[find_root(index)].insert(name);
  const auto values = std::views::values(groups);
  return {values.begin(), values.end()};
}

NameSet add_group_members(const proto::QueryResult& contents, NameSet names, GroupScope scope) {
  for (NameSet& group : group_volumes(contents, scope)) {
    if (std::ranges::any_of(group, [&names](const auto& name) { return names.contains(name); })) {
      names.merge(group);
    }
  }
  return names;
}

Task<Result<std::string>> check_groups_of_volumes(PoolClient& source, NameSet moving_names) {
  MemberCounter counter;
  bool has_possible_group = false;
  for (const std::string& name : moving_names) {
    const auto family = co_await source.query_volumes(name + kSnapshotSeparator);
    if (!family) co_return forward_error(family);
    for (const proto::VolumeInfo& info : family->volumes()) {
      counter.add_snapshot(info);
      has_possible_group |= is_snapshot_name(info.name()) && info.snapshot_group_size() == 0;
    }
  }
  if (counter.has_all_members() && !has_possible_group) co_return std::string();
  const auto contents = co_await source.query_volumes("");
  const Status status =
      contents ? check_recorded_groups(*contents, moving_names) : forward_error(contents);
  if (!status) co_return forward_error(status);
  co_return describe_possible_groups(*contents, moving_names);
}

Task<Status> check_groups_of_items(PoolClient& source, NameSet moving_names,
                                   std::span<const proto::MoveItem> items) {
  MemberCounter counter;
  for (const proto::MoveItem& item : items) {
    proto::PoolMetadata::Volume volume;
    if (volume.ParseFromString(item.catalog_entry())) counter.add_snapshot(volume);
  }
  if (counter.has_all_members()) co_return Status();
  const auto contents = co_await source.query_volumes("");
  co_return contents ? check_recorded_groups(*contents, moving_names) : forward_error(contents);
}

}  // namespace pairstore
