#pragma once

#include <map>

#include "base/error.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

// A pool's copy of keys of the managers' store. The pool does not interpret them.
class ManagerRecordTable {
 public:
  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  // Does nothing if the table has the same or a newer version.
  Status put_record(const proto::ManagerRecord& record);

  [[nodiscard]] const std::map<std::string, proto::ManagerRecord>& get_records() const {
    return records_;
  }

 private:
  void evict_oldest_transient_record();

  std::map<std::string, proto::ManagerRecord> records_;  // By name.
};

}  // namespace pairstore
