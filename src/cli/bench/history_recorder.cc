#include "cli/bench/history_recorder.h"

#include <filesystem>
#include <system_error>

namespace pairstore {
namespace {

constexpr std::string_view kHeaderLine = "pairstore-history 1";
constexpr double kZeroWriteFraction = 1.0 / 16;
constexpr double kPartialWriteFraction = 1.0 / 8;

bool holds_other_data(const std::string& path) {
  std::error_code ignored_error;
  if (!std::filesystem::is_regular_file(path, ignored_error)) return false;
  std::string first_line;
  return std::getline(std::ifstream(path), first_line) && first_line != kHeaderLine;
}

}  // namespace

Status HistoryFile::open(const std::string& path) {
  if (holds_other_data(path)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' exists and is not a history file; choose another path", path);
  }
  path_ = path;
  output_.open(path);
  output_ << kHeaderLine << '\n';
  return flush();
}

void HistoryFile::append_operation(uint32_t volume_index, const LoadRequest& request,
                                   uint64_t offset, uint64_t length, uint64_t value) {
  const std::string line = fmt::format(
      "{} {} {} {} {} {} {} {}\n", request.is_write ? "write" : "read", request.host_index,
      volume_index, offset / kSectorSize, length / kSectorSize, value,
      request.send_time.time_since_epoch().count(),
      request.success_time ? std::to_string(request.success_time->time_since_epoch().count())
                           : "unknown");
  const std::scoped_lock lock(mutex_);
  output_ << line;
}

Status HistoryFile::flush() {
  if (output_.flush()) return {};
  return make_error(ErrorCode::kIoError,
                    "cannot write the history file '{}'; check its directory and the free space",
                    path_);
}

void HistoryRecorder::begin_request(LoadRequest& request, FastRandom& random) {
  if (!request.is_write) return;
  request.value = random.generate_fraction() < kZeroWriteFraction ? 0 : ++last_value_;
  if (random.generate_fraction() < kPartialWriteFraction) {
    const uint64_t sector_count = request.length / kSectorSize;
    const uint64_t skipped_count = random.generate_below(sector_count);
    request.offset += skipped_count * kSectorSize;
    request.length = (1 + random.generate_below(sector_count - skipped_count)) * kSectorSize;
  }
}

Status HistoryRecorder::end_request(const LoadRequest& request) {
  if (!request.is_write) return request.success_time ? record_read(request) : Status();
  file_.append_operation(volume_index_, request, request.offset, request.length, request.value);
  return {};
}

// Appends one operation for each run of sectors with the same value.
Status HistoryRecorder::record_read(const LoadRequest& read) {
  const uint64_t end_offset = read.offset + read.length;
  uint64_t run_offset = read.offset;
  uint64_t run_value = 0;
  for (uint64_t offset = read.offset; offset < end_offset; offset += kSectorSize) {
    const Result<uint64_t> value = decode_value(read, offset);
    if (!value) return forward_error(value);
    if (offset > run_offset && *value != run_value) {
      file_.append_operation(volume_index_, read, run_offset, offset - run_offset, run_value);
      run_offset = offset;
    }
    run_value = *value;
  }
  file_.append_operation(volume_index_, read, run_offset, end_offset - run_offset, run_value);
  return {};
}

}  // namespace pairstore
