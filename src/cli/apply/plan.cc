#include "cli/apply/plan.h"

#include <fmt/ranges.h>

#include "cli/output.h"
#include "config/units.h"
#include "manager/access/reserved_hosts.h"
#include "protocol/api/messages.h"
#include "protocol/host_rules.h"
#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

using Objects = ClusterObjects::Objects;
using NameSet = std::set<std::string>;

Objects index_objects(const auto& objects) {
  Objects by_name;
  for (const Json& object : objects) by_name[object["name"]] = object;
  return by_name;
}

Json find_object(const Objects& objects, const std::string& name) {
  const auto entry = objects.find(name);
  return entry == objects.end() ? Json::object() : entry->second;
}

// The API omits a member that is false or empty, or gives null.
bool has_value(const Json& object, const std::string& key, const Json& value) {
  const Json actual = object.value(key, Json());
  if (value.is_array())
    return value.get<NameSet>() == (actual.is_null() ? NameSet() : actual.get<NameSet>());
  return actual == value || (actual.is_null() && (value == Json(false) || value == Json("")));
}

// Returns those of keys that desired has, and current has with another value.
Json select_changes(const Json& desired, const Json& current,
                    std::initializer_list<const char*> keys) {
  Json changes = Json::object();
  for (const char* key : keys) {
    if (desired.contains(key) && !has_value(current, key, desired[key]))
      changes[key] = desired[key];
  }
  return changes;
}

NameSet subtract_names(const NameSet& names, const NameSet& excluded) {
  NameSet difference;
  std::ranges::set_difference(names, excluded, std::inserter(difference, difference.end()));
  return difference;
}

class Planner {
 public:
  Planner(const Manifest& manifest, const ClusterObjects& cluster, const NameSet& pruned_kinds)
      : manifest_(manifest), cluster_(cluster), pruned_kinds_(pruned_kinds) {}

  // Removals free what later steps need. Deletions come last, after everything else has succeeded.
  Result<Plan> compute_plan() {
    link_volumes();
    for (const Json& host : manifest_.hosts) plan_host(host);
    for (const Json& volume : manifest_.volumes) plan_volume(volume);
    plan_deletions("schedules", "schedule", cluster_.schedules, schedules_);
    plan_deletions("groups", "group", cluster_.groups, groups_);
    plan_retained_sets();
    for (const Json& group : manifest_.groups) plan_group_removals(group);
    for (const Json& group : manifest_.groups) plan_group_additions(group);
    for (const Json& schedule : manifest_.schedules) plan_schedule(schedule);
    plan_deletions("volumes", "volume", cluster_.volumes, volumes_);
    plan_deletions("hosts", "host", cluster_.hosts, hosts_);
    if (const Status status = combine_errors(errors_); !status) return forward_error(status);
    return std::move(plan_);
  }

 private:
  void add_step(std::string description, std::string method, std::string path,
                Json body = Json::object()) {
    plan_.steps.push_back(
        {std::move(description), std::move(method), std::move(path), std::move(body)});
  }

  void add_error(std::string message) {
    errors_.push_back({ErrorCode::kFailedPrecondition, std::move(message)});
  }

  // Counts an object that stays although the manifest lacks it.
  bool should_prune(const std::string& kind) {
    if (pruned_kinds_.contains(kind)) return true;
    ++plan_.unlisted_counts[kind];
    return false;
  }

  void check_reference(const std::string& referrer, const std::string& kind,
                       const std::string& name, const Objects& desired, const Objects& current) {
    if (desired.contains(name) || (current.contains(name) && !pruned_kinds_.contains(kind + "s")))
      return;
    add_error(fmt::format("'{}' names the {} '{}', which {}", referrer, kind, name,
                          current.contains(name) ? "--prune would delete" : "does not exist"));
  }

  // Returns the first of the volumes that groups and schedules join with name.
  std::string find_representative(std::string name) const {
    for (auto link = links_.find(name); link != links_.end(); link = links_.find(name)) {
      name = link->second;
    }
    return name;
  }

