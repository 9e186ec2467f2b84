// Labels in requests and responses, and the filters of listings.
#pragma once

#include "protocol/api/messages.h"
#include "protocol/label_rules.h"

namespace pairstore {

// Reads the member "labels", an object in which null removes a key.
Result<LabelList> parse_label_changes(const Json& labels);
// Adds the member "labels" unless there is none.
void add_label_description(const LabelList& labels, Json& description);

// The query parameters that the listings of volumes and of hosts share.
struct ListingFilter {
  static Result<ListingFilter> parse(const ApiRequest& request);

  [[nodiscard]] bool matches_name(const std::string& name) const;
  [[nodiscard]] bool matches_labels(const LabelList& labels) const;

  std::string name_pattern;  // For fnmatch(). Empty matches every name.
  // An empty value matches any.
  std::vector<std::pair<std::string, std::string>> required_labels;
  std::string first_name;
  uint32_t max_count = 0;  // 0 is no limit.
};

}  // namespace pairstore
