#pragma once

#include <atomic>

#include "manager/catalog/catalog.h"

namespace pairstore {

// The refusals that no pool could store, as files in the manager's directory, until one has. Their
// only other record is in etcd, after whose loss a repetition would run on a newer object.
// Thread-safe.
class PendingRefusals {
 public:
  // With an empty manager_directory, it keeps nothing.
  PendingRefusals(std::string manager_directory, Catalog& catalog, PoolGateway& pools);

  // Stores the encoded response in the pools, or else in a file. Fails if neither is possible.
  Status store_refusal(const std::string& request_id, const std::string& response,
                       Duration timeout);
  // Returns the encoded response if it is in a file.
  [[nodiscard]] std::optional<std::string> find_refusal(const std::string& request_id) const;
  // Moves the files to the pools. Returns at once if there is none.
  void flush_refusals();

 private:
  [[nodiscard]] std::vector<std::string> list_request_ids() const;
  [[nodiscard]] std::string make_path(const std::string& request_id) const;
  bool try_replicate_refusal(const std::string& request_id, const std::string& response,
                             Duration timeout);

  const std::string directory_;
  Catalog& catalog_;
  PoolGateway& pools_;
  std::atomic<bool> may_have_files_;
};

}  // namespace pairstore
