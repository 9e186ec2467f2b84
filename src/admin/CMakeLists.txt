pairstore_add_library(admin pairstore_api pairstore_ha pairstore_log_store pairstore_shelf
                      absl::time)
