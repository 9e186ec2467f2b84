pairstore_add_library(controller pairstore_frontend_native pairstore_frontend_nvme pairstore_ha
                      pairstore_telemetry_events)
