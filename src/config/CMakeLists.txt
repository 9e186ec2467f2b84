pairstore_add_library(config pairstore_runtime absl::time tomlplusplus::tomlplusplus)
