#pragma once

#include <array>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace pairstore {

// The two AES-256 keys of XTS.
using PoolKey = std::array<uint64_t, 8>;

// Returns a new random PoolKey, wrapped (RFC 3394) with a key derived from master_key, which is
// the contents of the key file.
std::string generate_wrapped_pool_key(Runtime& runtime, std::string_view master_key);

// Returns a value that is equal for equal keys, and reveals no more than a wrapped key does.
std::string compute_key_fingerprint(std::string_view master_key);

// Fails with kPermissionDenied if wrapped_key was not made with master_key, in any encoding.
Result<PoolKey> unwrap_pool_key(std::string_view wrapped_key, std::string_view master_key);

// The key files that a controller has read since it started. It has several during a rotation.
struct MasterKeys {
  // The first of keys becomes the newest.
  void add_keys(const std::vector<std::string>& keys);
  // Tries every key.
  [[nodiscard]] Result<PoolKey> unwrap_key(std::string_view wrapped_key) const;
  // Returns the same pool key, wrapped with the newest key.
  [[nodiscard]] Result<std::string> rewrap_key(std::string_view wrapped_key) const;

  std::string newest;  // If it is empty, a new pool is not encrypted.
  std::vector<std::string> earlier;
};

}  // namespace pairstore
