#include <sys/stat.h>

#include "runtime/periodic_timer.h"
#include "unit/runtime/linux/runtime_fixture.h"

namespace pairstore {
namespace {

using testing::HasSubstr;

constexpr uint64_t kBlockCount = 1024;

class FileSystemTest : public RuntimeFixture {
 protected:
  Status write_block(uint64_t block_index) {
    std::optional<Status> result;
    file_->write(block_index * kBlockSize, Bytes(kBlockSize), Durability::kDurable,
                 [&](Status status) { result = std::move(status); });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value();
  }

  std::string path_ = get_path("test.disk");
  std::unique_ptr<DiskFile> file_ =
      runtime_->open_disk_file(path_, kBlockCount* kBlockSize).value();
};

TEST_F(FileSystemTest, MoreWritesThanTheQueueDepthSurviveReopening) {
  Bytes expected;
  uint64_t success_count = 0;
  const auto count_success = [&](const Status& status) { success_count += status ? 1 : 0; };
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    const Bytes block(kBlockSize, static_cast<std::byte>(index % 251));
    file_->write(index * kBlockSize, block, Durability::kVolatile, count_success);
    append_bytes(expected, block);
  }
  ASSERT_TRUE(run_until([&] { return success_count == kBlockCount; }));
  file_->sync(count_success);
  ASSERT_TRUE(run_until([&] { return success_count == kBlockCount + 1; }));

  file_.reset();
  file_ = runtime_->open_disk_file(path_, kBlockSize).value();
  ASSERT_EQ(file_->get_size(), expected.size());
  Bytes actual;
  file_->read(0, expected.size(),
              [&](Result<ByteSpan> data) { actual = copy_bytes(data.value()); });
  ASSERT_TRUE(run_until([&] { return !actual.empty(); }));
  EXPECT_TRUE(actual == expected);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
}

TEST_F(FileSystemTest, NoCallbackRunsAfterOneDestroysTheFile) {
  int callback_count = 0;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    file_->write(index * kBlockSize, Bytes(kBlockSize), Durability::kVolatile, [&](const Status&) {
      file_.reset();
      ++callback_count;
    });
  }
  ASSERT_TRUE(run_until([&] { return !file_; }));
  run_for(std::chrono::milliseconds(10));
  EXPECT_EQ(callback_count, 1);
}

TEST_F(FileSystemTest, AllocatingSpaceFillsHolesAndKeepsData) {
  Bytes expected(file_->get_size());
  const auto block = std::span(expected).subspan(300 * kBlockSize, kBlockSize);
  std::ranges::fill(block, std::byte{7});
  bool is_written = false;
  file_->write(300 * kBlockSize, block, Durability::kVolatile,
               [&](const Status& status) { is_written = status.has_value(); });
  ASSERT_TRUE(run_until([&] { return is_written; }));

  file_->allocate_space();
  struct stat attributes{};
  ASSERT_EQ(stat(path_.c_str(), &attributes), 0);
  EXPECT_GE(attributes.st_blocks * S_BLKSIZE, attributes.st_size);
  Bytes actual;
  file_->read(0, expected.size(),
              [&](Result<ByteSpan> data) { actual = copy_bytes(data.value()); });
  ASSERT_TRUE(run_until([&] { return !actual.empty(); }));
  EXPECT_TRUE(actual == expected);
}

TEST_F(FileSystemTest, DiskFileIsExclusive) {
  const auto second_file = runtime_->open_disk_file(path_, kBlockSize);
  ASSERT_FALSE(second_file);
  EXPECT_EQ(second_file.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(second_file.error().message, HasSubstr("in use by another process"));
}

TEST_F(FileSystemTest, WriteToARemovedFileFails) {
  ASSERT_TRUE(write_block(0));
  std::filesystem::remove(path_);
  const Status status = write_block(0);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("removed"));
}

TEST_F(FileSystemTest, PathCheckFailsWhileTheFileIsRenamed) {
  // The monitor's thread does not wake the loop.
  const PeriodicTimer timer(*runtime_, std::chrono::milliseconds(10), [] {});
  EXPECT_TRUE(file_->check_path());
  std::filesystem::rename(path_, path_ + ".1");
  const auto replacement = runtime_->open_disk_file(path_, kBlockSize).value();
  ASSERT_TRUE(run_until([&] {
    const Status status = file_->check_path();
    return !status && status.error().message.contains("was replaced by another file");
  }));
  std::filesystem::rename(path_ + ".1", path_);
  EXPECT_TRUE(run_until([&] { return file_->check_path().has_value(); }));
}

TEST_F(FileSystemTest, TruncatedFileStaysFailedAndKeepsAWrongSize) {
  std::filesystem::resize_file(path_, kBlockSize);
  EXPECT_FALSE(write_block(0));
  EXPECT_FALSE(write_block(kBlockCount - 1));
  EXPECT_EQ(std::filesystem::file_size(path_), kBlockSize);
}

TEST_F(FileSystemTest, MappedRangeIsAllocatedAndPersistent) {
  const std::string path = get_path("journal");
  auto region = runtime_->map_file(path, kMiB, kMiB).value();
  struct stat attributes{};
  ASSERT_EQ(stat(path.c_str(), &attributes), 0);
  EXPECT_GE(attributes.st_blocks * kSectorSize, kMiB);
  region->get_bytes()[7] = std::byte{42};
  EXPECT_TRUE(region->sync(8));
  region = runtime_->map_file(path, 0, kMiB).value();  // Must not shrink the file.
  region = runtime_->map_file(path, 0, 2 * kMiB).value();
  EXPECT_EQ(region->get_bytes()[kMiB + 7], std::byte{42});
}

TEST_F(FileSystemTest, ErrorNamesThePathAndTheCause) {
  const auto region = runtime_->map_file(get_path("missing/journal"), 0, kMiB);
  ASSERT_FALSE(region);
  EXPECT_THAT(region.error().message, HasSubstr("missing/journal: No such file or directory"));
}

}  // namespace
}  // namespace pairstore
