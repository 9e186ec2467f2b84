#include "config/config_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/secret_text.h"
#include "config/settings_table.h"
#include "config/topology.h"

namespace pairstore {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kValidFile = R"(version = 1
[giveback]
automatic = false
[[pairs]]
name = "site"
journal_size = "64M"
controllers = [{name = "a", address = ":7000", link_address = ":7002"},
               {name = "b", address = ":7004", link_address = ":7006", directory = "/srv/b/"}]
shelves = [{name = "s0", address = 7008, directory = "disks/../s0"},
           {name = "s1", address = 7010},
           {name = "s2", address = 7012}]
pools = [{name = "p0", home_owner = "a", capacity = "1G"},
         {name = "p1", home_owner = "b", capacity = "2G", data_disk_size = "3G"}]
)";

class ConfigFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "config_test.XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
    std::ofstream(directory_ / "secret") << "0123456789abcdef\r\n";
    fs::permissions(directory_ / "secret", fs::perms::owner_read | fs::perms::owner_write);
  }
  void TearDown() override { fs::remove_all(directory_); }

  Result<ClusterConfig> load_text(const std::string& text) {
    std::ofstream(directory_ / "cluster.toml") << text;
    return load_cluster_config(directory_ / "cluster.toml");
  }

  std::string get_load_error(const std::string& text) {
    const Result<ClusterConfig> config = load_text(text);
    return config ? "" : config.error().message;
  }

  fs::path directory_;
};

TEST_F(ConfigFileTest, SecretIgnoresOnlyALeadingByteOrderMark) {
  const std::string secret = "0123456789abcdef";
  for (const std::string& contents : list_marked_encodings(secret)) {
    std::ofstream(directory_ / "secret") << contents;
    EXPECT_EQ(load_text(kValidFile).value().secret, secret);
  }
  std::ofstream(directory_ / "secret") << "\n\xEF\xBB\xBF" << secret;
  EXPECT_EQ(load_text(kValidFile).value().secret, "\xEF\xBB\xBF" + secret);
}

TEST_F(ConfigFileTest, ReadsAVersionedLineAndWritesAPlainKey) {
  ClusterConfig config = load_text(kValidFile).value();
  config.pairs[0].controllers[0].iscsi_address = {.host = "127.0.0.1", .port = 7020};
  config.pairs[0].controllers[1].iscsi_address = {.host = "127.0.0.1", .port = 7030};
  const std::string text = format_cluster_config(config, directory_);
  EXPECT_THAT(text, testing::Not(HasSubstr("#")));
  const std::string versioned_text =
      absl::StrReplaceAll(text, {{"\niscsi_address", "\n#@since-0.2 iscsi_address"}});
  ASSERT_NE(versioned_text, text);
  EXPECT_EQ(format_cluster_config(load_text(versioned_text).value(), directory_), text);
}

TEST_F(ConfigFileTest, AppliesDefaultsAndResolvesPathsAgainstTheFile) {
  const ClusterConfig config = load_text(kValidFile).value();
  EXPECT_EQ(config.secret, "0123456789abcdef");
  EXPECT_FALSE(config.settings.giveback.automatic);
  EXPECT_EQ(config.settings.giveback.stable_period, Settings().giveback.stable_period);
  const PairConfig& pair = config.pairs.at(0);
  EXPECT_EQ(pair.controllers[0].directory, directory_ / "a");
  EXPECT_EQ(pair.controllers[1].directory, "/srv/b");
  EXPECT_EQ(pair.shelves[0].directory, directory_ / "s0");
  EXPECT_EQ(pair.controllers[1].link_address, Address("127.0.0.1", 7006));
  EXPECT_EQ(pair.pools.at(0).data_disk_size_bytes, get_default_data_disk_size(kGiB, 2));
  EXPECT_EQ(pair.pools.at(1).data_disk_size_bytes, 3 * kGiB);
  EXPECT_EQ(pair.pools.at(1).home_owner_index, 1U);
}

TEST_F(ConfigFileTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kValidFile, {{"\n", "\r\n"}});
  EXPECT_EQ(format_cluster_config(load_text(text).value(), directory_),
            format_cluster_config(load_text(kValidFile).value(), directory_));
}

