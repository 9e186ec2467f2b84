#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"
#include "cli/bench/fast_random.h"

namespace pairstore {

// One read or write of the load generator.
struct LoadRequest {
  bool is_write = false;
  bool is_scan = false;  // A read for Verifier::record_kept_data().
  uint32_t host_index = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  // For a write, its SectorLabel::value, or 0 to write zeroes. For a read, private to the Verifier.
  uint64_t value = 0;
  TimePoint send_time;
  std::optional<TimePoint> success_time;  // Absent if the request failed.
  Bytes buffer;                           // At least length bytes, while a Verifier has it.
  Callback<bool> on_complete;  // Consumed by each send. The argument is false after an error.

  [[nodiscard]] MutableByteSpan get_data() { return std::span(buffer).first(length); }
};

// Chooses the values written to one volume, and checks what reads return. The value 0 is a sector's
// initial contents: zeroes, or kept data. Thread-safe.
class Verifier {
 public:
  // kept_size_bytes is 0 if the volume starts as zeroes. Otherwise record_kept_data() must cover
  // that range before any other request begins.
  explicit Verifier(uint64_t volume_key, uint64_t kept_size_bytes = 0)
      : volume_key_(volume_key), kept_checksums_(kept_size_bytes / kSectorSize) {}
  virtual ~Verifier() = default;

  // request covers whole blocks. Sets its value, and may change the range of a one-block write.
  virtual void begin_request(LoadRequest& request, FastRandom& random) = 0;
  // Returns kCorruption if request is a read that returned wrong data.
  virtual Status end_request(const LoadRequest& request) = 0;
  // False if no write to these whole blocks has begun.
  [[nodiscard]] virtual bool may_be_written(uint64_t offset, uint64_t length) const = 0;

  // For the data of later writes. See fill_sectors().
  void set_redundancy(uint32_t redundancy) { redundancy_ = redundancy; }
  void fill_buffer(LoadRequest& write) const;
  // Takes the data of a successful read as initial contents. Returns kCorruption if it includes a
  // sector that an earlier run wrote to another offset.
  Status record_kept_data(const LoadRequest& read);

 protected:
  // Returns the value that read returned for the sector at volume_offset. Fails if
  // the sector is damaged or belongs to another offset, volume or run.
  [[nodiscard]] Result<uint64_t> decode_value(const LoadRequest& read,
                                              uint64_t volume_offset) const;

 private:
  uint64_t volume_key_;
  uint32_t redundancy_ = 0;
  std::vector<uint32_t> kept_checksums_;  // Of each sector's initial contents.
};

}  // namespace pairstore
