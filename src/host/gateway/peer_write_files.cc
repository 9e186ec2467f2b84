#include "host/gateway/peer_write_files.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <cstddef>
#include <deque>
#include <filesystem>
#include <map>
#include <random>

#include "host/gateway/client_file_index.h"
#include "host/nbd/write_digest.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {
namespace {

// The name has the version of the file layout, so gateways with another layout are no peers.
constexpr std::string_view kPeerDirectoryName = "writes-1";
constexpr std::string_view kPeerFileExtension = ".gateway";
constexpr Duration kPeerRefreshInterval = std::chrono::milliseconds(100);
// Of the reports in a file, and of those in memory. Further ones are lost.
constexpr size_t kMaxReportCount = size_t{4} << 20;
// Allocated ahead of the reports that have been read, so that reports fit into a full /dev/shm.
constexpr off_t kReservedReportBytes = 16 * kKiB;
constexpr int kMaxCreationAttemptCount = 8;

// The owner of a file holds its flock(). Its peers append a WriteReport for each write.
struct PeerFileHeader {
  TimePoint progress_time;
  uint64_t resumption_count = 0;
  TimePoint lost_report_time;  // Written by the peers.
  uint64_t padding = 0;        // No report spans two pages, so none is appended in part.
};

struct WriteReport {
  uint64_t digest = 0;
  TimePoint receive_time;
};

template <typename T>
bool write_header_field(const FileDescriptor& file, size_t offset, const T& value) {
  return pwrite(file.get(), &value, sizeof(value), static_cast<off_t>(offset)) == sizeof(value);
}

PeerFileHeader read_peer_header(const FileDescriptor& file) {
  PeerFileHeader header;
  return pread(file.get(), &header, sizeof(header), 0) == sizeof(header) ? header
                                                                         : PeerFileHeader();
}

std::vector<std::filesystem::path> list_directory_entries(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(*entry);
  }
  return paths;
}

// Returns true if the file's owner has exited, and then removes it.
bool remove_stale_file(const std::filesystem::path& path, const FileDescriptor& file) {
  if (flock(file.get(), LOCK_SH | LOCK_NB) != 0) return false;
  unlink(path.c_str());
  return true;
}

void append_report(const FileDescriptor& file, WriteReport report, TimePoint now) {
  struct stat attributes{};
  const iovec buffer{.iov_base = &report, .iov_len = sizeof(report)};
  if (fstat(file.get(), &attributes) != 0 ||
      std::cmp_greater(attributes.st_blocks * S_BLKSIZE, kMaxReportCount * sizeof(report)) ||
      pwritev2(file.get(), &buffer, 1, /*offset=*/0, RWF_APPEND) != sizeof(report)) {
    write_header_field(file, offsetof(PeerFileHeader, lost_report_time), now);
  }
}

class PeerWriteFiles final : public nbd::PeerWrites {
 public:
  PeerWriteFiles(Clock& clock, std::filesystem::path path, FileDescriptor file)
      : clock_(clock), path_(std::move(path)), file_(std::move(file)) {
    reserve_report_space();
  }
  PeerWriteFiles(const PeerWriteFiles&) = delete;
  PeerWriteFiles& operator=(const PeerWriteFiles&) = delete;

  ~PeerWriteFiles() override {
    unlink(path_.c_str());
    rmdir(path_.parent_path().c_str());
  }

  void publish_progress(TimePoint time) override {
    write_header_field(file_, offsetof(PeerFileHeader, progress_time), time);
    read_reports();
    for (; !reports_.empty() && reports_.front().receive_time < time; reports_.pop_front()) {
      const auto entry = report_times_.find(reports_.front().digest);
      if (entry != report_times_.end() && entry->second < time) report_times_.erase(entry);
    }
  }

  // A peer appends before it reads the count. So it sees the new count, or this sees its report.
  void publish_resumption() override {
    write_header_field(file_, offsetof(PeerFileHeader, resumption_count), ++resumption_count_);
    read_reports();
  }

  uint64_t report_write(uint64_t offset, uint64_t length, ByteSpan data,
                        TimePoint receive_time) override {
    if (receive_time - refresh_time_ > kPeerRefreshInterval) refresh_peers();
    for (auto& [path, peer] : peers_) {
      if (receive_time <= peer.progress_time + nbd::kMinRetryDelay) continue;
      append_report(peer.file, {nbd::compute_write_digest(offset, length, data), receive_time},
                    clock_.get_time());
      const uint64_t count = read_peer_header(peer.file).resumption_count;
      if (std::exchange(peer.suspended_count, count) != count) ++suspension_number_;
    }
    return suspension_number_;
  }

  [[nodiscard]] TimePoint get_last_report_time() const override {
    return std::max(last_report_time_, lost_report_time_);
  }

  [[nodiscard]] TimePoint find_report_time(uint64_t digest) const override {
    const auto entry = report_times_.find(digest);
    return entry == report_times_.end() ? TimePoint() : entry->second;
  }

