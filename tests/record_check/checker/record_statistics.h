#pragma once

#include <nlohmann/json_fwd.hpp>

#include "record_check/checker/record.h"

namespace pairstore::record_check {

// Returns, for each client, its counts by outcome, its acknowledged writes in each second, its
// longest pause of over a second among the requests of each second, and its unanswered requests.
nlohmann::json summarize_clients(const Record& record);

}  // namespace pairstore::record_check
