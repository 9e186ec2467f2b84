#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace pairstore {

void TableReader::read_string(std::string_view key, std::string& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const std::string text = node->value_or(std::string());
  if (text.empty() || text.contains('\0')) {
    report_error(key, fmt::format("{} must be a non-empty string in quotes, not '{}'", key,
                                  convert_to_text(*node)));
    return;
  }
  value = text;
}

std::vector<std::string> TableReader::read_strings(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return {};
  std::vector<std::string> values;
  if (const toml::array* elements = node->as_array()) {
    for (const toml::node& element : *elements) values.push_back(element.value_or(std::string()));
  }
  const auto is_invalid = [](const std::string& text) {
    return text.empty() || text.contains('\0');
  };
  if (!values.empty() && std::ranges::none_of(values, is_invalid)) return values;
  report_error(key, fmt::format("{} must be a list of non-empty strings in brackets, not '{}'", key,
                                convert_to_text(*node)));
  return {};
}

void TableReader::read_boolean(std::string_view key, bool& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (node->is_boolean()) {
    value = node->as_boolean()->get();
  } else {
    report_error(key, fmt::format("{} must be true or false without quotes, not '{}'", key,
                                  convert_to_text(*node)));
  }
}

std::vector<TableReader> TableReader::read_tables(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return {};
  if (!node->is_array_of_tables()) {
    report_error(key, fmt::format("{} must be an array of tables; use double brackets", key));
    return {};
  }
  std::vector<TableReader> readers;
  for (const toml::node& element : *node->as_array()) {
    readers.emplace_back(*element.as_table(), status_);
  }
  return readers;
}

std::optional<TableReader> TableReader::read_table(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  if (node->is_table()) return TableReader(*node->as_table(), status_);
  report_error(key, fmt::format("{0} must be a table; start it with [{0}]", key));
  return std::nullopt;
}

void TableReader::read_section(
    std::string_view key,
    const std::function<Status(std::string_view, std::string_view)>& apply_entry) {
  const std::optional<TableReader> section = read_table(key);
  if (!section) return;
  for (const auto& [name, value] : section->table_) {
    const std::string dotted_key = fmt::format("{}.{}", key, name.str());
    const Status applied = apply_entry(dotted_key, convert_to_text(value));
    if (!applied) report_error(dotted_key, applied.error().message);
  }
}

void TableReader::check_keys(std::initializer_list<std::string_view> required_keys) {
  for (const auto& [key, value] : table_) {
    if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
    report_error(key.str(), fmt::format("unknown key '{}'; this table takes: {}", key.str(),
                                        fmt::join(known_keys_, ", ")));
  }
  for (const std::string_view key : required_keys) {
    if (!table_.contains(key)) report_error(key, fmt::format("required key '{}' is missing", key));
  }
}

void TableReader::report_error(std::string_view key, std::string_view message) {
  if (!status_) return;
  const toml::node* node = table_.at_path(key).node();
  const toml::source_region& source = node != nullptr ? node->source() : table_.source();
  status_ = make_error(ErrorCode::kInvalidArgument, "line {}: {}", source.begin.line, message);
}

std::string TableReader::convert_to_text(const toml::node& node) {
  if (node.is_string()) return node.as_string()->get();
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace_back(key);
  return table_.get(key);
}

}  // namespace pairstore
