#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace pairstore {

using Json = nlohmann::ordered_json;

// Returns one line. Invalid UTF-8 is replaced.
std::string format_json(const Json& value);
// The same with sorted keys, so that equal objects give equal text.
std::string format_canonical_json(const Json& value);
// Replaces invalid UTF-8, which a protobuf string cannot hold.
std::string make_valid_text(const std::string& text);
Result<Json> parse_json_object(const std::string& text);

// Reads the members of a JSON object, and keeps the first error. An absent or invalid member reads
// as empty.
class ObjectReader {
 public:
  explicit ObjectReader(const Json& object) : object_(object) {}

  std::string read_string(const std::string& key);
  std::vector<std::string> read_strings(const std::string& key);
  std::optional<uint64_t> read_count(const std::string& key);
  std::optional<bool> read_boolean(const std::string& key);
  Json read_object(const std::string& key);

  // Returns the first error, or reports an unread member or a missing one of required_keys.
  Status check_keys(std::initializer_list<std::string> required_keys = {}) const;

 private:
  const Json* find_member(const std::string& key, std::string_view type_name,
                          bool (*has_type)(const Json&));

  const Json& object_;
  std::vector<std::string> known_keys_;
  Status status_;
};

}  // namespace pairstore
