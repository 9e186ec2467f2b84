#include "telemetry/metrics/metric_set.h"

#include <prometheus/text_serializer.h>

namespace pairstore {

std::string MetricSet::format_text() const {
  std::vector<prometheus::MetricFamily> families;
  families.reserve(families_.size());
  for (const auto& [name, family] : families_) families.push_back(family);
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricSet::add_sample(const char* name, const char* help,
                                                prometheus::MetricType type,
                                                const MetricLabels& labels) {
  prometheus::MetricFamily& family = families_[name];
  if (family.name.empty()) family = {std::string("pairstore_") + name, help, type};
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.label = common_labels_;
  sample.label.insert(sample.label.end(), labels.begin(), labels.end());
  return sample;
}

}  // namespace pairstore
