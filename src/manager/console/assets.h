// The files of the web console, which the build embeds from the directory assets.
#pragma once

#include <optional>
#include <string_view>

namespace pairstore {

struct ConsoleAsset {
  std::string_view content_type;
  std::string_view contents;
};

std::optional<ConsoleAsset> find_console_asset(std::string_view file_name);

}  // namespace pairstore
