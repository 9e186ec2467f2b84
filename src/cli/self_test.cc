#include "cli/self_test.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/crc32c.h"
#include "base/sector_checksum.h"
#include "pool/encryption/block_cipher.h"
#include "store/stripes/erasure_code.h"

namespace pairstore {
namespace {

// Every byte value occurs, in an order that depends on seed.
Bytes make_test_block(size_t seed) {
  Bytes block(kBlockSize);
  for (size_t index = 0; index < block.size(); ++index) {
    block[index] = static_cast<std::byte>((index * ((2 * seed) + 1)) + (index >> 8U) + seed);
  }
  return block;
}

uint32_t compute_crc32c_bitwise(ByteSpan data) {
  constexpr uint32_t kPolynomial = 0x82F63B78;
  uint32_t crc = ~0U;
  for (const std::byte value : data) {
    crc ^= std::to_integer<uint32_t>(value);
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1U) ^ ((crc & 1U) * kPolynomial);
  }
  return ~crc;
}

bool is_crc_correct() {
  const Bytes block = make_test_block(0);
  // The library has a code path for each range of lengths.
  const auto is_correct_for_length = [&block](size_t length) {
    const ByteSpan data = ByteSpan(block).last(length);
    const uint32_t expected = compute_crc32c_bitwise(data);
    const uint32_t prefix_crc = compute_crc32c(data.first(length / 3));
    return compute_crc32c(data) == expected &&
           compute_crc32c(data.subspan(length / 3), prefix_crc) == expected;
  };
  return compute_crc32c(view_as_bytes(std::string_view("123456789"))) == 0xE3069283 &&
         std::ranges::all_of(std::array<size_t, 6>{7, 32, 203, 512, 4092, kBlockSize},
                             is_correct_for_length);
}

// The expected value is that of xxHash 0.8.1 without vector instructions.
bool is_xxh3_correct() {
  return compute_data_checksum(SectorChecksum::kXxh3, make_test_block(0)) == 0xCB376B38;
}

// Vector 10 of IEEE 1619, whose plaintext is continued to a whole block. The CRC is that of
// OpenSSL's result.
bool is_cipher_correct() {
  constexpr uint64_t kBlockIndex = 0xFF;
  const std::string key_bytes = absl::HexStringToBytes(
      "2718281828459045235360287471352662497757247093699959574966967627"
      "3141592653589793238462643383279502884197169399375105820974944592");
  ByteSpan key_input = view_as_bytes(key_bytes);
  BlockCipher cipher(consume_struct<PoolKey>(key_input));
  Bytes plaintext(kBlockSize);
  for (size_t index = 0; index < kBlockSize; ++index) {
    plaintext[index] = static_cast<std::byte>(index);
  }
  Bytes block(kBlockSize);
  cipher.encrypt_sectors(/*lineage_id=*/0, kBlockIndex * kBlockSize, plaintext, block);
  const bool is_encryption_correct =
      absl::BytesToHexString(std::string(view_as_text(ByteSpan(block).first(16)))) ==
          "1c3b3a102f770386e4836c99e370cf9b" &&
      compute_crc32c_bitwise(block) == 0x63151D95;
  cipher.decrypt_blocks(/*lineage_id=*/0, kBlockIndex, block);
  return is_encryption_correct && block == plaintext;
}

// In GF(2^8) with ISA-L's polynomial.
uint8_t multiply_in_field(unsigned first, unsigned second) {
  constexpr unsigned kPolynomial = 0x11D;
  unsigned product = 0;
  for (; second != 0; second >>= 1U) {
    product ^= (second & 1U) * first;
    first = (first << 1U) ^ ((first >> 7U) * kPolynomial);
  }
  return static_cast<uint8_t>(product);
}

// The Cauchy code: data column j has the coefficient 1 / (parity_column xor j).
Bytes compute_parity_bytewise(std::span<const Bytes> data_columns, size_t parity_column) {
  Bytes parity(kBlockSize);
  for (size_t column = 0; column < data_columns.size(); ++column) {
    std::array<std::byte, 256> quotients{};
    for (unsigned value = 0; value < quotients.size(); ++value) {
      quotients[multiply_in_field(value, parity_column ^ column)] = static_cast<std::byte>(value);
    }
    for (size_t index = 0; index < kBlockSize; ++index) {
      parity[index] ^= quotients[std::to_integer<size_t>(data_columns[column][index])];
    }
  }
  return parity;
}

// Encodes one row, and decodes each data column from every sufficient set of other columns.
bool is_erasure_code_correct(size_t data_column_count, size_t column_count) {
  stripes::ErasureCode code(data_column_count, column_count);
  std::vector<Bytes> columns(column_count);
  stripes::ColumnPointers pointers{};
  for (size_t column = 0; column < column_count; ++column) {
    columns[column] = make_test_block(column);
    pointers[column] = columns[column].data();
  }
  code.encode_parity(pointers, kBlockSize);
  const auto data_columns = std::span(columns).first(data_column_count);
  for (size_t column = data_column_count; column < column_count; ++column) {
    if (columns[column] != compute_parity_bytewise(data_columns, column)) return false;
  }
  Bytes output(kBlockSize);
  for (uint64_t mask = 0; mask < (uint64_t{1} << column_count); ++mask) {
    const stripes::ColumnSet sources(mask);
    if (sources.count() != data_column_count) continue;
    for (size_t column = 0; column < data_column_count; ++column) {
      if (sources[column]) continue;
      code.decode_column(pointers, sources, column, output);
      if (output != columns[column]) return false;
    }
  }
  return true;
}

std::unexpected<Error> make_self_test_error(std::string_view subject, std::string_view library) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "self-test failed: {} gives a wrong result on this machine, and would damage "
                    "data; install another release of {}, or test the machine's CPU and memory",
                    subject, library);
}

}  // namespace

Status run_self_tests() {
  if (!is_crc_correct()) return make_self_test_error("CRC32C", "ISA-L");
  if (!is_xxh3_correct()) return make_self_test_error("XXH3", "xxHash");
  if (!is_cipher_correct()) return make_self_test_error("AES-256-XTS", "libgcrypt");
  for (size_t parity_count = 1; parity_count <= kMaxColumnsPerShelf; ++parity_count) {
    for (size_t data_count = parity_count; data_count <= kShelfMajority * parity_count;
         ++data_count) {
      const size_t column_count = data_count + parity_count;
      // A metadata segment can have one data column less.
      for (size_t count = data_count; count > 0 && count + 1 >= data_count; --count) {
        if (is_erasure_code_correct(count, column_count)) continue;
        return make_self_test_error(
            fmt::format("the {}+{} erasure code", count, column_count - count), "ISA-L");
      }
    }
  }
  return {};
}

}  // namespace pairstore
