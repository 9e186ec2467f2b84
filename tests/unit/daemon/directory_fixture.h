#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace pairstore {

class DirectoryFixture : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  static std::string read_file(const std::string& path) {
    std::string contents;
    std::getline(std::ifstream(path), contents, '\0');
    return contents;
  }

  std::string directory_ = testing::TempDir() + "pairstore-daemon-XXXXXX";
};

}  // namespace pairstore
