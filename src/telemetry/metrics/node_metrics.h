// The metrics of controllers, shelves and watchdogs. docs/monitoring.md lists them.
#pragma once

#include "config/cluster_config.h"
#include "protocol/admin.pb.h"
#include "protocol/watchdog.pb.h"
#include "shelf/server/shelf_server.h"
#include "telemetry/metrics/metric_set.h"

namespace pairstore {

MetricLabels make_pool_labels(const std::string& node_name, const PoolLocator& pool);

void add_controller_metrics(const PoolLocator& pool, const proto::PoolStatus& status,
                            MetricSet& metrics);
void add_shelf_metrics(const ShelfStatistics& statistics, MetricSet& metrics);
void add_watchdog_metrics(const proto::WatchdogReport& report, MetricSet& metrics);

}  // namespace pairstore
