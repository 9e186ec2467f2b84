pairstore_add_library(manager_admin pairstore_protocol_api pairstore_ha pairstore_store_log pairstore_shelf_server
                      pairstore_host_client pairstore_telemetry_audit absl::time)
