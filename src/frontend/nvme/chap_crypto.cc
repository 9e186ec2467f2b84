#include "frontend/nvme/chap_crypto.h"

#include <openssl/bn.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/error.h"
#include "protocol/principal.h"

namespace pairstore::nvme {
namespace {

template <typename T, void (*kFree)(T*)>
struct Deleter {
  void operator()(T* object) const { kFree(object); }
};
template <typename T, void (*kFree)(T*)>
using OpensslPointer = std::unique_ptr<T, Deleter<T, kFree>>;
using BigNumber = OpensslPointer<BIGNUM, BN_clear_free>;

const unsigned char* get_input_pointer(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_output_pointer(MutableByteSpan bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

BigNumber parse_number(ByteSpan bytes) {
  return BigNumber(BN_bin2bn(get_input_pointer(bytes), static_cast<int>(bytes.size()), nullptr));
}

BigNumber load_prime(DhGroup group) {
  const std::string name = fmt::format("ffdhe{}", 1024 * (std::to_underlying(group) + 1));
  const OpensslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_from_name(nullptr, "DH", nullptr));
  EVP_PKEY* parameters = nullptr;
  BIGNUM* prime = nullptr;
  PAIRSTORE_CHECK(EVP_PKEY_paramgen_init(context.get()) == 1 &&
                  EVP_PKEY_CTX_set_group_name(context.get(), name.c_str()) == 1 &&
                  EVP_PKEY_paramgen(context.get(), &parameters) == 1 &&
                  EVP_PKEY_get_bn_param(parameters, OSSL_PKEY_PARAM_FFC_P, &prime) == 1);
  EVP_PKEY_free(parameters);
  return BigNumber(prime);
}

}  // namespace

Digest compute_sha256(ByteSpan data) {
  Digest digest{};
  SHA256(get_input_pointer(data), data.size(), get_output_pointer(digest));
  return digest;
}

Digest compute_hmac(ByteSpan key, std::initializer_list<ByteSpan> parts) {
  const Bytes message = concatenate_bytes(parts);
  Digest digest{};
  copy_into(digest, compute_hmac_sha256(view_as_text(key), message));
  return digest;
}

Bytes compute_dh_public_value(DhGroup group, ByteSpan private_key) {
  constexpr std::array kGenerator{std::byte{2}};
  return compute_dh_shared_secret(group, private_key, kGenerator).value_or(Bytes());
}

// The private key comes from Runtime and not from EVP_PKEY_keygen, so that simulations replay.
std::optional<Bytes> compute_dh_shared_secret(DhGroup group, ByteSpan private_key,
                                              ByteSpan peer_value) {
  const BigNumber prime = load_prime(group);
  const BigNumber base = parse_number(peer_value);
  const BigNumber limit(BN_dup(prime.get()));
  PAIRSTORE_CHECK(BN_sub_word(limit.get(), 1) == 1);
  if (BN_cmp(base.get(), BN_value_one()) <= 0 || BN_cmp(base.get(), limit.get()) >= 0) {
    return std::nullopt;
  }
  const OpensslPointer<BN_CTX, BN_CTX_free> context(BN_CTX_new());
  const BigNumber power(BN_new());
  PAIRSTORE_CHECK(BN_mod_exp_mont_consttime(power.get(), base.get(),
                                            parse_number(private_key).get(), prime.get(),
                                            context.get(), nullptr) == 1);
  const int size = BN_num_bytes(prime.get());
  Bytes result(static_cast<size_t>(size));
  BN_bn2binpad(power.get(), get_output_pointer(result), size);
  return result;
}

}  // namespace pairstore::nvme
