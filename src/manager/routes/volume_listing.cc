#include "manager/routes/volume_listing.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <future>
#include <set>

#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// Keeps the pages long enough if one of many pools has most of the snapshots.
constexpr uint32_t kMinEntriesPerPool = 1000;
// Describing the entries takes most of a long listing's time.
constexpr size_t kMinEntriesPerThread = 1000;
constexpr size_t kMaxThreadCount = 4;

struct Listing {
  std::map<std::string, std::vector<LocatedVolume>> families;  // By volume name.
  std::string first_name;
  std::optional<std::string> end_name;  // From it on, a pool has not listed its entries.
  Json errors = Json::array();
  Json unavailable_volumes;  // What the catalog knows of the pools that have not answered.

  [[nodiscard]] bool precedes_end(const std::string& name) const {
    return !end_name || name < *end_name;
  }
};

bool is_in_one_pool(const std::vector<LocatedVolume>& family) {
  return !family.empty() &&
         family.front().pool.get_pool().name == family.back().pool.get_pool().name;
}

// The pools answer at different times, so a move can leave a family out or list it twice.
Status refresh_family(Manager& manager, const std::string& name, Duration timeout,
                      std::vector<LocatedVolume>& members) {
  const Result<LocatedFamily> family = manager.catalog.fetch_family(name, timeout);
  if (!family) {
    return family.error().code == ErrorCode::kNotFound ? Status() : forward_error(family);
  }
  // Unrelated volumes of one name are both listed, so that the operator can resolve the conflict.
  std::map<std::string, PoolLocator> pools{{family->pool.get_pool().name, family->pool}};
  for (const LocatedVolume& member : std::exchange(members, {})) {
    pools[member.pool.get_pool().name] = member.pool;
  }
  for (const auto& [pool_name, pool] : pools) {
    auto contents = manager.pools.query_pool(pool, make_family_selector(name), timeout);
    if (!contents) return forward_error(contents);
    if (contents->volumes().empty() && pool_name == family->pool.get_pool().name &&
        !family->contents.volumes().empty()) {
      return make_error(ErrorCode::kMoved, "'{}' has moved during the listing; retry", name);
    }
    for (const proto::VolumeInfo& info : contents->volumes()) members.push_back({pool, info});
  }
  return {};
}

proto::Query make_listing_query(const ListingOptions& options, size_t pool_count) {
  proto::Query query;
  if (!options.volume_name.empty())
    query.set_volume_name(make_family_selector(options.volume_name));
  query.set_first_name(std::max(options.first_name, query.volume_name()));
  query.set_omits_snapshots(!options.lists_snapshots);
  query.set_max_count(std::max<uint32_t>(options.max_count / std::max<size_t>(pool_count, 1),
                                         std::min(options.max_count, kMinEntriesPerPool)));
  return query;
}

// Adds an empty family for each name that a pool or the catalog knows, but no pool has listed.
Result<Listing> query_listing(Manager& manager, const ListingOptions& options, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  auto pending_entries =
      std::async(std::launch::async, [&manager] { return manager.catalog.read_entries(); });
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const proto::Query query = make_listing_query(options, pools.size());
  auto contents = manager.pools.execute_queries(pools, query, timeout);
  Listing listing{.first_name = query.first_name()};
  if (const Status status = membership->check_pairs_are_configured(); !status) {
    listing.errors.push_back(status.error().message);
  }
  std::set<std::string> queried_pools;
  std::set<std::string> known_names;
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!contents[index]) {
      listing.errors.push_back(contents[index].error().message);
      continue;
    }
    queried_pools.insert(pools[index].get_pool().name);
    for (proto::VolumeInfo& info : *contents[index]->mutable_volumes()) {
      auto& family = listing.families[split_snapshot_name(info.name()).first];
      family.push_back({pools[index], std::move(info)});
    }
    const std::string& next_name = contents[index]->next_name();
    if (!next_name.empty() && listing.precedes_end(next_name)) listing.end_name = next_name;
    known_names.insert(contents[index]->moving_names().begin(),
                       contents[index]->moving_names().end());
  }
  const auto entries = pending_entries.get();
  if (!entries) return forward_error(entries);
  for (const auto& [name, entry] : **entries) {
    if (queried_pools.contains(entry.value)) {
      if (!listing.families.contains(name)) known_names.insert(name);
    } else if (!options.lists_snapshots) {
      listing.unavailable_volumes.push_back({{"name", name}, {"pool", entry.value}});
    }
  }
  for (const std::string& name : known_names) {
    const bool is_selected = options.volume_name.empty() || name == options.volume_name;
    const bool follows_start = get_snapshots_end(name) > listing.first_name;
    if (is_selected && follows_start && listing.precedes_end(name))
      listing.families.try_emplace(name);
  }
  return listing;
}

