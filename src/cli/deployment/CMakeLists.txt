pairstore_add_library(cli_deployment pairstore_config_certificates pairstore_protocol_api
                      pairstore_runtime_process)
