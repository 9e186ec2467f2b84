pairstore_add_library(runtime_tls pairstore_runtime OpenSSL::SSL)
