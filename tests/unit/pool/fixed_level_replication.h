#pragma once

#include "pool/replication.h"

namespace pairstore {

class FixedLevelReplication final : public Replication {
 public:
  void request_commit() override {}
  [[nodiscard]] const JournalPosition& get_committed_position() const override { return committed; }
  [[nodiscard]] FeatureLevel get_pool_feature_level() const override { return feature_level; }
  uint64_t request_ownership_check() override { return next_check_id; }
  [[nodiscard]] uint64_t get_confirmed_check_id() const override { return confirmed_check_id; }
  Task<> commit_checkpoint(JournalPosition /*position*/, std::string /*root*/) override {
    co_return;
  }

  JournalPosition committed;
  uint64_t next_check_id = 1;
  uint64_t confirmed_check_id = 0;
  FeatureLevel feature_level = kSupportedFeatureLevel;
};

}  // namespace pairstore
