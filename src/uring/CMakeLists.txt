pairstore_add_library(uring pairstore_io PkgConfig::uring Threads::Threads)