  // The volumes of a group or a schedule must share a pool.
  void link_volumes() {
    NameSet linked_names;
    for (const auto* sets : {&manifest_.groups, &manifest_.schedules}) {
      for (const Json& set : *sets) {
        const NameSet names = set.value("volumes", NameSet());
        for (const std::string& name : names) {
          check_reference(set["name"], "volume", name, volumes_, cluster_.volumes);
          linked_names.insert(name);
          const std::string first = find_representative(*names.begin());
          if (const std::string other = find_representative(name); other != first)
            links_[other] = first;
        }
      }
    }
    for (const std::string& name : linked_names) {
      const std::string representative = find_representative(name);
      if (const Json volume = find_object(volumes_, name); volume.contains("controller")) {
        controllers_.try_emplace(representative, volume["controller"]);
      }
      if (!cluster_.volumes.contains(name)) continue;
      const std::string& anchor = anchors_.try_emplace(representative, name).first->second;
      if (cluster_.volumes.at(anchor)["pool"] == cluster_.volumes.at(name)["pool"]) continue;
      add_error(
          fmt::format("the volumes '{}' and '{}' must share a pool for their group or schedule; "
                      "use `pairstore volume move`",
                      anchor, name));
    }
  }

  void plan_labels(const std::string& kind, const Json& desired, const Json& current) {
    const std::string name = desired["name"];
    const Json labels = desired.value("labels", Json::object());
    const Json current_labels = current.value("labels", Json::object());
    Json changes = Json::object();
    for (const auto& label : labels.items()) {
      if (!has_value(current_labels, label.key(), label.value()))
        changes[label.key()] = label.value();
    }
    for (const auto& label : current_labels.items()) {
      if (!labels.contains(label.key()) && should_prune("labels")) changes[label.key()] = nullptr;
    }
    if (changes.empty()) return;
    add_step(fmt::format("label {} {}: {}", kind, name, format_json(changes)), "PATCH",
             make_resource_path(kind + "s", name, "/labels"), {{"labels", changes}});
  }

  static bool has_mapping(const Json& volume, const char* kind, const std::string& name) {
    const auto has_name = [&name](const Json& mapping) { return mapping["name"] == name; };
    return volume.contains(kind) && std::ranges::any_of(volume[kind], has_name);
  }

  void plan_unmapping(const std::string& volume_name, const std::string& host_name) {
    if (!unmappings_.emplace(volume_name, host_name).second) return;
    add_step(
        fmt::format("unmap {} from host {}", volume_name, host_name), "DELETE",
        make_resource_path("volumes", volume_name, "/hosts/" + encode_path_segment(host_name)));
  }

  static Json get_mapping_options(const Json& volume, const char* kind, const std::string& name) {
    const Json mapping = index_objects(volume[kind]).at(name);
    return {{"read_only", mapping.value("read_only", false)},
            {"allow_duplicate_writes", mapping.value("allow_duplicate_writes", false)}};
  }

  // An unmapping or a read-only mapping fences the host. So if the change of its group would unmap
  // a volume that the manifest gives it, or apply the new group's outdated options to one, this
  // changes its other mappings, and returns true: the change of the group must then keep them all.
  bool plan_lost_volumes(const std::string& host_name, const std::string& former_group) {
    const std::string group = get_group_name(host_name);
    NameSet lost_names;
    Objects group_options;  // By volume name.
    bool keeps_volume = false;
    for (const auto& [name, current] : cluster_.volumes) {
      if (!has_mapping(current, "hosts", host_name)) continue;
      const bool is_in_group = has_mapping(current, "host_groups", group);
      const Json options =
          is_in_group ? get_mapping_options(current, "host_groups", group) : Json();
      if (is_in_group ? options == get_mapping_options(current, "hosts", host_name)
                      : !has_mapping(current, "host_groups", former_group)) {
        continue;
      }
      const Json volume = find_object(volumes_, name);
      if (has_mapping(volume, "hosts", host_name) || has_mapping(volume, "host_groups", group)) {
        keeps_volume = true;
      } else if (is_in_group) {
        group_options[name] = options;
      } else {
        lost_names.insert(name);
      }
    }
    if (!keeps_volume) return false;
    for (const std::string& name : lost_names) plan_unmapping(name, host_name);
    for (const auto& [name, options] : group_options) {
      add_step(
          fmt::format("map {} to host {} with the options of group {}", name, host_name, group),
          "PUT", make_resource_path("volumes", name, "/hosts/" + encode_path_segment(host_name)),
          options);
    }
    return true;
  }

