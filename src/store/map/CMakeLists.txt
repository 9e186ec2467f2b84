pairstore_add_library(store_map pairstore_store_tree Boost::headers PkgConfig::lz4)
