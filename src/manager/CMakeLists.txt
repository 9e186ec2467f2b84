pairstore_add_library(manager pairstore_catalog pairstore_console pairstore_daemon
                      pairstore_migration)