  // The same for a volume that loses a host group, of which some host keeps it by name.
  void plan_group_unmapping(const Json& volume, const Json& current, const std::string& group) {
    const std::string name = volume["name"];
    const NameSet members = group_members_.contains(group) ? group_members_.at(group) : NameSet();
    const auto is_kept = [&](const std::string& host) {
      return has_mapping(volume, "hosts", host);
    };
    Json body = Json::object();
    if (std::ranges::any_of(members, is_kept)) body["keep_mappings"] = true;
    for (const std::string& host : members) {
      // A host that joins the group in an earlier step has got the volume there.
      const bool is_mapped = has_mapping(current, "hosts", host) ||
                             find_object(cluster_.hosts, host).value("group", "") != group;
      if (!body.empty() && is_mapped && !is_kept(host)) plan_unmapping(name, host);
    }
    add_step(fmt::format("unmap {} from host group {}", name, group), "DELETE",
             make_resource_path("volumes", name, "/host-groups/" + encode_path_segment(group)),
             body);
  }

  void plan_host(const Json& host) {
    const std::string name = host["name"];
    const Json current = find_object(cluster_.hosts, name);
    Json changes = select_changes(
        host, current,
        {"nqn", "iqns", "allow_nqn_alone", "require_tls", "allow_multiple_addresses"});
    if (current.empty()) {
      if (const Status status = check_unreserved_host_name(name); !status) {
        add_error(status.error().message);
      }
      changes["name"] = name;
      add_step("create host " + name, "POST", "/v1/hosts", changes);
    } else if (!changes.empty()) {
      add_step(fmt::format("change host {}: {}", name, format_json(changes)), "PATCH",
               make_resource_path("hosts", name), changes);
    }
    if (changes = select_changes(host, current, {"group"}); !changes.empty()) {
      if (plan_lost_volumes(name, current.value("group", ""))) changes["keep_mappings"] = true;
      add_step(fmt::format("set the group of host {} to {}", name, changes["group"].dump()), "PUT",
               make_resource_path("hosts", name, "/group"), changes);
    }
    plan_labels("host", host, current);
  }

  void plan_creation(const Json& volume) {
    const std::string name = volume["name"];
    Json body =
        select_changes(volume, Json::object(),
                       {"name", "size_bytes", "controller", "shared", "reserved", "compression"});
    const std::string representative = find_representative(name);
    if (const auto [anchor, is_first] = anchors_.try_emplace(representative, name); !is_first) {
      body["beside"] = anchor->second;
    } else if (controllers_.contains(representative)) {
      body["controller"] = controllers_.at(representative);
    }
    if (body.contains("controller") && !cluster_.placement_names.contains(body["controller"])) {
      add_error(
          fmt::format("'{}' has the controller {}, which is no pair, controller or pool of the "
                      "cluster file",
                      name, body["controller"].dump()));
    }
    add_step(fmt::format("create volume {} of {}", name, format_size(volume["size_bytes"])), "POST",
             "/v1/volumes", body);
  }

  void plan_volume(const Json& volume) {
    const std::string name = volume["name"];
    const Json current = find_object(cluster_.volumes, name);
    const auto plan_change = [&](const Json& changes, const char* method, const char* suffix) {
      if (changes.empty()) return;
      add_step(fmt::format("change volume {}: {}", name, format_json(changes)), method,
               make_resource_path("volumes", name, suffix), changes);
    };
    if (current.empty()) {
      plan_creation(volume);
    } else if (volume["size_bytes"] < current["size_bytes"]) {
      add_error(fmt::format("volume '{}' has {}, and cannot shrink to {}; correct its size", name,
                            format_size(current["size_bytes"]), format_size(volume["size_bytes"])));
    } else {
      plan_change(select_changes(volume, current, {"size_bytes"}), "PUT", "/size");
      plan_change(select_changes(volume, current, {"reserved"}), "PUT", "/reserved");
    }
    const Json default_limits{
        {"iops", 0}, {"bytes_per_second", 0}, {"weight", kDefaultVolumeWeight}};
    plan_change(select_changes(volume["limits"], current.value("limits", default_limits),
                               {"iops", "bytes_per_second", "weight"}),
                "PATCH", "/limits");
    plan_labels("volume", volume, current);
    // Sharing can need mappings that allow duplicate writes.
    plan_mappings(volume, current);
    if (!current.empty())
      plan_change(select_changes(volume, current, {"shared"}), "PUT", "/shared");
  }

  [[nodiscard]] std::string get_group_name(const std::string& host_name) const {
    return find_object(hosts_, host_name)
        .value("group", find_object(cluster_.hosts, host_name).value("group", ""));
  }

