#include "store/stripes/erasure_code.h"

#include <isa-l/erasure_code.h>

namespace pairstore::stripes {
namespace {

// The layout of the tables depends on the release of ISA-L and on the CPU. This is its documented
// buffer size, so a table is only ever passed whole.
constexpr size_t kMaxTableBytesPerCoefficient = 32;
// A damaged row of a wide code is tried with thousands of source sets.
constexpr size_t kMaxDecodeTableCount = 1024;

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
  if (decode_tables_.size() > kMaxDecodeTableCount) decode_tables_.clear();
  Matrix& tables = decode_tables_[{sources.to_ullong(), target_column}];
  if (tables.empty()) {
    Matrix coefficients = compute_decode_row(sources, target_column);
    tables = compute_tables(coefficients, data_column_count_);
  }
  return tables;
}

// Each parity column in sources gives one equation for the missing data columns, so only a matrix
// of that size is inverted.
ErasureCode::Matrix ErasureCode::compute_decode_row(ColumnSet sources, size_t target_column) const {
  std::vector<size_t> missing_columns;
  std::vector<size_t> parity_columns;
  for (size_t column = 0; column < column_count_; ++column) {
    if (column < data_column_count_ && !sources[column]) missing_columns.push_back(column);
    if (column >= data_column_count_ && sources[column]) parity_columns.push_back(column);
  }
  const size_t size = missing_columns.size();
  Matrix coefficients(column_count_);
  if (sources[target_column]) {
    coefficients[target_column] = 1;
  } else {
    Matrix equations;
    for (const size_t parity_column : parity_columns) {
      for (const size_t column : missing_columns) {
        equations.push_back(generator_[(parity_column * data_column_count_) + column]);
      }
    }
    Matrix inverse(equations.size());
    const int result = gf_invert_matrix(equations.data(), inverse.data(), static_cast<int>(size));
    PAIRSTORE_CHECK(result == 0);
    const size_t row = std::ranges::find(missing_columns, target_column) - missing_columns.begin();
    for (size_t index = 0; index < size; ++index) {
      const size_t parity_column = parity_columns[index];
      const unsigned char factor = coefficients[parity_column] = inverse[(row * size) + index];
      for (size_t column = 0; column < data_column_count_; ++column) {
        coefficients[column] ^=
            gf_mul(factor, generator_[(parity_column * data_column_count_) + column]);
      }
    }
  }
  Matrix source_coefficients;
  for (size_t column = 0; column < column_count_; ++column) {
    if (sources[column]) source_coefficients.push_back(coefficients[column]);
  }
  return source_coefficients;
}

}  // namespace pairstore::stripes
