#include "cli/commands/listing_options.h"

#include <fmt/format.h>

#include "cli/output.h"

namespace pairstore {

void ListingArguments::add_options(Command& command) {
  add_filter(command, "match", "PATTERN", "Only names that match, such as 'db-*'");
  command.add_repeated_option(
      "--label", "KEY[=VALUE]",
      [this](const std::string& text) {
        parameters["label"] += text + ",";
        return Status();
      },
      "Only those with this label; repeatable");
  add_filter(command, "start", "NAME", "Only this name and the following ones");
  command.add_option("--limit", limit, "List at most this many (default: all)")
      .set_range(1, UINT32_MAX);
}

void ListingArguments::add_filter(Command& command, const std::string& name,
                                  const std::string& value_name, const std::string& description) {
  const auto set_parameter = [this, name](const std::string& text) -> Status {
    if (!text.empty() && parameters.emplace(name, text).second) return {};
    return make_error(ErrorCode::kInvalidArgument, "give it one value that is not empty");
  };
  command.add_repeated_option("--" + name, value_name, set_parameter, description);
}

Result<Json> ListingArguments::fetch_listing(const ApiCaller& api, const std::string& path,
                                             const std::string& key) const {
  std::map<std::string, std::string> query = parameters;
  if (limit != 0) query["limit"] = std::to_string(limit);
  Result<Json> listing = api.send_request("GET", path, Json::object(), query);
  // A filter can leave a page short. A further one would wait for a silent pool again.
  while (listing && listing->contains("next") && (*listing)[key].size() < limit &&
         listing->value("errors", Json::array()).empty()) {
    query["start"] = (*listing)["next"];
    query["limit"] = std::to_string(limit - (*listing)[key].size());
    Result<Json> page = api.send_request("GET", path, Json::object(), query);
    if (page)
      (*page)[key].insert((*page)[key].begin(), (*listing)[key].begin(), (*listing)[key].end());
    listing = std::move(page);
  }
  return listing;
}

void print_next_page_notice(const Json& listing) {
  if (!listing.contains("next")) return;
  print_notice(
      fmt::format("There may be more; continue with --start {}", listing.value("next", "")));
}

void add_label_operands(Command& command, Json& changes) {
  const auto add_change = [&changes](const std::string& text) -> Status {
    const size_t index = text.find('=');
    if (index == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is neither KEY=VALUE, nor KEY= to remove a label", text);
    }
    changes[text.substr(0, index)] =
        index + 1 == text.size() ? Json() : Json(text.substr(index + 1));
    return {};
  };
  command.add_repeated_option("LABEL", "", add_change, "KEY=VALUE, or KEY= to remove it")
      .set_required()
      .allow_many_values();
}

std::string format_labels(const Json& description) {
  std::vector<std::string> parts;
  const Json labels = description.value("labels", Json::object());
  for (const auto& label : labels.items()) {
    parts.push_back(label.key() + "=" + label.value().get<std::string>());
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ","));
}

}  // namespace pairstore
