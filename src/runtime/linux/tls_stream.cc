#include "runtime/linux/tls_stream.h"

#include <absl/container/inlined_vector.h>

#include "base/lifetime_guard.h"
#include "runtime/tls/pre_shared_keys.h"
#include "runtime/tls/tls_contexts.h"

namespace pairstore {
namespace {

// Smaller sends are copied, and share a record at the end of the iteration.
constexpr size_t kMinDirectSendSize = 4 * kKiB;
// Per stream and iteration, so that a peer cannot occupy the loop with tiny records or key updates.
constexpr int kMaxRecordCount = 128;
// The transport and the handler get about this much at a time, while it is in the L2 cache.
constexpr size_t kBatchSize = 64 * kKiB;

// One call of SSL_do_handshake().
struct HandshakeStep final : JobPool::Job {
  void run(Runtime& /*runtime*/) override { run_handshake(); }
  void complete() override { on_complete(); }

  void run_handshake() {
    BIO* input_bio = BIO_new(BIO_s_mem());
    BIO* output_bio = BIO_new(BIO_s_mem());
    PAIRSTORE_CHECK(input_bio != nullptr && output_bio != nullptr);
    SSL_set_bio(session.get(), input_bio, output_bio);
    BIO_write(input_bio, input.data(), static_cast<int>(input.size()));
    const int result = SSL_do_handshake(session.get());
    if (result != 1 && SSL_get_error(session.get(), result) != SSL_ERROR_WANT_READ) {
      failure = describe_tls_failure(*session);
    }
    consumed_size = input.size() - BIO_ctrl_pending(input_bio);
    output.resize(BIO_ctrl_pending(output_bio));
    BIO_read(output_bio, output.data(), static_cast<int>(output.size()));
  }

  OpenSslHandle<SSL> session;
  Bytes input;
  Callback<> on_complete;
  size_t consumed_size = 0;
  Bytes output;
  std::optional<std::string> failure;
};

// OpenSSL runs the handshake, and a TlsRecordLayer everything after it.
class TlsStream final : public DetachableStream, private StreamHandler {
 public:
  TlsStream(EventLoop& loop, std::unique_ptr<TransportStream> transport, Address server_address)
      : transport_(std::move(transport)),
        server_address_(std::move(server_address)),
        input_(std::make_shared<ByteQueue>(loop.get_buffer_pool())),
        read_ahead_(loop.get_read_ahead_meter()),
        output_(loop.get_buffer_pool()),
        flush_timer_(loop.get_clock().create_timer([this] { flush_output(); })),
        resume_timer_(loop.get_clock().create_timer([this] { resume_reading(); })) {
    transport_->set_handler(*this);
  }

  void start_handshake(OpenSslHandle<SSL> session,
                       const std::shared_ptr<JobPool::Queue>& handshaker) {
    handshaker_ = handshaker;
    session_ = std::move(session);
    // Requests handle_drain() once the transport has connected. Hosts try a dead controller several
    // times per second, and a key share costs more than the rest of such an attempt.
    if (handshaker == nullptr) transport_->send({});
  }

  void continue_session(DetachedStream detached) {
    records_ = std::move(detached.tls_records);
    key_id_ = detached.key_id;
    is_paused_ = true;
    input_->append_bytes(detached.input);
    update_read_ahead();
  }

  DetachedStream detach() override {
    flush_output();
    DetachedStream detached = transport_->detach();
    detached.tls_records = std::move(records_);
    detached.tls_input = std::exchange(detached.input, copy_bytes(input_->get_bytes()));
    detached.key_id = key_id_;
    return detached;
  }

  ~TlsStream() override { flush_output(); }

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }

  void send(std::span<const ByteSpan> parts) override {
    if (!transport_) return;
    if (records_ && output_.get_size() + get_total_size(parts) >= kMinDirectSendSize) {
      encrypt_output(parts);
      return;
    }
    for (const ByteSpan part : parts) output_.append_bytes(part);
    if (!flush_timer_->is_pending()) flush_timer_->start(Duration::zero());
  }

  [[nodiscard]] size_t get_queued_bytes() const override {
    return transport_ ? output_.get_size() + transport_->get_queued_bytes() : 0;
  }

  [[nodiscard]] std::optional<size_t> find_unacknowledged_bytes() const override {
    const auto bytes = transport_ ? transport_->find_unacknowledged_bytes() : std::nullopt;
    return bytes ? std::optional(*bytes + output_.get_size()) : std::nullopt;
  }

