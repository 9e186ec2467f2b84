#include "shelf/server/read_only_disk_file.h"

#include <filesystem>
#include <map>

namespace pairstore {
namespace {

class ReadOnlyDiskFile final : public DiskFile {
 public:
  ReadOnlyDiskFile(Clock& clock, std::unique_ptr<DiskFile> file)
      : file_(std::move(file)), completion_timer_(clock.create_timer([this] {
          for (Callback<Status>& on_complete : std::exchange(completions_, {})) on_complete({});
        })) {}

  [[nodiscard]] uint64_t get_size() const override { return file_->get_size(); }
  [[nodiscard]] Status check_intact() const override { return file_->check_intact(); }

  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) override {
    file_->read(offset, length,
                [this, offset, length,
                 on_complete = std::move(on_complete)](Result<ByteSpan> data) mutable {
                  const auto end = written_blocks_.lower_bound(offset + length);
                  auto block = written_blocks_.lower_bound(offset);
                  Bytes merged;
                  if (data && block != end) {
                    merged = copy_bytes(*data);
                    for (; block != end; ++block) {
                      std::ranges::copy(block->second, &merged[block->first - offset]);
                    }
                    data = ByteSpan(merged);
                  }
                  on_complete(std::move(data));
                });
  }

  void write(uint64_t offset, ByteSpan data, Durability /*durability*/,
             Callback<Status> on_complete) override {
    for (size_t start = 0; start < data.size(); start += kBlockSize) {
      written_blocks_[offset + start] = copy_bytes(data.subspan(start, kBlockSize));
    }
    sync(std::move(on_complete));
  }

  void sync(Callback<Status> on_complete) override {
    completions_.push_back(std::move(on_complete));
    completion_timer_->start(Duration::zero());
  }

 private:
  std::unique_ptr<DiskFile> file_;
  std::map<uint64_t, Bytes> written_blocks_;  // By offset.
  std::vector<Callback<Status>> completions_;
  std::unique_ptr<Timer> completion_timer_;
};

}  // namespace

bool is_disk_file_present(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

Result<std::unique_ptr<DiskFile>> open_read_only_disk_file(Runtime& runtime,
                                                           const std::string& path) {
  if (!is_disk_file_present(path)) {
    return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  }
  auto file = runtime.open_disk_file(path, /*size_if_created=*/0);
  if (!file) return forward_error(file);
  return make_read_only_disk_file(runtime, std::move(*file));
}

std::unique_ptr<DiskFile> make_read_only_disk_file(Clock& clock, std::unique_ptr<DiskFile> file) {
  return std::make_unique<ReadOnlyDiskFile>(clock, std::move(file));
}

}  // namespace pairstore
