pairstore_add_library(base fmt::fmt spdlog::spdlog PkgConfig::isal absl::flat_hash_map
                      absl::flat_hash_set absl::btree absl::inlined_vector absl::strings
                      nlohmann_json::nlohmann_json PkgConfig::xxhash)
