pairstore_add_library(api pairstore_protocol nlohmann_json::nlohmann_json PkgConfig::httplib
                      pairstore_tls Threads::Threads)
