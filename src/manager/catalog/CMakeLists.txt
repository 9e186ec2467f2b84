pairstore_add_library(manager_catalog pairstore_manager_admin pairstore_manager_moves pairstore_protocol_api
                      pairstore_host_client pairstore_runtime_linux)
