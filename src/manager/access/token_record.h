// Named tokens. A token is NAME~DIGITS, and only its hash is stored. docs/formats/catalog.md
// describes the record.
#pragma once

#include "manager/catalog/key_value_store.h"
#include "protocol/api/roles.h"

namespace pairstore {

inline constexpr char kTokenSeparator = '~';
inline constexpr size_t kMaxTokenCreatorCount = 8;

struct TokenReference {
  std::string name;
  std::string id;
};

struct TokenRecord {
  // Returns nullopt for the empty value of a revoked token, or any other that is not a record.
  static std::optional<TokenRecord> decode(const std::string& value);
  [[nodiscard]] std::string encode() const;

  // Differs between two tokens that have had the same name.
  [[nodiscard]] std::string get_id() const { return hash.substr(0, 16); }
  [[nodiscard]] bool has_expired() const;

  Role role = Role::kAnonymous;
  std::string hash;
  int64_t creation_unix_seconds = 0;  // 0 if an earlier release has created it.
  int64_t expiry_unix_seconds = 0;    // 0 if it never expires.
  // The token that created this one, the one that created that, and so on. So one write revokes a
  // token with all its descendants, including one that is being created.
  std::vector<TokenReference> creators;
};

using TokenRecords = std::map<std::string, TokenRecord>;  // By name.

// Returns the records of values, by name, except those with a creator that values lacks.
TokenRecords select_unrevoked_tokens(const StoredValues& values);
Result<TokenRecords> read_unrevoked_tokens(KeyValueStore& store);

// salt has 32 hexadecimal digits. A repetition of a request thus derives the same token.
std::string derive_named_token(const std::string& secret, const std::string& name,
                               const std::string& salt);
// True if token is a result of derive_named_token(). It may have been revoked.
bool is_derived_token(const std::string& secret, const std::string& token);

}  // namespace pairstore
