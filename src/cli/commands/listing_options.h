// The filters and the paging of `volume list` and `host list`, and the operands of their labels.
#pragma once

#include "cli/commands/api_command.h"

namespace pairstore {

struct ListingArguments {
  // Adds --match, --label, --start and --limit.
  void add_options(Command& command);
  // Adds an option that is passed on as the query parameter of the same name.
  void add_filter(Command& command, const std::string& name, const std::string& value_name,
                  const std::string& description);

  // Requests pages of the collection at path until limit entries of its member key match.
  [[nodiscard]] Result<Json> fetch_listing(const ApiCaller& api, const std::string& path,
                                           const std::string& key) const;

  std::map<std::string, std::string> parameters;
  uint32_t limit = 0;
};

// Prints how to get the next page, if there is one.
void print_next_page_notice(const Json& listing);

// Adds the operands KEY=VALUE and KEY=, which become the members of changes.
void add_label_operands(Command& command, Json& changes);
// Returns "KEY=VALUE,...", or "-".
std::string format_labels(const Json& description);

}  // namespace pairstore
