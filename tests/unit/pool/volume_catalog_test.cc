#include "pool/state/volume_catalog.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

class VolumeCatalogTest : public testing::Test {
 public:
  void create_volume(const std::string& name, uint64_t size_bytes = kMiB) {
    proto::Command::CreateVolume command;
    command.set_name(name);
    command.set_size_bytes(size_bytes);
    ASSERT_TRUE(catalog.create_volume(command));
  }

  static proto::Command::SnapshotSet make_snapshot_set(
      const std::vector<std::string>& volume_names) {
    proto::Command::SnapshotSet command;
    command.set_name("nightly");
    command.mutable_volume_names()->Assign(volume_names.begin(), volume_names.end());
    return command;
  }

  [[nodiscard]] const Volume& get_volume(const std::string& name) const {
    return catalog.get_volumes().at(name);
  }

  VolumeCatalog catalog;
};

TEST_F(VolumeCatalogTest, RefusesRangesOutsideTheVolume) {
  create_volume("data");
  const VolumeId volume_id = get_volume("data").id();
  EXPECT_TRUE(catalog.check_write_range(volume_id, kMiB - 512, 512));
  EXPECT_EQ(catalog.check_write_range(volume_id, kMiB - 512, 1024).error().code,
            ErrorCode::kOutOfRange);
  EXPECT_EQ(catalog.check_write_range(volume_id, -uint64_t{512}, 1024).error().code,
            ErrorCode::kOutOfRange);
  EXPECT_EQ(catalog.check_write_range(volume_id, 1, 512).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(VolumeCatalogTest, SnapshotOfSeveralVolumesIsAllOrNothing) {
  create_volume("data");
  create_volume("log");
  ASSERT_TRUE(catalog.create_snapshot(make_snapshot_set({"log"})));
  EXPECT_EQ(catalog.create_snapshot(make_snapshot_set({"data", "log"})).error().code,
            ErrorCode::kAlreadyExists);
  EXPECT_EQ(catalog.create_snapshot(make_snapshot_set({"data", "absent"})).error().code,
            ErrorCode::kNotFound);
  EXPECT_FALSE(catalog.get_volumes().contains("data@nightly"));
  EXPECT_EQ(catalog.restore_snapshot(make_snapshot_set({"log", "data"})).error().code,
            ErrorCode::kNotFound);
}

TEST_F(VolumeCatalogTest, SnapshotIsReadOnly) {
  create_volume("data");
  ASSERT_TRUE(catalog.create_snapshot(make_snapshot_set({"data"})));
  const VolumeId snapshot_id = get_volume("data@nightly").id();
  EXPECT_TRUE(catalog.check_read_range(snapshot_id, 0, 512));
  EXPECT_EQ(catalog.check_write_range(snapshot_id, 0, 512).error().code, ErrorCode::kReadOnly);
}

TEST_F(VolumeCatalogTest, RestoringARecreatedVolumeAdoptsTheSnapshotLineageAndSize) {
  create_volume("data", 2 * kMiB);
  ASSERT_TRUE(catalog.create_snapshot(make_snapshot_set({"data"})));
  proto::Command::DeleteVolume deletion;
  deletion.set_name("data");
  ASSERT_TRUE(catalog.delete_volume(deletion));
  create_volume("data");
  ASSERT_NE(get_volume("data").lineage_id(), get_volume("data@nightly").lineage_id());

  ASSERT_TRUE(catalog.restore_snapshot(make_snapshot_set({"data"})));
  EXPECT_EQ(get_volume("data").lineage_id(), get_volume("data@nightly").lineage_id());
  EXPECT_EQ(get_volume("data").size_bytes(), 2 * kMiB);
}

}  // namespace
}  // namespace pairstore
