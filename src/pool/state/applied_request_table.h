#pragma once

#include <deque>

#include "pool/state/volume_pages.h"

namespace pairstore {

// The Command.request_digest of the last commands that have succeeded. No clock removes one.
class AppliedRequestTable {
 public:
  static constexpr int kDigestsPerPage = 2048;
  // Includes the page that is not full.
  static constexpr size_t kMaxPageCount = 129;

  void load(const proto::PoolMetadata& metadata);
  // Returns one proto::PoolMetadata for each page. See update_part().
  SharedPageList list_pages();

  [[nodiscard]] bool contains_digest(uint64_t digest) const;
  // Drops the oldest page if the table is full.
  void add_digest(uint64_t digest);

 private:
  struct Page {
    proto::PoolMetadata::AppliedRequestPage contents;
    SharedBytes encoding;  // Empty if it is outdated.
  };

  std::deque<Page> pages_;  // Oldest first.
};

}  // namespace pairstore
