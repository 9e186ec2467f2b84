// Derives the requests that make a cluster match a Manifest.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cli/apply/manifest.h"

namespace pairstore {

// The API's descriptions, by name.
struct ClusterObjects {
  using Objects = std::map<std::string, Json>;

  Objects hosts;
  Objects volumes;
  Objects groups;
  Objects schedules;
  std::vector<Json> deleted_volumes;
  // What the member "controller" of a new volume can name.
  std::set<std::string> placement_names;
};

struct PlanStep {
  std::string description;
  std::string method;
  std::string path;
  Json body = Json::object();
  // Unless it is null, the same request with this body restores what the previous step has deleted.
  Json restoring_body;
};

struct Plan {
  std::vector<PlanStep> steps;
  // By kind: how many objects only the cluster has, and the plan leaves.
  std::map<std::string, size_t> unlisted_counts;
};

// What --prune can name.
const std::vector<std::string>& list_prunable_kinds();

// Removes an object that manifest lacks only if its kind is in pruned_kinds. Fails if manifest
// names an unknown object, or needs a change that no request can make.
Result<Plan> make_plan(const Manifest& manifest, const ClusterObjects& cluster,
                       const std::set<std::string>& pruned_kinds);

}  // namespace pairstore
