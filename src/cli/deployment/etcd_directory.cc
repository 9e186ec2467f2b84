#include "cli/deployment/etcd_directory.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <fstream>
#include <system_error>

namespace pairstore {
namespace {

constexpr const char* kEtcdLogDirectory = "member/wal";
constexpr size_t kEtcdLogHeaderSize = 128;
constexpr uint64_t kEtcdMetadataRecordType = 1;
// Protobuf tags: varints in fields 1 and 2, and bytes in field 3.
constexpr uint32_t kFirstVarintTag = 0x08;
constexpr uint32_t kSecondVarintTag = 0x10;
constexpr uint32_t kThirdBytesTag = 0x1a;

// Each log file starts with a checksum record and a metadata record. A record is a protobuf message
// (type, checksum, data), preceded by its size in 8 bytes and padded to a multiple of 8 bytes. The
// data of the metadata record is the message (member ID, cluster ID).
std::optional<EtcdIdentity> read_etcd_log_header(const std::filesystem::path& path) {
  std::array<char, kEtcdLogHeaderSize> header{};
  if (!std::ifstream(path, std::ios::binary).read(header.data(), header.size())) {
    return std::nullopt;
  }
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(header.data()),
                                               header.size());
  const auto read_field = [&input](uint32_t tag, uint64_t& value) {
    return input.ExpectTag(tag) && input.ReadVarint64(&value);
  };
  const int padded_checksum_record_size = (static_cast<uint8_t>(header.front()) + 7) / 8 * 8;
  uint64_t record_type = 0;
  uint64_t ignored_value = 0;
  EtcdIdentity identity;
  const bool is_valid =
      input.Skip(8 + padded_checksum_record_size + 8) && read_field(kFirstVarintTag, record_type) &&
      record_type == kEtcdMetadataRecordType && read_field(kSecondVarintTag, ignored_value) &&
      read_field(kThirdBytesTag, ignored_value) &&
      read_field(kFirstVarintTag, identity.member_id) &&
      read_field(kSecondVarintTag, identity.cluster_id);
  return is_valid ? std::optional(identity) : std::nullopt;
}

}  // namespace

bool has_etcd_log(const std::filesystem::path& directory) {
  std::error_code error;
  return std::filesystem::exists(directory / kEtcdLogDirectory, error);
}

std::optional<EtcdIdentity> read_etcd_identity(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory / kEtcdLogDirectory, error)) {
    if (entry.path().extension() == ".wal") return read_etcd_log_header(entry.path());
  }
  return std::nullopt;
}

Status archive_etcd_data(const std::filesystem::path& directory, uint64_t member_id) {
  const std::filesystem::path data_path = directory / "member";
  const std::filesystem::path archive_path =
      directory / fmt::format("member.removed-{:x}", member_id);
  std::error_code error;
  std::filesystem::remove_all(archive_path, error);
  if (!error) std::filesystem::rename(data_path, archive_path, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot rename {} to {}: {}", data_path.string(),
                    archive_path.string(), error.message());
}

}  // namespace pairstore
