pairstore_add_library(pool pairstore_pool_encryption pairstore_journal pairstore_store
                      nlohmann_json::nlohmann_json)
pairstore_add_source_directories(pool access moves protection replicas requests space state)
