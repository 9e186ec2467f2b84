// Finds deleted volumes, groups and schedules. Only the pools know them.
#pragma once

#include "manager/routes/volume_queries.h"

namespace pairstore {

struct Selection {
  std::vector<LocatedVolume> volumes;
  std::vector<Error> errors;  // Of the pools that did not answer.

  [[nodiscard]] Json describe_errors() const;
};

// Asks every member pool. prefix is a selector of protection_rules.h, and name may be empty.
Result<Selection> select_volumes(Manager& manager, std::string_view prefix, const std::string& name,
                                 Duration timeout);

Uuid get_deletion_id(const proto::VolumeInfo& deleted);
// key is a deletion ID, or a UUID that only one deleted volume has. If several have it, one in the
// preferred pair counts.
Result<LocatedVolume> fetch_deleted_volume(Manager& manager, const Uuid& key, Duration timeout,
                                           const std::string& preferred_pair_name = "");
// Returns the deleted volumes of a group or a schedule. Fails unless it finds one, or every pool
// answers.
Result<std::vector<LocatedVolume>> fetch_deleted_members(Manager& manager, std::string_view kind,
                                                         const std::string& name, Duration timeout);

// Returns the volumes of a group or a schedule, by name, after any cutover that hides them. kind is
// "group" or "schedule". Fails with kNotFound only if every pool has answered.
Result<std::vector<LocatedVolume>> fetch_members(Manager& manager, std::string_view kind,
                                                 const std::string& name, Duration timeout);

// Returns the volumes of the request's member "volumes", or of the group that "group" names.
Result<std::vector<std::string>> resolve_volume_names(Manager& manager,
                                                      std::vector<std::string> volume_names,
                                                      const std::string& group_name,
                                                      Duration timeout);

// True if an earlier attempt has applied the request, which may have removed what it looks up.
Result<bool> is_request_applied(Manager& manager, const ApiRequest& request);

}  // namespace pairstore
