#include "manager/routes/labels.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include "manager/routes/route.h"

namespace pairstore {
namespace {

constexpr size_t kMaxNamePatternLength = 256;

}  // namespace

Result<LabelList> parse_label_changes(const Json& labels) {
  const auto is_valid = [](const Json& value) {
    return value.is_null() || (value.is_string() && !value.get<std::string>().empty());
  };
  if (!labels.is_object() || !std::all_of(labels.begin(), labels.end(), is_valid)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "labels must be an object of non-empty strings, or of null to remove one");
  }
  if (labels.size() > 2 * kMaxLabelCount) {
    return make_error(ErrorCode::kLimitExceeded, "{} labels exceed the limit of {}", labels.size(),
                      kMaxLabelCount);
  }
  LabelList changes;
  for (const auto& member : labels.items()) {
    if (const Status status = validate_volume_name(member.key(), "label"); !status) {
      return forward_error(status);
    }
    proto::Label& label = *changes.Add();
    label.set_key(member.key());
    if (!member.value().is_null()) label.set_value(member.value().get<std::string>());
  }
  if (const auto merged = merge_labels({}, changes); !merged) return forward_error(merged);
  return changes;
}

void add_label_description(const LabelList& labels, Json& description) {
  for (const proto::Label& label : labels) description["labels"][label.key()] = label.value();
}

Result<ListingFilter> ListingFilter::parse(const ApiRequest& request) {
  const Result<uint64_t> limit = parse_count_parameter(request, "limit", 0, 1, UINT32_MAX);
  if (!limit) return forward_error(limit);
  ListingFilter filter{.name_pattern = get_text_parameter(request, "match"),
                       .first_name = get_text_parameter(request, "start"),
                       .max_count = static_cast<uint32_t>(*limit)};
  for (const std::string* text : {&filter.name_pattern, &filter.first_name}) {
    if (text->size() <= kMaxNamePatternLength && std::ranges::all_of(*text, absl::ascii_isgraph))
      continue;
    return make_error(ErrorCode::kInvalidArgument, "{:?} is neither a name nor a pattern of names",
                      text->substr(0, kMaxNamePatternLength));
  }
  const std::string selector = get_text_parameter(request, "label");
  for (const absl::string_view term : absl::StrSplit(selector, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> label = absl::StrSplit(term, absl::MaxSplits('=', 1));
    if (const Status status = validate_volume_name(label.first, "label"); !status) {
      return forward_error(status);
    }
    filter.required_labels.push_back(label);
  }
  return filter;
}

bool ListingFilter::matches_name(const std::string& name) const {
  return name_pattern.empty() || fnmatch(name_pattern.c_str(), name.c_str(), 0) == 0;
}

bool ListingFilter::matches_labels(const LabelList& labels) const {
  return std::ranges::all_of(required_labels, [&labels](const auto& required) {
    return std::ranges::any_of(labels, [&required](const proto::Label& label) {
      return label.key() == required.first &&
             (required.second.empty() || label.value() == required.second);
    });
  });
}

}  // namespace pairstore
