#include "manager/access/token_record.h"

#include <absl/time/clock.h>

#include "manager/catalog/record_replicator.h"
#include "protocol/api/json.h"
#include "protocol/principal.h"

namespace pairstore {
namespace {

constexpr size_t kTokenPartLength = 32;

std::string compute_token_part(const std::string& secret, const std::string& message) {
  const Bytes digest = compute_hmac_sha256(secret, view_as_bytes(message));
  return hash_token(view_as_text(digest)).substr(0, kTokenPartLength);
}

std::string append_token_tag(const std::string& secret, const std::string& prefix) {
  return prefix + compute_token_part(secret, "pairstore token tag v1 " + prefix);
}

}  // namespace

std::optional<TokenRecord> TokenRecord::decode(const std::string& value) {
  const Result<Json> object = parse_json_object(value);
  if (!object) return std::nullopt;
  ObjectReader reader(*object);
  TokenRecord record{
      .role = parse_token_role(reader.read_string("role")),
      .hash = reader.read_string(object->contains("sha256") ? "sha256" : "limited_sha256"),
      .creation_unix_seconds = static_cast<int64_t>(reader.read_count("created").value_or(0)),
      .expiry_unix_seconds = static_cast<int64_t>(reader.read_count("expires").value_or(0))};
  for (const std::string& creator : reader.read_strings("creators")) {
    const size_t index = creator.find(kTokenSeparator);
    record.creators.push_back({creator.substr(0, index), creator.substr(index + 1)});
  }
  if (record.role == Role::kAnonymous) return std::nullopt;
  return record;
}

std::string TokenRecord::encode() const {
  // A manager of an earlier release would ignore an expiry and the creators, so it gets no hash.
  const bool is_limited = expiry_unix_seconds != 0 || !creators.empty();
  Json object{{"role", format_role(role)},
              {is_limited ? "limited_sha256" : "sha256", hash},
              {"created", creation_unix_seconds}};
  if (expiry_unix_seconds != 0) object["expires"] = expiry_unix_seconds;
  for (const TokenReference& creator : creators) {
    object["creators"].push_back(creator.name + kTokenSeparator + creator.id);
  }
  return format_json(object);
}

bool TokenRecord::has_expired() const {
  return expiry_unix_seconds != 0 && absl::ToUnixSeconds(absl::Now()) >= expiry_unix_seconds;
}

TokenRecords select_unrevoked_tokens(const StoredValues& values) {
  TokenRecords stored;
  for (const auto& [name, value] : values) {
    if (auto record = TokenRecord::decode(value.value)) stored[name] = std::move(*record);
  }
  const auto is_stored = [&stored](const TokenReference& creator) {
    const auto entry = stored.find(creator.name);
    return entry != stored.end() && entry->second.get_id() == creator.id;
  };
  TokenRecords records;
  for (const auto& [name, record] : stored) {
    if (std::ranges::all_of(record.creators, is_stored)) records[name] = record;
  }
  return records;
}

Result<TokenRecords> read_unrevoked_tokens(KeyValueStore& store) {
  const Result<StoredValues> values = store.read_prefix(kTokenPrefix);
  if (!values) return forward_error(values);
  return select_unrevoked_tokens(*values);
}

std::string derive_named_token(const std::string& secret, const std::string& name,
                               const std::string& salt) {
  return append_token_tag(
      secret,
      name + kTokenSeparator + compute_token_part(secret, "pairstore named token v2 " + salt));
}

// Only hashes are compared, so the time of the comparison reveals nothing about the tag.
bool is_derived_token(const std::string& secret, const std::string& token) {
  return token.size() > kTokenPartLength &&
         hash_token(token) ==
             hash_token(append_token_tag(secret, token.substr(0, token.size() - kTokenPartLength)));
}

}  // namespace pairstore