  [[nodiscard]] std::string get_peer_host() const override {
    return transport_ ? transport_->get_peer_host() : "";
  }

  [[nodiscard]] std::optional<uint64_t> get_key_id() const override { return key_id_; }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(is_paused_, is_paused) == is_paused || !transport_) return;
    update_read_ahead();
    if (!is_paused && input_->get_size() > 0) {
      resume_timer_->start(Duration(1));
    } else {
      resume_timer_->cancel();
      transport_->set_reading_paused(is_paused || handshake_step_);
    }
  }

 private:
  // The transport keeps data, and presents it again once the step is complete. A client's step is
  // complete at once.
  void start_handshake_step(ByteSpan data) {
    transport_->set_reading_paused(true);
    // Only the first step has public-key operations.
    const JobPool::Order order = SSL_in_before(session_.get()) == 1 ? JobPool::Order::kNewestFirst
                                                                    : JobPool::Order::kOldestFirst;
    handshake_step_ = std::make_shared<HandshakeStep>();
    handshake_step_->session = std::move(session_);
    handshake_step_->input =
        copy_bytes(data.first(std::min(data.size(), TlsRecordLayer::kMaxContentSize)));
    handshake_step_->on_complete = [this] { finish_handshake_step(); };
    if (handshaker_ != nullptr) {
      handshaker_->submit_job(handshake_step_, order);
    } else {
      handshake_step_->run_handshake();
      finish_handshake_step();
    }
  }

  void finish_handshake_step() {
    const auto step = std::exchange(handshake_step_, nullptr);
    if (!transport_) return;
    handshake_input_size_ = step->consumed_size;
    transport_->send(std::array{ByteSpan(step->output)});
    if (step->failure) {
      handle_close(make_tls_error(*step->failure));
      return;
    }
    if (SSL_is_init_finished(step->session.get()) == 1) {
      key_id_ = get_pre_shared_key_id(*step->session);
      // Hosts with pre-shared keys use the kernel's TLS, and older kernels fail on a KeyUpdate.
      records_ = std::make_unique<TlsRecordLayer>(
          *step->session, key_id_ ? UINT64_MAX : TlsRecordLayer::kMaxBytesPerKey);
      flush_output();
    } else {
      session_ = std::move(step->session);
    }
    transport_->set_reading_paused(is_paused_);
  }

  void flush_output() {
    if (records_ && output_.get_size() > 0) encrypt_output({});
  }

  // Encrypts the output queue and then parts.
  void encrypt_output(std::span<const ByteSpan> parts) {
    absl::InlinedVector<ByteSpan, 16> batch;
    size_t batch_size = 0;
    const auto send_batch = [&] {
      transport_->send_in_place(
          records_->get_encrypted_size(std::exchange(batch_size, 0)),
          [&](MutableByteSpan bytes) { records_->encrypt_data(batch, bytes); });
      batch.resize(0);
    };
    const auto add_part = [&](ByteSpan part) {
      while (!part.empty()) {
        const size_t size = std::min(part.size(), kBatchSize - batch_size);
        batch.push_back(std::exchange(part, part.subspan(size)).first(size));
        batch_size += size;
        if (batch_size == kBatchSize) send_batch();
      }
    };
    add_part(output_.get_bytes());
    for (const ByteSpan part : parts) add_part(part);
    if (batch_size > 0) send_batch();
    output_.consume_bytes(output_.get_size());
  }

  size_t handle_data(ByteSpan data) override {
    ByteSpan rest = data.subspan(std::exchange(handshake_input_size_, 0));
    if (!records_) {
      if (!rest.empty()) start_handshake_step(rest);
      return data.size() - rest.size();
    }
    for (int record_count = 0; record_count < kMaxRecordCount;) {
      const size_t buffered_size = input_->get_size();
      const Result<bool> has_more_records = decrypt_batch(rest, record_count);
      const size_t consumed_size = data.size() - rest.size();
      if (input_->get_size() > buffered_size && !deliver_input()) return consumed_size;
      if (!has_more_records) {
        transport_->send(std::array{ByteSpan(records_->encrypt_alert())});
        handle_close(make_tls_error(has_more_records.error().message));
        return consumed_size;
      }
      if (!*has_more_records || is_paused_ || resume_timer_->is_pending()) return consumed_size;
    }
    // Resuming presents the rest again in the next iteration.
    transport_->set_reading_paused(true);
    transport_->set_reading_paused(false);
    return data.size() - rest.size();
  }

  // Moves records from ciphertext to input_. Returns false if no complete record remains.
  Result<bool> decrypt_batch(ByteSpan& ciphertext, int& record_count) {
    const MutableByteSpan space = input_->prepare_bytes(std::min(ciphertext.size(), kBatchSize) +
                                                        TlsRecordLayer::kMaxPlaintextSize);
    size_t size = 0;
    Result<std::optional<size_t>> data_size = 0;
    while (size < kBatchSize && record_count < kMaxRecordCount) {
      data_size = records_->decrypt_record(ciphertext, space.subspan(size));
      if (!data_size || !*data_size) break;
      size += **data_size;
      ++record_count;
    }
    input_->commit_bytes(size);
    if (!data_size) return forward_error(data_size);
    return data_size->has_value() && !ciphertext.empty();
  }

  // Returns false if the handler has destroyed this object.
  bool deliver_input() {
    if (is_paused_ || input_->get_size() == 0) return true;
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    const auto input = input_;
    const size_t consumed_size = handler_->handle_data(input->get_bytes());
    if (lifetime.expired()) return false;
    input->consume_bytes(consumed_size);
    update_read_ahead();
    return true;
  }

  void update_read_ahead() { read_ahead_.set_bytes(is_paused_ ? input_->get_size() : 0); }

  // Buffered plaintext goes first. This bounds it, and keeps the end of the stream behind it.
  void resume_reading() {
    if (deliver_input() && !is_paused_ && !resume_timer_->is_pending()) {
      transport_->set_reading_paused(false);
    }
  }

  // Without one, the caller's handshake timeout ends the connection.
  void send_client_hello() {
    HandshakeStep step;
    step.session = std::move(session_);
    step.run_handshake();
    session_ = std::move(step.session);
    transport_->send(std::array{ByteSpan(step.output)});
  }

  void handle_drain() override {
    if (handshaker_ == nullptr && session_ && SSL_in_before(session_.get()) == 1) {
      send_client_hello();
    }
    if (records_ && output_.get_size() == 0) handler_->handle_drain();
  }

  void handle_close(const Error& error) override {
    if (!transport_) return;
    transport_.reset();
    records_.reset();
    resume_timer_->cancel();
    handler_->handle_close(error);
  }

  [[nodiscard]] Error make_tls_error(std::string_view cause) const {
    return {ErrorCode::kUnavailable,
            fmt::format("TLS connection to {} failed: {}", server_address_.to_string(), cause)};
  }

  std::unique_ptr<TransportStream> transport_;  // Null once handle_close() has been called.
  OpenSslHandle<SSL> session_;                  // Null except between the handshake's steps.
  std::shared_ptr<JobPool::Queue> handshaker_;  // Null for a client.
  std::shared_ptr<HandshakeStep> handshake_step_;
  size_t handshake_input_size_ = 0;  // What the last step has read of the transport's input.
  std::unique_ptr<TlsRecordLayer> records_;  // Null unless the connection is established.
  std::optional<uint64_t> key_id_;
  Address server_address_;
  StreamHandler* handler_ = nullptr;
  std::shared_ptr<ByteQueue> input_;  // Shared, because handle_data() may destroy this object.
  ReadAheadMeter::Charge read_ahead_;
  ByteQueue output_;  // Less than kMinDirectSendSize while records_ exists.
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> resume_timer_;
  bool is_paused_ = false;
  LifetimeGuard lifetime_;
};

}  // namespace

std::unique_ptr<DetachableStream> create_tls_stream(
    EventLoop& loop, std::unique_ptr<TransportStream> transport, OpenSslHandle<SSL> session,
    const Address& server_address, const std::shared_ptr<JobPool::Queue>& handshaker) {
  auto stream = std::make_unique<TlsStream>(loop, std::move(transport), server_address);
  stream->start_handshake(std::move(session), handshaker);
  return stream;
}

std::unique_ptr<DetachableStream> continue_tls_stream(EventLoop& loop,
                                                      std::unique_ptr<TransportStream> transport,
                                                      DetachedStream detached) {
  auto stream = std::make_unique<TlsStream>(loop, std::move(transport), detached.server_address);
  stream->continue_session(std::move(detached));
  return stream;
}

}  // namespace pairstore
