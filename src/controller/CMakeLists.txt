pairstore_add_library(controller pairstore_frontend_native pairstore_frontend_nvme pairstore_ha
                      pairstore_frontend_iscsi pairstore_replication pairstore_telemetry_events)
