pairstore_add_library(config pairstore_io absl::time tomlplusplus::tomlplusplus)
