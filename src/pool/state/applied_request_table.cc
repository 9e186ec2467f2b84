#include "pool/state/applied_request_table.h"

#include <algorithm>

namespace pairstore {

void AppliedRequestTable::load(const proto::PoolMetadata& metadata) {
  pages_.clear();
  for (const auto& page : metadata.applied_request_pages()) pages_.push_back({.contents = page});
  std::ranges::sort(pages_, {}, [](const Page& page) { return page.contents.index(); });
}

SharedPageList AppliedRequestTable::list_pages() {
  auto encodings = std::make_shared<std::vector<SharedBytes>>();
  for (Page& page : pages_) {
    if (page.encoding.empty()) {
      proto::PoolMetadata part;
      *part.add_applied_request_pages() = page.contents;
      update_part(page.encoding, part);
    }
    encodings->push_back(page.encoding);
  }
  return encodings;
}

bool AppliedRequestTable::contains_digest(uint64_t digest) const {
  return std::ranges::any_of(pages_, [digest](const Page& page) {
    return std::ranges::count(page.contents.digests(), digest) != 0;
  });
}

void AppliedRequestTable::add_digest(uint64_t digest) {
  if (pages_.empty() || pages_.back().contents.digests_size() >= kDigestsPerPage) {
    const uint64_t index = pages_.empty() ? 0 : pages_.back().contents.index() + 1;
    pages_.push_back({});
    pages_.back().contents.set_index(index);
    if (pages_.size() > kMaxPageCount) pages_.pop_front();
  }
  pages_.back().contents.add_digests(digest);
  pages_.back().encoding = {};
}

}  // namespace pairstore
