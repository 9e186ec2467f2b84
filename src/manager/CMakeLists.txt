pairstore_add_library(manager pairstore_daemon pairstore_manager_catalog pairstore_manager_console
                      pairstore_manager_moves pairstore_replication)
pairstore_add_source_directories(manager access routes)
