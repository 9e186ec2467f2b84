pairstore_add_library(telemetry_metrics pairstore_telemetry_http pairstore_shelf_server pairstore_store pairstore_runtime_linux
                      PkgConfig::prometheus)