  void plan_mappings(const Json& volume, const Json& current) {
    const std::string name = volume["name"];
    const Objects groups = index_objects(volume["host_groups"]);
    const Objects hosts = index_objects(volume["hosts"]);
    const Objects current_groups = index_objects(current.value("host_groups", Json::array()));
    const Objects current_hosts = index_objects(current.value("hosts", Json::array()));
    const auto make_path = [&name](const char* collection, const std::string& target) {
      return make_resource_path("volumes", name, collection + encode_path_segment(target));
    };
    const auto plan_mapping = [&](const char* collection, const char* kind, Json mapping,
                                  bool is_done) {
      const std::string target = mapping["name"];
      mapping.erase("name");
      if (is_done) return;
      add_step(fmt::format("map {} to {} {}{}", name, kind, target,
                           mapping["read_only"] == true ? ", read-only" : ""),
               "PUT", make_path(collection, target), mapping);
    };
    const auto is_mapped = [](const Objects& mappings, const std::string& target,
                              const Json& mapping) {
      return mappings.contains(target) &&
             select_changes(mapping, mappings.at(target), {"read_only", "allow_duplicate_writes"})
                 .empty();
    };
    for (const auto& [group, mapping] : current_groups) {
      if (groups.contains(group) || !should_prune("mappings")) continue;
      plan_group_unmapping(volume, current, group);
    }
    for (const auto& [group, mapping] : groups) {
      if (!group_members_.contains(group)) {
        add_error(fmt::format("'{}' names the host group '{}', which has no host", name, group));
        continue;
      }
      const auto is_member_mapped = [&, &desired = mapping](const std::string& host) {
        return is_mapped(current_hosts, host, desired);
      };
      plan_mapping("/host-groups/", "host group", mapping,
                   is_mapped(current_groups, group, mapping) &&
                       std::ranges::all_of(group_members_.at(group), is_member_mapped));
    }
    for (const auto& [host, mapping] : hosts) {
      check_reference(name, "host", host, hosts_, cluster_.hosts);
      if (groups.contains(get_group_name(host))) {
        add_error(fmt::format("'{}' is mapped both to the host '{}' and to its group", name, host));
      }
      // A step above that changes its group may have given it the group's options.
      const std::string group = get_group_name(host);
      const bool has_joined = current_groups.contains(group) &&
                              find_object(cluster_.hosts, host).value("group", "") != group;
      plan_mapping("/hosts/", "host", mapping,
                   is_mapped(current_hosts, host, mapping) && !has_joined);
    }
    for (const auto& [host, mapping] : current_hosts) {
      const std::string group = get_group_name(host);
      if (hosts.contains(host) || groups.contains(group) || current_groups.contains(group) ||
          host.starts_with(kTokenHostPrefix) || !should_prune("mappings")) {
        continue;
      }
      plan_unmapping(name, host);
    }
  }

  [[nodiscard]] std::map<std::string, NameSet> list_group_members() const {
    std::map<std::string, NameSet> members;
    for (const Objects* hosts : {&hosts_, &cluster_.hosts}) {
      for (const auto& [name, host] : *hosts) members[get_group_name(name)].insert(name);
    }
    members.erase("");
    return members;
  }

  void plan_group_removals(const Json& group) {
    const std::string name = group["name"];
    NameSet names = subtract_names(find_object(cluster_.groups, name).value("volumes", NameSet()),
                                   group["volumes"]);
    std::erase_if(names, [this](const std::string&) { return !should_prune("groups"); });
    if (names.empty()) return;
    if (names.size() == cluster_.groups.at(name)["volumes"].size()) {
      add_error(
          fmt::format("the group '{}' would keep none of its volumes; give it another name", name));
    }
    add_step(fmt::format("remove from group {}: {}", name, fmt::join(names, " ")), "POST",
             make_resource_path("groups", name, "/remove"), {{"volumes", names}});
  }

  void plan_group_additions(const Json& group) {
    const std::string name = group["name"];
    const NameSet names = subtract_names(
        group["volumes"], find_object(cluster_.groups, name).value("volumes", NameSet()));
    if (!cluster_.groups.contains(name)) {
      add_step(fmt::format("create group {}: {}", name, fmt::join(names, " ")), "POST",
               "/v1/groups", group);
    } else if (!names.empty()) {
      add_step(fmt::format("add to group {}: {}", name, fmt::join(names, " ")), "POST",
               make_resource_path("groups", name, "/add"), {{"volumes", names}});
    }
  }

