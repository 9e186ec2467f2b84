// The labels of volumes and hosts.
#pragma once

#include <map>

#include "protocol/access.pb.h"
#include "protocol/volume_rules.h"

namespace pairstore {

// Of the keys and values of one volume or host, because each checkpoint stores them.
inline constexpr size_t kMaxLabelBytes = 512;
inline constexpr size_t kMaxLabelCount = 16;
inline constexpr size_t kMaxHostGroupsPerVolume = 8;

using LabelList = google::protobuf::RepeatedPtrField<proto::Label>;

inline Status validate_labels(const LabelList& labels) {
  size_t byte_count = 0;
  for (const proto::Label& label : labels) {
    Status status = validate_volume_name(label.key(), "label");
    if (status && !validate_volume_name(label.value())) {
      status = make_error(ErrorCode::kInvalidArgument,
                          "the value {:?} of label '{}' is invalid; use 1 to {} letters, digits, "
                          "'.', '_' or '-', starting with a letter or digit",
                          label.value(), label.key(), kMaxVolumeNameLength);
    }
    if (!status) return status;
    byte_count += label.key().size() + label.value().size();
  }
  if (std::cmp_less_equal(labels.size(), kMaxLabelCount) && byte_count <= kMaxLabelBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "{} labels of {} characters exceed the limit of {} labels or {} characters",
                    labels.size(), byte_count, kMaxLabelCount, kMaxLabelBytes);
}

// Returns labels with changes, in which an empty value removes its key.
inline Result<LabelList> merge_labels(const LabelList& labels, const LabelList& changes) {
  std::map<std::string, std::string> values;
  for (const LabelList* list : {&labels, &changes}) {
    for (const proto::Label& label : *list) values[label.key()] = label.value();
  }
  LabelList merged;
  for (const auto& [key, value] : values) {
    if (value.empty()) continue;
    proto::Label& label = *merged.Add();
    label.set_key(key);
    label.set_value(value);
  }
  if (const Status status = validate_labels(merged); !status) return forward_error(status);
  return merged;
}

}  // namespace pairstore
