#pragma once

#include <bitset>
#include <map>

#include "store/stripes/segment_array.h"

namespace pairstore::stripes {

using ColumnSet = std::bitset<kMaxColumnCount>;
using ColumnPointers = std::array<std::byte*, kMaxColumnCount>;

// A systematic Cauchy Reed-Solomon code: any data_column_count columns determine all others.
class ErasureCode {
 public:
  ErasureCode(size_t data_column_count, size_t column_count);

  // Computes length bytes of each parity column from the data columns.
  void encode_parity(ColumnPointers columns, size_t length);

  // Computes one data column. sources has exactly data_column_count members.
  void decode_column(const ColumnPointers& columns, ColumnSet sources, size_t target_column,
                     MutableByteSpan output);

 private:
  using Matrix = std::vector<unsigned char>;

  // Returns ISA-L's multiplication tables of the matrix row that maps sources to target_column.
  Matrix& get_decode_tables(ColumnSet sources, size_t target_column);
  [[nodiscard]] Matrix compute_decode_row(ColumnSet sources, size_t target_column) const;

  size_t data_column_count_;
  size_t column_count_;
  Matrix generator_;
  Matrix encode_tables_;
  std::map<std::pair<uint64_t, size_t>, Matrix> decode_tables_;  // By sources and target column.
};

}  // namespace pairstore::stripes
