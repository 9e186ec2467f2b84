#pragma once

#include "cli/bench/load_runner.h"

namespace pairstore {

void print_report_tables(const LoadReport& report);
void print_report_json(const LoadReport& report);

}  // namespace pairstore
