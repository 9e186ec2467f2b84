#include "protocol/api/json.h"

#include <fmt/format.h>

#include <algorithm>

namespace pairstore {

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string format_canonical_json(const Json& value) {
  return nlohmann::json::parse(format_json(value)).dump();
}

std::string make_valid_text(const std::string& text) { return Json::parse(format_json(text)); }

Result<Json> parse_json_object(const std::string& text) {
  Json value = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (value.is_object()) return value;
  return make_error(ErrorCode::kInvalidArgument, "the body of {} bytes is not a JSON object",
                    text.size());
}

std::string ObjectReader::read_string(const std::string& key) {
  const Json* member =
      find_member(key, "a string", [](const Json& value) { return value.is_string(); });
  return member != nullptr ? member->get<std::string>() : "";
}

std::vector<std::string> ObjectReader::read_strings(const std::string& key) {
  const Json* member = find_member(key, "an array of strings", [](const Json& value) {
    return value.is_array() && std::ranges::all_of(value, &Json::is_string);
  });
  return member != nullptr ? member->get<std::vector<std::string>>() : std::vector<std::string>();
}

std::optional<uint64_t> ObjectReader::read_count(const std::string& key) {
  const Json* member = find_member(key, "a non-negative integer",
                                   [](const Json& value) { return value.is_number_unsigned(); });
  if (member == nullptr) return std::nullopt;
  return member->get<uint64_t>();
}

std::optional<bool> ObjectReader::read_boolean(const std::string& key) {
  const Json* member =
      find_member(key, "true or false", [](const Json& value) { return value.is_boolean(); });
  if (member == nullptr) return std::nullopt;
  return member->get<bool>();
}

Json ObjectReader::read_object(const std::string& key) {
  const Json* member =
      find_member(key, "an object", [](const Json& value) { return value.is_object(); });
  return member == nullptr ? Json::object() : *member;
}

Status ObjectReader::check_keys(std::initializer_list<std::string> required_keys) const {
  if (!status_) return status_;
  for (const auto& member : object_.items()) {
    if (std::ranges::count(known_keys_, member.key()) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "unknown member '{}'; this request takes: {}",
                      member.key(),
                      known_keys_.empty() ? "none" : fmt::to_string(fmt::join(known_keys_, ", ")));
  }
  for (const std::string& key : required_keys) {
    if (object_.contains(key)) continue;
    return make_error(ErrorCode::kInvalidArgument, "required member '{}' is missing", key);
  }
  return {};
}

const Json* ObjectReader::find_member(const std::string& key, std::string_view type_name,
                                      bool (*has_type)(const Json&)) {
  known_keys_.push_back(key);
  const auto member = object_.find(key);
  if (member == object_.end()) return nullptr;
  if (has_type(*member)) return &*member;
  if (status_) status_ = make_error(ErrorCode::kInvalidArgument, "'{}' must be {}", key, type_name);
  return nullptr;
}

}  // namespace pairstore
