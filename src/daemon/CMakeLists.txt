pairstore_add_library(daemon pairstore_protocol pairstore_runtime_process pairstore_telemetry_audit
                      pairstore_telemetry_metrics absl::time)
