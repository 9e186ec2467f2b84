// Uses the volumes "records" and "claimed" of the running cluster that PAIRSTORE_CONFIG names.
#include <gtest/gtest.h>
#include <pairstore/client.h>

#include <filesystem>
#include <future>
#include <thread>
#include <vector>

namespace pairstore {
namespace {

using Block = std::vector<std::byte>;
constexpr size_t kBlockSize = 4096;

// The Cluster is destroyed first, which the API allows.
std::unique_ptr<Volume> open_volume(const ClientOptions& options = {}) {
  const auto cluster = open_cluster(std::getenv("PAIRSTORE_CONFIG"), options).value();
  return cluster->open_volume("records").value();
}

void write_and_verify_block(Volume& volume, uint64_t block_index) {
  for (uint64_t round = 0; round < 100; ++round) {
    const Block expected(kBlockSize, static_cast<std::byte>(block_index + round));
    Block actual(kBlockSize);
    ASSERT_TRUE(volume.write(block_index * kBlockSize, expected));
    ASSERT_TRUE(volume.read(block_index * kBlockSize, actual));
    ASSERT_EQ(actual, expected);
  }
}

TEST(LibraryTest, ThreadsShareAVolume) {
  const auto volume = open_volume();
  std::vector<std::jthread> threads(8);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(write_and_verify_block, std::ref(*volume), index);
  }
}

TEST(LibraryTest, WritePastTheEndChangesNothing) {
  const auto volume = open_volume();
  ASSERT_TRUE(volume->zero(0, volume->get_size()));
  const Block data(256 * kBlockSize, std::byte{1});
  const uint64_t offset = volume->get_size() - data.size() + kBlockSize;
  EXPECT_EQ(volume->write(offset, data).error().code, ErrorCode::kOutOfRange);
  Block actual(kBlockSize, std::byte{2});
  ASSERT_TRUE(volume->read(offset, actual));
  EXPECT_EQ(actual, Block(kBlockSize));
}

TEST(LibraryTest, BlockingCallInACallbackFails) {
  std::promise<Status> nested_status;
  const auto volume = open_volume();
  volume->zero_async(0, kBlockSize,
                     [&](const Status&) { nested_status.set_value(volume->zero(0, kBlockSize)); });
  EXPECT_EQ(nested_status.get_future().get().error().code, ErrorCode::kFailedPrecondition);
}

TEST(LibraryTest, DestructionRunsEveryCallback) {
  const Block data(kBlockSize);
  int callback_count = 0;
  auto volume = open_volume();
  for (int count = 0; count < 2000; ++count) {
    volume->write_async(0, data, [&](const Status&) { ++callback_count; });
  }
  volume.reset();
  EXPECT_EQ(callback_count, 2000);
}

TEST(LibraryTest, SuccessorFencesItsPredecessorEvenAfterItCloses) {
  const auto predecessor = open_volume({.instance_name = "database"});
  ASSERT_TRUE(predecessor->zero(0, kBlockSize));
  ASSERT_TRUE(open_volume({.instance_name = "database"})->zero(0, kBlockSize));
  EXPECT_EQ(predecessor->zero(0, kBlockSize).error().code, ErrorCode::kFenced);
}

// The host files db1.toml and db2.toml are beside the cluster's directory.
Result<std::unique_ptr<Volume>> open_claimed_volume(const std::string& host_name, AttachMode mode) {
  const auto directory = std::filesystem::path(std::getenv("PAIRSTORE_CONFIG")).parent_path();
  const auto cluster = open_cluster(directory.parent_path() / (host_name + ".toml")).value();
  return cluster->open_volume("claimed", mode);
}

TEST(LibraryTest, ReadOnlyAttachLeavesTheClaimWithTheWriter) {
  const auto writer = open_claimed_volume("db1", AttachMode::kDefault).value();
  const auto reader = open_claimed_volume("db2", AttachMode::kReadOnly).value();
  const Block expected(kBlockSize, std::byte{1});
  ASSERT_TRUE(writer->write(0, expected));
  EXPECT_EQ(reader->zero(0, kBlockSize).error().code, ErrorCode::kReadOnly);
  Block actual(kBlockSize);
  ASSERT_TRUE(reader->read(0, actual));
  EXPECT_EQ(actual, expected);
}

TEST(LibraryTest, OnlyAForcedAttachTakesTheClaimAndFencesItsHolder) {
  const auto holder = open_claimed_volume("db1", AttachMode::kDefault).value();
  EXPECT_EQ(open_claimed_volume("db2", AttachMode::kDefault).error().code,
            ErrorCode::kReservationConflict);
  ASSERT_TRUE(holder->zero(0, kBlockSize));
  const Block expected(kBlockSize, std::byte{2});
  ASSERT_TRUE(open_claimed_volume("db2", AttachMode::kForced).value()->write(0, expected));
  EXPECT_FALSE(holder->zero(0, kBlockSize)) << "the fence outlasts the claim of db2";
  Block actual(kBlockSize);
  ASSERT_TRUE(holder->read(0, actual));
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace pairstore
