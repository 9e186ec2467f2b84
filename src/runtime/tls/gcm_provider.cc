#include "runtime/tls/gcm_provider.h"

#ifdef PAIRSTORE_HAS_IPSEC_MB

// Without LINUX, the header omits the alignment of gcm_key_data.
#define LINUX
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#undef LINUX
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>
#include <array>
#include <new>
#include <string_view>
#include <utility>

namespace pairstore {
namespace {

constexpr size_t kGcmKeySize = 16;
constexpr size_t kGcmNonceSize = 12;
constexpr size_t kGcmTagSize = 16;

static_assert(alignof(gcm_key_data) == 64);

// The state of one EVP_CIPHER_CTX, as provider-cipher(7) describes it.
class GcmCipher {
 public:
  // The GCM functions of library keep their state in their arguments, so threads may share it.
  explicit GcmCipher(const IMB_MGR& library) : library_(library) {}
  GcmCipher(const GcmCipher&) = delete;
  GcmCipher& operator=(const GcmCipher&) = delete;
  ~GcmCipher() {
    OPENSSL_cleanse(&key_, sizeof(key_));
    OPENSSL_cleanse(&message_, sizeof(message_));
    OPENSSL_cleanse(nonce_.data(), nonce_.size());
  }

  // A null key keeps the previous one. A nonce is never kept, so that none is used twice.
  bool initialize(bool is_encrypting, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                  size_t nonce_size) {
    is_encrypting_ = is_encrypting;
    state_ = State::kNeedsNonce;
    has_tag_ = false;
    if (key != nullptr) {
      has_key_ = key_size == kGcmKeySize;
      if (!has_key_) return false;
      IMB_AES128_GCM_PRE(&library_, key, &key_);
    }
    if (nonce == nullptr) return true;
    if (!has_key_ || nonce_size != kGcmNonceSize) return false;
    std::copy_n(nonce, kGcmNonceSize, nonce_.begin());
    state_ = State::kNeedsAssociatedData;
    return true;
  }

  bool start_message(const uint8_t* associated_data, size_t size) {
    if (state_ != State::kNeedsAssociatedData) return false;
    IMB_AES128_GCM_INIT(&library_, &key_, &message_, nonce_.data(), associated_data, size);
    state_ = State::kAcceptsData;
    return true;
  }

  bool transform_data(uint8_t* output, const uint8_t* input, size_t size) {
    if (state_ != State::kAcceptsData) return false;
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_UPDATE(&library_, &key_, &message_, output, input, size);
    } else {
      IMB_AES128_GCM_DEC_UPDATE(&library_, &key_, &message_, output, input, size);
    }
    return true;
  }

  // Computes the tag of an encrypted message, or verifies that of a decrypted one.
  bool finish_message() {
    if (std::exchange(state_, State::kNeedsNonce) != State::kAcceptsData) return false;
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_FINALIZE(&library_, &key_, &message_, tag_.data(), tag_.size());
      has_tag_ = true;
      return true;
    }
    std::array<uint8_t, kGcmTagSize> expected_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(&library_, &key_, &message_, expected_tag.data(), kGcmTagSize);
    const bool is_equal = CRYPTO_memcmp(expected_tag.data(), tag_.data(), kGcmTagSize) == 0;
    OPENSSL_cleanse(expected_tag.data(), kGcmTagSize);
    return std::exchange(has_tag_, false) && is_equal;
  }

  bool get_tag(OSSL_PARAM& parameter) const {
    return is_encrypting_ && has_tag_ && parameter.data_size == kGcmTagSize &&
           OSSL_PARAM_set_octet_string(&parameter, tag_.data(), tag_.size()) == 1;
  }

  bool set_tag(const OSSL_PARAM& parameter) {
    void* destination = tag_.data();
    has_tag_ = !is_encrypting_ && parameter.data_size == kGcmTagSize &&
               OSSL_PARAM_get_octet_string(&parameter, &destination, kGcmTagSize, nullptr) == 1;
    return has_tag_;
  }

 private:
  enum class State : uint8_t { kNeedsNonce, kNeedsAssociatedData, kAcceptsData };

