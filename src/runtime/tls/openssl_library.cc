#include "runtime/tls/openssl_library.h"

#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/provider.h>

#include "base/error.h"
#include "runtime/tls/gcm_provider.h"

namespace pairstore {

OSSL_LIB_CTX* get_openssl_library() {
  // Never freed, because an application can exit while the library's thread runs.
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* result = OSSL_LIB_CTX_new();
    PAIRSTORE_CHECK(result != nullptr && OSSL_PROVIDER_load(result, "default") != nullptr);
#ifdef PAIRSTORE_HAS_IPSEC_MB
    PAIRSTORE_CHECK(OSSL_PROVIDER_add_builtin(result, "pairstore", initialize_gcm_provider) == 1);
    // If the provider rejects this CPU, the optional property query selects OpenSSL's cipher.
    if (OSSL_PROVIDER_load(result, "pairstore") == nullptr) ERR_clear_error();
#endif
    return result;
  }();
  return library;
}

}  // namespace pairstore
