pairstore_add_library(simulated_cluster pairstore_simulated_runtime pairstore_admin pairstore_client
                      pairstore_controller pairstore_shelf pairstore_watchdog)