  [[nodiscard]] TimePoint get_lost_report_time() const override { return lost_report_time_; }

 private:
  struct Peer {
    FileDescriptor file;
    TimePoint progress_time;
    std::optional<uint64_t> suspended_count;  // The resumption_count before its last suspension.
  };

  void refresh_peers() {
    refresh_time_ = clock_.get_time();
    for (const std::filesystem::path& path : list_directory_entries(path_.parent_path())) {
      if (path == path_ || path.extension() != kPeerFileExtension || peers_.contains(path))
        continue;
      FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
      if (file.is_open()) peers_[path].file = std::move(file);
    }
    const auto has_exited = [](const auto& entry) {
      return remove_stale_file(entry.first, entry.second.file);
    };
    // The writes of a killed peer may still be in the network.
    suspension_number_ += std::erase_if(peers_, has_exited);
    for (auto& [path, peer] : peers_)
      peer.progress_time = read_peer_header(peer.file).progress_time;
  }

  void read_reports() {
    const off_t first_offset = read_offset_;
    std::array<WriteReport, 256> reports;
    for (ssize_t size = 0;
         (size = pread(file_.get(), reports.data(), sizeof(reports), read_offset_)) > 0;
         read_offset_ += size) {
      for (const WriteReport& report :
           std::span(reports).first(static_cast<size_t>(size) / sizeof(WriteReport))) {
        add_report(report);
      }
    }
    lost_report_time_ = std::max(lost_report_time_, read_peer_header(file_).lost_report_time);
    if (read_offset_ == first_offset) return;
    constexpr auto kHeaderSize = static_cast<off_t>(sizeof(PeerFileHeader));
    std::ignore = fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kHeaderSize,
                            read_offset_ - kHeaderSize);
    reserve_report_space();
  }

  void reserve_report_space() {
    std::ignore = fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, read_offset_, kReservedReportBytes);
  }

  void add_report(const WriteReport& report) {
    if (reports_.size() >= kMaxReportCount) {
      lost_report_time_ = std::max(lost_report_time_, report.receive_time);
      return;
    }
    reports_.push_back(report);
    TimePoint& time = report_times_[report.digest];
    time = std::max(time, report.receive_time);
    last_report_time_ = std::max(last_report_time_, time);
  }

  Clock& clock_;
  std::filesystem::path path_;
  FileDescriptor file_;
  off_t read_offset_ = sizeof(PeerFileHeader);
  uint64_t resumption_count_ = 0;
  std::deque<WriteReport> reports_;                        // In the order of their arrival.
  absl::flat_hash_map<uint64_t, TimePoint> report_times_;  // The latest for each digest.
  TimePoint last_report_time_;
  TimePoint lost_report_time_;
  std::map<std::filesystem::path, Peer> peers_;
  TimePoint refresh_time_;
  uint64_t suspension_number_ = 0;
};

// Each time namespace has its own CLOCK_MONOTONIC. Returns 0 if the kernel has none.
uint64_t read_time_namespace_id() {
  struct stat attributes{};
  return stat("/proc/self/ns/time", &attributes) == 0 ? attributes.st_ino : 0;
}

}  // namespace

Result<std::unique_ptr<nbd::PeerWrites>> open_peer_write_files(Clock& clock, uint64_t boot_id,
                                                               std::string_view volume_uuid) {
  const auto user_directory = create_index_directory();
  if (!user_directory) {
    return make_error(ErrorCode::kIoError, "cannot create this user's directory in /dev/shm");
  }
  const std::filesystem::path directory =
      *user_directory / kPeerDirectoryName /
      fmt::format("{:016x}-{}-{}", boot_id, read_time_namespace_id(), volume_uuid);
  std::random_device random;
  const std::filesystem::path temporary_path =
      directory / fmt::format("{:08x}{:08x}", random(), random());
  FileDescriptor file;
  // Another gateway removes the directory while it is empty.
  for (int index = 0; index < kMaxCreationAttemptCount && !file.is_open(); ++index) {
    std::error_code error;
    std::filesystem::create_directories(directory, error);
    file = FileDescriptor(
        open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  auto path = std::filesystem::path(temporary_path).replace_extension(kPeerFileExtension);
  if (!file.is_open() || flock(file.get(), LOCK_EX) != 0 ||
      !write_header_field(file, 0, PeerFileHeader{.progress_time = clock.get_time()}) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const Status status = make_errno_error("create", path.string());
    unlink(temporary_path.c_str());
    return forward_error(status);
  }
  return std::make_unique<PeerWriteFiles>(clock, std::move(path), std::move(file));
}

void remove_stale_peer_write_files() {
  const auto user_directory = create_index_directory();
  if (!user_directory) return;
  for (const auto& directory : list_directory_entries(*user_directory / kPeerDirectoryName)) {
    for (const std::filesystem::path& path : list_directory_entries(directory)) {
      if (path.extension() != kPeerFileExtension) continue;
      remove_stale_file(path, FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
    }
    rmdir(directory.c_str());
  }
}

}  // namespace pairstore