  // A new schedule adopts the snapshots of one that had its name.
  void plan_schedule(const Json& schedule) {
    const std::string name = schedule["name"];
    const Json current = find_object(cluster_.schedules, name);
    if (schedule.contains("group"))
      check_reference(name, "group", schedule["group"], groups_, cluster_.groups);
    Json changes = select_changes(schedule, current,
                                  {"volumes", "group", "interval_seconds", "keep", "lock_seconds"});
    if (!schedule.contains("group") && !has_value(current, "group", "")) changes["group"] = nullptr;
    if (changes.empty()) return;
    if (!current.empty()) {
      add_step(fmt::format("delete schedule {}, to change {}", name, format_json(changes)),
               "DELETE", make_resource_path("schedules", name));
    }
    add_step("create schedule " + name, "POST", "/v1/schedules", schedule);
    if (current.empty()) return;
    // Only the pool knows its protection.max_lock.
    Json& former = plan_.steps.back().restoring_body;
    for (const char* key : {"name", "interval_seconds", "keep", "lock_seconds",
                            current.at("group").is_null() ? "volumes" : "group"}) {
      former[key] = current.at(key);
    }
  }

  // A group or schedule that has only deleted volumes is not listed, but keeps its name.
  void plan_retained_sets() {
    NameSet group_names;
    NameSet schedule_names;
    for (const Json& volume : cluster_.deleted_volumes) {
      const std::string group = volume.value("group", "");
      const bool is_recreated = groups_.contains(group) && !cluster_.groups.contains(group);
      if (is_recreated) group_names.insert(group);
      // A group can be deleted only after its schedules.
      for (const std::string& name : volume.value("schedules", NameSet())) {
        if (!cluster_.schedules.contains(name) && (is_recreated || schedules_.contains(name))) {
          schedule_names.insert(name);
        }
      }
    }
    for (const std::string& name : schedule_names) plan_retained_deletion("schedule", name);
    for (const std::string& name : group_names) plan_retained_deletion("group", name);
  }

  void plan_retained_deletion(const std::string& kind, const std::string& name) {
    if (!pruned_kinds_.contains(kind + "s")) {
      add_error(
          fmt::format("{0} '{1}' exists, and has only deleted volumes; undelete them, or remove it "
                      "with `pairstore {0} delete {1}` or --prune {0}s",
                      kind, name));
      return;
    }
    add_step(fmt::format("delete {} {}, which has only deleted volumes", kind, name), "DELETE",
             make_resource_path(kind + "s", name));
  }

  void plan_deletions(const std::string& collection, const std::string& kind,
                      const Objects& current, const Objects& desired) {
    for (const auto& [name, object] : current) {
      // Their own commands manage these.
      const bool is_managed_elsewhere = object.contains("replication") ||
                                        (kind == "host" && (name.starts_with(kTokenHostPrefix) ||
                                                            name.starts_with(kRemoteHostPrefix)));
      if (desired.contains(name) || is_managed_elsewhere || !should_prune(collection)) continue;
      Json body = Json::object();
      if (kind == "volume") body["uuid"] = object["uuid"];
      if (kind == "host") body["credential_id"] = object["credential_id"];
      add_step(fmt::format("delete {} {}", kind, name), "DELETE",
               make_resource_path(collection, name), body);
    }
  }

  const Manifest& manifest_;
  const ClusterObjects& cluster_;
  const NameSet& pruned_kinds_;
  const Objects hosts_ = index_objects(manifest_.hosts);
  const Objects volumes_ = index_objects(manifest_.volumes);
  const Objects groups_ = index_objects(manifest_.groups);
  const Objects schedules_ = index_objects(manifest_.schedules);
  const std::map<std::string, NameSet> group_members_ = list_group_members();  // After the plan.
  std::map<std::string, std::string> links_;  // See find_representative().
  // By representative: a volume that exists by then, and the home owner that the manifest asks for.
  std::map<std::string, std::string> anchors_;
  std::map<std::string, std::string> controllers_;
  std::set<std::pair<std::string, std::string>> unmappings_;  // Volume and host names.
  std::vector<Error> errors_;
  Plan plan_;
};

}  // namespace

const std::vector<std::string>& list_prunable_kinds() {
  static const std::vector<std::string> kinds{"labels", "mappings", "schedules",
                                              "groups", "volumes",  "hosts"};
  return kinds;
}

Result<Plan> make_plan(const Manifest& manifest, const ClusterObjects& cluster,
                       const std::set<std::string>& pruned_kinds) {
  return Planner(manifest, cluster, pruned_kinds).compute_plan();
}

}  // namespace pairstore