TEST_F(ConfigFileTest, WrittenFileLoadsToTheSameConfiguration) {
  ClusterConfig config = load_text(kValidFile).value();
  ASSERT_TRUE(apply_assignment(config.settings, "takeover.on_stale_mirror = \"RECOVER\""));
  ASSERT_TRUE(apply_assignment(config.settings, "session.max_count=7"));
  ASSERT_TRUE(apply_assignment(config.settings, "checkpoint.interval=1500us"));
  config.pairs[0].shelves[1].directory = "/srv/quote\" backslash\\ \xC3\xA9";
  config.pairs[0].shelves[1].device_patterns = {"/dev/disk/by-id/nvme-*", "/dev/\"quoted\""};
  const std::string text = format_cluster_config(config, directory_);
  EXPECT_THAT(text, HasSubstr("directory = \"s0\""));

  const ClusterConfig loaded = load_text(text).value();
  EXPECT_EQ(loaded.settings.takeover.on_stale_mirror, StaleMirrorPolicy::kRecover);
  EXPECT_EQ(loaded.settings.session.max_count, 7U);
  EXPECT_EQ(loaded.settings.checkpoint.interval, std::chrono::microseconds(1500));
  EXPECT_EQ(loaded.pairs[0].shelves[1].directory, config.pairs[0].shelves[1].directory);
  EXPECT_EQ(loaded.pairs[0].shelves[1].device_patterns, config.pairs[0].shelves[1].device_patterns);
  EXPECT_EQ(format_cluster_config(loaded, directory_), text);
}

TEST_F(ConfigFileTest, TimeoutsAreAdaptiveUnlessSetToADuration) {
  ClusterConfig config = load_text(kValidFile).value();
  const std::string default_text = format_cluster_config(config, directory_);
  // Earlier releases refuse the value.
  EXPECT_FALSE((default_text + format_host_config(config, {})).contains("timeout = \"auto\""));
  ASSERT_TRUE(apply_assignment(config.settings, "detection.peer_timeout=1s"));
  config = load_text(format_cluster_config(config, directory_)).value();
  EXPECT_FALSE(config.settings.detection.is_peer_timeout_adaptive);
  EXPECT_TRUE(config.settings.watchdog.is_hang_timeout_adaptive);
  ASSERT_TRUE(apply_assignment(config.settings, "detection.peer_timeout=auto"));
  EXPECT_EQ(format_cluster_config(config, directory_), default_text);
}

