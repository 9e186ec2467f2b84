#include "manager/console/assets.h"

#include <map>

namespace pairstore {

std::optional<ConsoleAsset> find_console_asset(std::string_view file_name) {
  using TextMap = std::map<std::string_view, std::string_view>;
  static const TextMap contents_by_name{
#include "console/asset_entries.inc"
  };
  static const TextMap content_types{{".css", "text/css; charset=utf-8"},
                                     {".html", "text/html; charset=utf-8"},
                                     {".js", "text/javascript; charset=utf-8"},
                                     {".svg", "image/svg+xml"}};
  const auto entry = contents_by_name.find(file_name);
  if (entry == contents_by_name.end()) return std::nullopt;
  return ConsoleAsset{content_types.at(file_name.substr(file_name.rfind('.'))), entry->second};
}

}  // namespace pairstore
