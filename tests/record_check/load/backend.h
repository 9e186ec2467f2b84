// The interface of the four protocols.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "record_check/checker/record_format.h"
#include "record_check/load/load_options.h"
#include "record_check/load/record_writer.h"

namespace pairstore::record_check {

inline constexpr size_t kSectorSize = 512;

struct Request {
  RequestKind kind = RequestKind::kRead;
  uint64_t first_sector = 0;
  uint32_t sector_count = 0;
  // For kCompareAndWrite, the expected data and then the new data.
  std::span<uint8_t> data;
  std::vector<uint64_t> values;  // Set by kBlockStatus: 0 or kUnknownValue for each sector.
};

struct BackendLimits {
  uint32_t max_sector_count = 8192;
  uint32_t max_compare_sector_count = 0;
  bool has_block_status = false;
};

class Backend {
 public:
  virtual ~Backend() = default;

  [[nodiscard]] virtual BackendLimits get_limits() const = 0;
  // Makes one attempt, and records the details of an error. Thread-safe.
  virtual Outcome execute_request(Request& request) = 0;
};

std::unique_ptr<Backend> create_native_backend(const LoadOptions& options,
                                               const RecordWriter& record);
std::unique_ptr<Backend> create_nbd_backend(const LoadOptions& options, const RecordWriter& record);
std::unique_ptr<Backend> create_nvme_backend(const LoadOptions& options,
                                             const RecordWriter& record);
std::unique_ptr<Backend> create_iscsi_backend(const LoadOptions& options,
                                              const RecordWriter& record);

}  // namespace pairstore::record_check
