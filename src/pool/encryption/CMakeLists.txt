pairstore_add_library(pool_encryption pairstore_runtime OpenSSL::Crypto PkgConfig::gcrypt)
