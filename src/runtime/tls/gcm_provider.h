// An OpenSSL provider of AES-128-GCM from libipsec-mb, which uses the vector AES instructions,
// unlike OpenSSL 3.0 (journal/0630-tls-cipher.md). It exists only on x86-64.
#pragma once

#include <openssl/core.h>

namespace pairstore {

// The provider's entry point. Its cipher supports what the TLS 1.3 record layer needs: for each
// message a new 12-byte nonce, one update with the associated data, any number of updates with
// data, and a 16-byte tag. Every other sequence of calls fails.
OSSL_provider_init_fn initialize_gcm_provider;

}  // namespace pairstore
