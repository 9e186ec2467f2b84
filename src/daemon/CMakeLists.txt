pairstore_add_library(daemon pairstore_controller pairstore_metrics pairstore_shelf pairstore_uring
                      pairstore_audit pairstore_watchdog absl::time Threads::Threads)
