#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace pairstore {

// Errors name a line, but not path.
Result<toml::table> parse_toml_file(const std::string& path);

// Reads the keys of one TOML table. The first error of all readers that share a status is kept in
// it, with its line number.
class TableReader {
 public:
  TableReader(const toml::table& table, Status& status) : table_(table), status_(status) {}

  // read_string() and read_value() leave value unchanged if key is absent or invalid.
  void read_string(std::string_view key, std::string& value);
  // Returns an empty list if key is absent or invalid.
  std::vector<std::string> read_strings(std::string_view key);
  [[nodiscard]] bool contains_key(std::string_view key) const { return table_.contains(key); }
  void read_boolean(std::string_view key, bool& value);
  template <typename T, typename Value>
  void read_value(std::string_view key, Result<T> (*parse_value)(std::string_view), Value& value) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    Result<T> parsed = parse_value(convert_to_text(*node));
    if (parsed) {
      value = std::move(*parsed);
    } else {
      report_error(key, fmt::format("{}: {}", key, parsed.error().message));
    }
  }

  // Returns a reader for the table [key], if there is one.
  std::optional<TableReader> read_table(std::string_view key);
  // Returns a reader for each [[key]] table.
  std::vector<TableReader> read_tables(std::string_view key);
  // Calls apply_entry with the dotted key and the text of each value in the table [key].
  void read_section(std::string_view key,
                    const std::function<Status(std::string_view, std::string_view)>& apply_entry);

  // Reports a key that no read method has asked for, or else a missing one of required_keys.
  void check_keys(std::initializer_list<std::string_view> required_keys);
  // Reports message at the line of key, or of the table if key is absent.
  void report_error(std::string_view key, std::string_view message);

 private:
  static std::string convert_to_text(const toml::node& node);
  const toml::node* find_node(std::string_view key);

  const toml::table& table_;
  Status& status_;
  std::vector<std::string> known_keys_;
};

}  // namespace pairstore