// Queries the members of a family again, unless one pool has listed them all.
Status locate_family(Manager& manager, const std::string& name,
                     std::chrono::steady_clock::time_point deadline,
                     std::vector<LocatedVolume>& members) {
  if (is_in_one_pool(members)) return {};
  while (true) {
    const Duration remaining_time = deadline - std::chrono::steady_clock::now();
    if (remaining_time <= Duration::zero()) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot locate '{}' in time; see `pairstore move list`", name);
    }
    Status status = refresh_family(manager, name, remaining_time, members);
    if (status || status.error().code != ErrorCode::kMoved) return status;
  }
}

// Returns the elements of a JSON array, without its brackets.
std::string format_entries(std::span<const LocatedVolume* const> entries,
                           Json (*describe)(const LocatedVolume&)) {
  const auto format_part = [describe](std::span<const LocatedVolume* const> part) {
    return absl::StrJoin(part, ",", [describe](std::string* text, const LocatedVolume* entry) {
      *text += format_json(describe(*entry));
    });
  };
  const size_t part_size = std::max(kMinEntriesPerThread, (entries.size() / kMaxThreadCount) + 1);
  std::vector<std::future<std::string>> parts;
  for (size_t index = 0; index < entries.size(); index += part_size) {
    parts.push_back(
        std::async(index == 0 ? std::launch::deferred : std::launch::async, format_part,
                   entries.subspan(index, std::min(part_size, entries.size() - index))));
  }
  std::string text;
  for (auto& part : parts) absl::StrAppend(&text, text.empty() ? "" : ",", part.get());
  return text;
}

Result<ApiResponse> build_listing_response(Manager& manager, Duration timeout,
                                           const ListingOptions& options,
                                           Json (*describe)(const LocatedVolume&)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Result<Listing> listing = query_listing(manager, options, timeout);
  if (!listing) return forward_error(listing);
  std::multimap<std::string_view, const LocatedVolume*> selection;
  for (auto& [name, members] : listing->families) {
    if (const Status status = locate_family(manager, name, deadline, members); !status) {
      listing->errors.push_back(status.error().message);
    }
    for (const LocatedVolume& member : members) {
      const std::string& member_name = member.info.name();
      if (is_snapshot_name(member_name) == options.lists_snapshots &&
          member_name >= listing->first_name && listing->precedes_end(member_name) &&
          (!options.is_selected || options.is_selected(member))) {
        selection.emplace(member_name, &member);
      }
    }
  }
  std::vector<const LocatedVolume*> entries;
  std::string_view last_name;
  for (const auto& [name, member] : selection) {
    // The next page would repeat a name that two pools have.
    if (options.max_count != 0 && entries.size() >= options.max_count && name != last_name) {
      listing->end_name = name;
      break;
    }
    entries.push_back(member);
    last_name = name;
  }
  Json body{{"errors", listing->errors}};
  for (Json& volume : listing->unavailable_volumes) {
    const std::string name = volume["name"];
    if (name >= listing->first_name && listing->precedes_end(name) &&
        (!options.may_be_selected || options.may_be_selected(name, volume["pool"]))) {
      body["unavailable_volumes"].push_back(std::move(volume));
    }
  }
  if (listing->end_name) body["next"] = *listing->end_name;
  ApiResponse response = make_json_response(body);
  response.body.insert(
      1, fmt::format(R"("{}":[{}],)", options.lists_snapshots ? "snapshots" : "volumes",
                     format_entries(entries, describe)));
  return response;
}

}  // namespace

Result<ApiResponse> list_pool_contents(Manager& manager, Duration timeout,
                                       const ListingOptions& options,
                                       Json (*describe)(const LocatedVolume&)) {
  // A listing needs over 1 KB per entry. The allocator would keep that in the heap of each of the
  // server's threads, but releases the heap of a thread that exits.
  return std::async(std::launch::async, build_listing_response, std::ref(manager), timeout,
                    std::cref(options), describe)
      .get();
}

}  // namespace pairstore
