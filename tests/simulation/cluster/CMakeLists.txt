pairstore_add_library(simulated_cluster pairstore_simulated_runtime pairstore_manager_admin pairstore_host_client
                      pairstore_controller pairstore_shelf_server pairstore_ha_watchdog)