  gcm_key_data key_{};
  gcm_context_data message_{};
  const IMB_MGR& library_;
  std::array<uint8_t, kGcmNonceSize> nonce_{};
  std::array<uint8_t, kGcmTagSize> tag_{};
  State state_ = State::kNeedsNonce;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

GcmCipher& get_cipher(void* context) { return *static_cast<GcmCipher*>(context); }

void* create_cipher(void* provider) {
  return new (std::nothrow) GcmCipher(*static_cast<const IMB_MGR*>(provider));
}

void destroy_cipher(void* context) { delete static_cast<GcmCipher*>(context); }

// OpenSSL requires that a provider ignores the parameters that it does not know.
bool get_constant(OSSL_PARAM& parameter) {
  static constexpr std::array<std::pair<std::string_view, size_t>, 7> kConstants{{
      {OSSL_CIPHER_PARAM_IVLEN, kGcmNonceSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kGcmKeySize},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kGcmTagSize},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  }};
  for (const auto& [name, value] : kConstants) {
    if (name == parameter.key) return OSSL_PARAM_set_size_t(&parameter, value) == 1;
  }
  return true;
}

bool has_name(const OSSL_PARAM& parameter, std::string_view name) { return parameter.key == name; }

// Returns 1 if visit returns true for each element of parameters, which may be null.
template <typename Parameter, typename Visitor>
int visit_parameters(Parameter* parameters, const Visitor& visit) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!visit(*parameters)) return 0;
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  return visit_parameters(parameters, get_constant);
}

int get_cipher_parameters(void* context, OSSL_PARAM* parameters) {
  return visit_parameters(parameters, [context](OSSL_PARAM& parameter) {
    return has_name(parameter, OSSL_CIPHER_PARAM_AEAD_TAG) ? get_cipher(context).get_tag(parameter)
                                                           : get_constant(parameter);
  });
}

int set_cipher_parameters(void* context, const OSSL_PARAM* parameters) {
  return visit_parameters(parameters, [context](const OSSL_PARAM& parameter) {
    if (has_name(parameter, OSSL_CIPHER_PARAM_AEAD_TAG)) {
      return get_cipher(context).set_tag(parameter);
    }
    size_t nonce_size = 0;
    return !has_name(parameter, OSSL_CIPHER_PARAM_AEAD_IVLEN) ||
           (OSSL_PARAM_get_size_t(&parameter, &nonce_size) == 1 && nonce_size == kGcmNonceSize);
  });
}

template <bool kIsEncrypting>
int initialize_cipher(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t nonce_size, const OSSL_PARAM* parameters) {
  if (!get_cipher(context).initialize(kIsEncrypting, key, key_size, nonce, nonce_size)) return 0;
  return set_cipher_parameters(context, parameters);
}

// A null output marks input as associated data.
int update_cipher(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t input_size) {
  *output_size = input_size;
  GcmCipher& cipher = get_cipher(context);
  if (output == nullptr) return static_cast<int>(cipher.start_message(input, input_size));
  return static_cast<int>(output_capacity >= input_size &&
                          cipher.transform_data(output, input, input_size));
}

int finish_cipher(void* context, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  return static_cast<int>(get_cipher(context).finish_message());
}

template <typename Function>
OSSL_DISPATCH make_dispatch(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation_id, int* is_uncacheable) {
  static const std::array functions{
      make_dispatch<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT,
                                                      initialize_cipher<true>),
      make_dispatch<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT,
                                                      initialize_cipher<false>),
      make_dispatch<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_dispatch<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS,
                                                    get_algorithm_parameters),
      make_dispatch<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS,
                                                        get_cipher_parameters),
      make_dispatch<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS,
                                                        set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array algorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=pairstore", functions.data()},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

void destroy_provider(void* provider) { free_mb_mgr(static_cast<IMB_MGR*>(provider)); }

}  // namespace

int initialize_gcm_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*imports*/,
                            const OSSL_DISPATCH** exports, void** provider) {
  static const std::array functions{
      make_dispatch<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION,
                                                           query_algorithms),
      make_dispatch<OSSL_FUNC_provider_teardown_fn>(OSSL_FUNC_PROVIDER_TEARDOWN, destroy_provider),
      OSSL_DISPATCH{}};
  IMB_MGR* library = alloc_mb_mgr(0);
  if (library == nullptr) return 0;
  // Fails on a CPU without AES-NI, or if the library's known-answer tests fail.
  init_mb_mgr_auto(library, nullptr);
  if (imb_get_errno(library) != 0) {
    free_mb_mgr(library);
    return 0;
  }
  *exports = functions.data();
  *provider = library;
  return 1;
}

}  // namespace pairstore

#endif
