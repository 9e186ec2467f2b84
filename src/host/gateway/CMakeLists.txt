pairstore_add_library(host_gateway pairstore_host_nbd pairstore_runtime_process
                      pairstore_telemetry_metrics PkgConfig::netlink)
