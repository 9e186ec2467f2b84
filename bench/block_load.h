// A verifying closed loop of skewed requests, for the initiators of any protocol.
#pragma once

#include <absl/functional/function_ref.h>
#include <poll.h>
#include <sys/socket.h>

#include <cmath>
#include <random>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace pairstore {

inline int16_t wait_for_socket(int socket, int events) {
  pollfd descriptor{socket, static_cast<int16_t>(events)};
  PAIRSTORE_CHECK(poll(&descriptor, 1, -1) == 1);
  return descriptor.revents;
}

// Sends all queued commands with one system call, and receives all responses with another.
class BatchingSocket {
 public:
  explicit BatchingSocket(int socket) : socket_(socket) {}

  void queue_bytes(ByteSpan bytes) { append_bytes(output_, bytes); }

  // Waits for the socket once. consume_input removes the complete PDUs from its argument.
  void exchange_bytes(absl::FunctionRef<void(ByteSpan&)> consume_input) {
    if (!output_.empty()) {
      const ssize_t sent_size = send(socket_, output_.data(), output_.size(), MSG_DONTWAIT);
      PAIRSTORE_CHECK(sent_size >= 0 || errno == EAGAIN);
      output_.erase(output_.begin(), output_.begin() + std::max<ssize_t>(sent_size, 0));
    }
    if (wait_for_socket(socket_, output_.empty() ? POLLIN : POLLIN + POLLOUT) == POLLOUT) return;
    const ssize_t received_size =
        recv(socket_, &input_[input_size_], input_.size() - input_size_, 0);
    PAIRSTORE_CHECK(received_size > 0);
    ByteSpan rest = ByteSpan(input_).first(input_size_ + received_size);
    consume_input(rest);
    input_size_ = rest.size();
    std::memmove(input_.data(), rest.data(), rest.size());
  }

 private:
  int socket_;
  Bytes output_;
  Bytes input_ = Bytes(kMiB);
  size_t input_size_ = 0;
};

class LoadInitiator {
 public:
  using CompletionCallback = Callback<uint32_t /*tag*/, ByteSpan /*read_data*/>;

  virtual ~LoadInitiator() = default;
  // It is a read if data is empty. data must stay valid until the completion.
  virtual void submit_command(uint32_t tag, uint32_t sector, std::span<unsigned char> data) = 0;
  // Waits for the socket once. Any command that fails aborts the process.
  virtual void exchange_pdus() = 0;
};

// Uses its own region of a volume. Every read is compared with the block's last write.
class BlockLoad {
 public:
  BlockLoad(uint64_t region_index, uint64_t region_block_count, uint32_t depth,
            uint32_t request_size)
      : request_size_(request_size),
        first_block_(region_index * region_block_count),
        block_count_(region_block_count),
        blocks_by_tag_(depth),
        random_(region_index) {
    std::ranges::generate(random_data_, [this] { return static_cast<unsigned char>(random_()); });
  }

  LoadInitiator::CompletionCallback make_callback() {
    return std::bind_front(&BlockLoad::handle_completion, this);
  }

  // Fills the region, writes for duration and reads for duration, or with is_mixed sends three
  // reads per write for duration. Prints each phase's requests per second. Waits for a line of
  // standard input before each phase, so that several processes run it together. Returns false if
  // the input ends or the output fails.
  bool run_phases(LoadInitiator& initiator, Duration duration, bool is_mixed = false) {
    initiator_ = &initiator;
    return std::ranges::all_of(is_mixed ? std::vector{Phase::kFill, Phase::kMixed}
                                        : std::vector{Phase::kFill, Phase::kWrite, Phase::kRead},
                               [&](Phase phase) {
                                 if (std::getchar() == EOF) return false;
                                 fmt::print("{:.0f}\n", run_phase(phase, duration));
                                 return std::fflush(stdout) == 0;
                               });
  }

 private:
  static constexpr size_t kRandomDataSize = 16 * kMiB;
  static constexpr uint64_t kScatterMultiplier = 2'654'435'761;  // A prime permutes the blocks.

  enum class Phase : uint8_t { kFill, kWrite, kRead, kMixed };

  // Returns the requests per second.
  double run_phase(Phase phase, Duration duration) {
    phase_ = phase;
    submitted_count_ = 0;
    is_stopping_ = false;
    const auto start_time = std::chrono::steady_clock::now();
    for (uint32_t tag = 0; tag < blocks_by_tag_.size(); ++tag) submit_request(tag);
    while (pending_count_ > 0) {
      initiator_->exchange_pdus();
      is_stopping_ =
          phase != Phase::kFill && std::chrono::steady_clock::now() > start_time + duration;
    }
    return submitted_count_ / to_seconds(std::chrono::steady_clock::now() - start_time);
  }

  std::span<unsigned char> get_data(uint64_t block) {
    return std::span(random_data_).subspan(data_offsets_[block], request_size_);
  }

  uint64_t choose_block() {
    if (phase_ == Phase::kFill) return submitted_count_;
    const double fraction = std::pow(std::uniform_real_distribution()(random_), 4);
    uint64_t block = static_cast<uint64_t>(fraction * block_count_) * kScatterMultiplier;
    while (is_busy_[block % block_count_]) ++block;
    return block % block_count_;
  }

  void submit_request(uint32_t tag) {
    if (is_stopping_ || (phase_ == Phase::kFill && submitted_count_ == block_count_)) return;
    const uint64_t block = blocks_by_tag_[tag] = choose_block();
    is_busy_[block] = true;
    ++submitted_count_;
    ++pending_count_;
    const bool is_read = phase_ == Phase::kRead || (phase_ == Phase::kMixed && random_() % 4 != 0);
    is_read_by_tag_[tag] = is_read;
    if (!is_read) data_offsets_[block] = random_() % (kRandomDataSize - request_size_);
    initiator_->submit_command(tag, (first_block_ + block) * (request_size_ / kSectorSize),
                               is_read ? std::span<unsigned char>() : get_data(block));
  }

  void handle_completion(uint32_t tag, ByteSpan read_data) {
    const uint64_t block = blocks_by_tag_[tag];
    PAIRSTORE_CHECK(!is_read_by_tag_[tag] ||
                    view_as_text(read_data) == view_as_text(std::as_bytes(get_data(block))));
    is_busy_[block] = false;
    --pending_count_;
    submit_request(tag);
  }

  LoadInitiator* initiator_ = nullptr;
  uint32_t request_size_;
  uint64_t first_block_;
  uint64_t block_count_;  // Of the region. A block has request_size_ bytes.
  std::vector<uint64_t> blocks_by_tag_;
  std::vector<bool> is_read_by_tag_ = std::vector<bool>(blocks_by_tag_.size());
  std::mt19937_64 random_;
  std::vector<unsigned char> random_data_ = std::vector<unsigned char>(kRandomDataSize);
  std::vector<uint32_t> data_offsets_ = std::vector<uint32_t>(block_count_);
  std::vector<bool> is_busy_ = std::vector<bool>(block_count_);
  Phase phase_ = Phase::kFill;
  uint64_t submitted_count_ = 0;
  size_t pending_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace pairstore
