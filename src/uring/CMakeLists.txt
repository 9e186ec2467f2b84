pairstore_add_library(uring pairstore_io pairstore_tls PkgConfig::uring Threads::Threads)
