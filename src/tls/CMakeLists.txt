pairstore_add_library(tls pairstore_config OpenSSL::SSL)