TEST_F(ConfigFileTest, RefusesShortSharedOrMissingSecret) {
  std::ofstream(directory_ / "secret") << "short";
  EXPECT_THAT(get_load_error(kValidFile), HasSubstr("fewer than 16"));
  fs::permissions(directory_ / "secret", fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(get_load_error(kValidFile), HasSubstr("has mode 640"));
  fs::remove(directory_ / "secret");
  EXPECT_THAT(get_load_error(kValidFile), HasSubstr("cannot read secret_file"));
}

TEST_F(ConfigFileTest, RefusesDirectoryAndEmptyFile) {
  EXPECT_FALSE(load_cluster_config(directory_));
  EXPECT_THAT(get_load_error(""), HasSubstr("'version' is missing"));
}

TEST_F(ConfigFileTest, AcceptsEachLimitAndRefusesTheNextValue) {
  const auto quote_name = [](size_t length) { return '"' + std::string(length, 'p') + '"'; };
  // Each is the original text, the limit, the next value and a part of the expected error.
  const std::vector<std::array<std::string, 4>> edits{
      {"\"p1\"", quote_name(63), quote_name(64), "1 to 63"},
      {"64M", "4M", "4092K", "need from 4M to 128G"},
      {"64M", "128G", "131073M", "need from 4M to 128G"},
      {"1G", "1M", "1020K", "from 1M to"},
      {"1G", "1P", "1099511627780K", "from 1M to"},
      {"data_disk_size = \"3G\"", "data_disks_per_shelf = 8", "data_disks_per_shelf = 9", "1 to 8"},
  };
  for (const auto& [original, limit, next_value, expected] : edits) {
    const auto config = load_text(absl::StrReplaceAll(kValidFile, {{original, limit}}));
    EXPECT_TRUE(config) << config.error().message;
    EXPECT_THAT(get_load_error(absl::StrReplaceAll(kValidFile, {{original, next_value}})),
                HasSubstr(expected));
  }
}

TEST_F(ConfigFileTest, PairHasUpTo64Pools) {
  const auto make_file = [](size_t pool_count) {
    std::string pools = "pools = [";
    for (size_t index = 2; index < pool_count; ++index) {
      pools += fmt::format(R"({{name = "p{}", home_owner = "a", capacity = "1G"}},)", index);
    }
    return absl::StrReplaceAll(kValidFile, {{"pools = [", pools},
                                            {"64M", "1G"},
                                            {"7002", "7100"},
                                            {"7004", "7200"},
                                            {"7006", "7300"},
                                            {"7008", "7400"},
                                            {"7010", "7500"},
                                            {"7012", "7600"}});
  };
  const auto config = load_text(make_file(64));
  EXPECT_TRUE(config) << config.error().message;
  EXPECT_THAT(get_load_error(make_file(65)), HasSubstr("give it 1 to 64"));
}

TEST_F(ConfigFileTest, ErrorNamesTheValueAndTheCause) {
  // Each is the original text, its replacement and a part of the expected error.
  const std::vector<std::array<const char*, 3>> edits{
      {"version = 1", "version = 2", "line 1: version 2 is not supported"},
      {"[giveback]", "[giveback", "line 2: invalid TOML"},
      {"[giveback]", "[give_back]", "line 2: unknown key 'give_back'"},
      {"[giveback]", "[[giveback]]", "giveback must be a table"},
      {"automatic", "auto", "line 3: unknown setting 'giveback.auto'"},
      {"false", "0", "line 3: giveback.automatic: '0' is not valid; use false or true"},
      {"automatic = false", "stable_period = 30", "'30' is not a duration"},
      {"[[pairs]]", "[pairs]", "pairs must be an array of tables"},
      {"\"site\"", "5", "line 5: name must be a non-empty string"},
      {"journal_size", "journal", "line 6: unknown key 'journal'"},
      {"link_address = \":7002\"", "link = 1", "line 7: unknown key 'link'"},
      {", address = 7010", "", "line 10: required key 'address' is missing"},
      {"{name = \"s1\", address = 7010},", "", "3 to 12 [[pairs.shelves]] tables, not 2"},
      {"home_owner = \"b\"", "home_owner = \"c\"", "line 13: home_owner 'c' is not in pair"},
      {"\"p1\"", "\"p0\"", "'p0' is used twice"},
      {"\"s1\"", "\"a-watchdog\"", "'a-watchdog' is used twice"},
      {"\"p1\"", "\"../p1\"", "'../p1' is not a valid name"},
      {"7010", "7009", "address of s0 and address of s1 overlap at 127.0.0.1:7009"},
      {"7010", "7010, devices = '/dev/sdb'", "line 10: devices must be a list"},
      {"7010", "7010, devices = []", "line 10: devices must be a list"},
      {"7010", "7010, devices = ['a', 1]", "line 10: devices must be a list"},
      {"7010", "7010, has_data_disks = 'false'", "must be true or false"},
      {"7010", "7010, has_data_disks = false", "has 2 shelves with data disks, but needs 3"},
      {"7010", "7010, has_data_disks = false, devices = ['a']", "s1 has both devices and"},
      {"7012", "65535", "exceeds 65535"},
      {"disks/../s0", "s1", "s0 and s1 both use directory"},
      {"64M", "3M", "need from 4M to 128G"},
      {"64M", "129G", "need from 4M to 128G"},
      {"\"1G\"", "0", "pool 'p0' has capacity 0"},
      {"data_disk_size = \"3G\"", "data_disks_per_shelf = 0", "use a positive integer"},
      {"[giveback]", "detection.peer_timeout = '150ms'\n[giveback]", "at least twice"},
      {"[giveback]", "watchdog.hang_timeout = '10ms'\n[giveback]", "use at least 100ms"},
      {"[giveback]", "watchdog.hang_timeout = '1h'\n[giveback]", "watchdog.reset_timeout"},
  };
  for (const auto& [original, replacement, expected] : edits) {
    EXPECT_THAT(get_load_error(absl::StrReplaceAll(kValidFile, {{original, replacement}})),
                HasSubstr(expected));
  }
}

}  // namespace
}  // namespace pairstore
