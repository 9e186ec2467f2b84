pairstore_add_library(metrics pairstore_http pairstore_shelf pairstore_store pairstore_uring
                      PkgConfig::prometheus)
