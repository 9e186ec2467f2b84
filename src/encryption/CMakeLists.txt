pairstore_add_library(encryption pairstore_io OpenSSL::Crypto PkgConfig::gcrypt)
