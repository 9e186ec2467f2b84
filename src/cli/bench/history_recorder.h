// Shared mode: records a history in the format of docs/formats/history.md.
#pragma once

#include <atomic>
#include <fstream>
#include <mutex>
#include <string>

#include "cli/bench/verifier.h"

namespace pairstore {

class HistoryFile {
 public:
  // Refuses to replace a file that is not a history.
  Status open(const std::string& path);
  // Thread-safe. A failure is reported by flush().
  void append_operation(uint32_t volume_index, const LoadRequest& request, uint64_t offset,
                        uint64_t length, uint64_t value);
  Status flush();

 private:
  std::string path_;
  std::mutex mutex_;
  std::ofstream output_;
};

// Allows concurrent writes to a block, and gives each a unique value. It detects damaged and
// misdirected sectors, and leaves the order of values to a linearizability checker.
class HistoryRecorder final : public Verifier {
 public:
  HistoryRecorder(uint64_t volume_key, uint32_t volume_index, HistoryFile& file)
      : Verifier(volume_key), volume_index_(volume_index), file_(file) {}

  // Turns some writes into writes of zeroes, and narrows some to part of their block.
  void begin_request(LoadRequest& request, FastRandom& random) override;
  Status end_request(const LoadRequest& request) override;
  [[nodiscard]] bool may_be_written(uint64_t /*offset*/, uint64_t /*length*/) const override {
    return true;
  }

 private:
  Status record_read(const LoadRequest& read);

  uint32_t volume_index_;
  HistoryFile& file_;
  std::atomic<uint64_t> last_value_ = 0;
};

}  // namespace pairstore
