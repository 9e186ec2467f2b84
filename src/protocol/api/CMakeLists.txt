pairstore_add_library(protocol_api pairstore_protocol nlohmann_json::nlohmann_json PkgConfig::httplib
                      pairstore_runtime_tls Threads::Threads)
