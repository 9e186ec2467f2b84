pairstore_add_library(audit pairstore_api absl::time)
