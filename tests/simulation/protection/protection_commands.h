#pragma once

#include "protocol/protection_rules.h"

namespace pairstore::simulation {

inline proto::Command make_deletion(const std::string& name, bool is_retained = true) {
  proto::Command command;
  command.mutable_delete_volume()->set_name(name);
  command.mutable_delete_volume()->set_is_retained(is_retained);
  command.set_is_forced(true);
  return command;
}

inline proto::Command make_undeletion(const std::string& uuid, const std::string& name) {
  proto::Command command;
  command.mutable_protection()->mutable_undelete_volume()->set_uuid(uuid);
  command.mutable_protection()->mutable_undelete_volume()->set_name(name);
  return command;
}

inline proto::Command make_snapshot(const std::string& volume_name, const std::string& name,
                                    uint64_t lock_seconds = 0) {
  proto::Command command;
  command.mutable_create_snapshot()->set_name(name);
  command.mutable_create_snapshot()->add_volume_names(volume_name);
  command.mutable_create_snapshot()->set_lock_seconds(lock_seconds);
  return command;
}

inline proto::Command make_lock(const std::string& volume_name, const std::string& name,
                                uint64_t lock_seconds) {
  proto::Command command;
  auto& lock = *command.mutable_protection()->mutable_lock_snapshots();
  lock.set_name(name);
  lock.add_volume_names(volume_name);
  lock.set_lock_seconds(lock_seconds);
  return command;
}

inline proto::Command make_group(const std::string& name,
                                 const std::vector<std::string>& volume_names) {
  proto::Command command;
  auto& group = *command.mutable_protection()->mutable_create_group();
  group.set_name(name);
  group.mutable_volume_names()->Add(volume_names.begin(), volume_names.end());
  return command;
}

inline proto::Command make_schedule(const std::string& name, const std::string& group_name,
                                    uint64_t interval_seconds, uint32_t keep_count,
                                    uint64_t lock_seconds = 0) {
  proto::Command command;
  auto& schedule = *command.mutable_protection()->mutable_create_schedule()->mutable_schedule();
  schedule.set_name(name);
  schedule.set_group_name(group_name);
  schedule.set_interval_seconds(interval_seconds);
  schedule.set_keep_count(keep_count);
  schedule.set_lock_seconds(lock_seconds);
  return command;
}

}  // namespace pairstore::simulation
