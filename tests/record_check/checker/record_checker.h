#pragma once

#include <string>
#include <vector>

#include "record_check/checker/record.h"

namespace pairstore::record_check {

// Returns the first violations of each category in each history, as "CATEGORY HISTORY: DETAILS".
std::vector<std::string> find_violations(const Record& record);

}  // namespace pairstore::record_check
