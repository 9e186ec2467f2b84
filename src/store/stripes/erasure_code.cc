#include "store/stripes/erasure_code.h"

#include <isa-l/erasure_code.h>

namespace pairstore::stripes {
namespace {

// The layout of the tables depends on the release of ISA-L and on the CPU. This is its documented
// buffer size, so a table is only ever passed whole.
constexpr size_t kMaxTableBytesPerCoefficient = 32;

unsigned char** cast_pointers(std::byte** pointers) {
  return reinterpret_cast<unsigned char**>(pointers);
}

std::vector<unsigned char> compute_tables(std::span<unsigned char> matrix, size_t column_count) {
  std::vector<unsigned char> tables(matrix.size() * kMaxTableBytesPerCoefficient);
  ec_init_tables(static_cast<int>(column_count), static_cast<int>(matrix.size() / column_count),
                 matrix.data(), tables.data());
  return tables;
}

}  // namespace

ErasureCode::ErasureCode(size_t data_column_count, size_t column_count)
    : data_column_count_(data_column_count),
      column_count_(column_count),
      generator_(column_count * data_column_count) {
  gf_gen_cauchy1_matrix(generator_.data(), static_cast<int>(column_count),
                        static_cast<int>(data_column_count));
  encode_tables_ = compute_tables(
      std::span(generator_).subspan(data_column_count * data_column_count), data_column_count);
}

void ErasureCode::encode_parity(ColumnPointers columns, size_t length) {
  ec_encode_data(static_cast<int>(length), static_cast<int>(data_column_count_),
                 static_cast<int>(column_count_ - data_column_count_), encode_tables_.data(),
                 cast_pointers(columns.data()), cast_pointers(&columns[data_column_count_]));
}

void ErasureCode::decode_column(const ColumnPointers& columns, ColumnSet sources,
                                size_t target_column, MutableByteSpan output) {
  ColumnPointers inputs{};
  size_t input_count = 0;
  for (size_t column = 0; column < column_count_; ++column) {
    if (sources[column]) inputs[input_count++] = columns[column];
  }
  PAIRSTORE_CHECK(input_count == data_column_count_);
  PAIRSTORE_CHECK(target_column < data_column_count_);
  std::byte* destination = output.data();
  ec_encode_data(static_cast<int>(output.size()), static_cast<int>(data_column_count_), 1,
                 get_decode_tables(sources, target_column).data(), cast_pointers(inputs.data()),
                 cast_pointers(&destination));
}

ErasureCode::Matrix& ErasureCode::get_decode_tables(ColumnSet sources, size_t target_column) {
  Matrix& tables = decode_tables_[{sources.to_ullong(), target_column}];
  if (!tables.empty()) return tables;
  Matrix source_rows;
  for (size_t column = 0; column < column_count_; ++column) {
    const auto row = generator_.begin() + (column * data_column_count_);
    if (sources[column]) source_rows.insert(source_rows.end(), row, row + data_column_count_);
  }
  Matrix inverse(source_rows.size());
  const int result =
      gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(data_column_count_));
  PAIRSTORE_CHECK(result == 0);
  tables = compute_tables(
      std::span(inverse).subspan(target_column * data_column_count_, data_column_count_),
      data_column_count_);
  return tables;
}

}  // namespace pairstore::stripes
