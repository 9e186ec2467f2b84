#pragma once

#include "runtime/runtime.h"

namespace pairstore {

// Forwards to another Runtime, but lets a test choose when and how single disk operations complete.
class InterceptingRuntime final : public Runtime {
 public:
  explicit InterceptingRuntime(Runtime& base) : base_(base) {}

  // The next write or sync of path is not executed. Its callback is stored in destination.
  void intercept_next_operation(std::string path, Callback<Status>& destination) {
    intercepted_path_ = std::move(path);
    destination_ = &destination;
  }

  // get_time() is constant until resume_clock(), and then continues from that value. Timers are
  // not affected.
  void pause_clock() {
    pause_time_ = get_time();
    is_clock_paused_ = true;
  }
  void resume_clock() {
    clock_offset_ = base_.get_time() - pause_time_;
    is_clock_paused_ = false;
  }

  Result<std::unique_ptr<DiskFile>> open_disk_file(const std::string& path,
                                                   uint64_t size_if_created) override {
    auto file = base_.open_disk_file(path, size_if_created);
    if (!file) return file;
    return std::make_unique<File>(*this, path, std::move(*file));
  }

  Result<std::unique_ptr<MappedRegion>> map_file(const std::string& path, uint64_t offset,
                                                 size_t length) override {
    return base_.map_file(path, offset, length);
  }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return base_.create_timer(std::move(on_expiry));
  }
  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           Callback<std::unique_ptr<Stream>> on_accept) override {
    return base_.listen(address, std::move(on_accept));
  }
  std::unique_ptr<Stream> connect(const Address& address) override {
    return base_.connect(address);
  }
  [[nodiscard]] TimePoint get_time() const override {
    return is_clock_paused_ ? pause_time_ : base_.get_time() - clock_offset_;
  }
  uint64_t generate_random() override { return base_.generate_random(); }
  [[nodiscard]] uint64_t get_boot_id() const override { return base_.get_boot_id(); }
  std::unique_ptr<WorkerLoop> share_worker(WorkerLoop& worker) override {
    return base_.share_worker(worker);
  }
  std::unique_ptr<PortableStream> release_stream(std::unique_ptr<Stream>& stream) override {
    return base_.release_stream(stream);
  }
  Result<std::unique_ptr<Stream>> resume_stream(std::unique_ptr<PortableStream> stream) override {
    return base_.resume_stream(std::move(stream));
  }
  Result<std::unique_ptr<WorkerLoop>> start_worker() override { return base_.start_worker(); }

 private:
  class File final : public DiskFile {
   public:
    File(InterceptingRuntime& runtime, std::string path, std::unique_ptr<DiskFile> base)
        : runtime_(runtime), path_(std::move(path)), base_(std::move(base)) {}

    [[nodiscard]] uint64_t get_size() const override { return base_->get_size(); }
    void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) override {
      base_->read(offset, length, std::move(on_complete));
    }
    void write(uint64_t offset, ByteSpan data, Durability durability,
               Callback<Status> on_complete) override {
      if (!intercept_callback(on_complete))
        base_->write(offset, data, durability, std::move(on_complete));
    }
    void sync(Callback<Status> on_complete) override {
      if (!intercept_callback(on_complete)) base_->sync(std::move(on_complete));
    }

   private:
    bool intercept_callback(Callback<Status>& on_complete) {
      if (runtime_.intercepted_path_ != path_) return false;
      runtime_.intercepted_path_.clear();
      *runtime_.destination_ = std::move(on_complete);
      return true;
    }

    InterceptingRuntime& runtime_;
    std::string path_;
    std::unique_ptr<DiskFile> base_;
  };

  Runtime& base_;
  std::string intercepted_path_;
  Callback<Status>* destination_ = nullptr;
  bool is_clock_paused_ = false;
  TimePoint pause_time_;
  Duration clock_offset_{};
};

}  // namespace pairstore
