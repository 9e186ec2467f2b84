#include "host/nbd/negotiation.h"

#include <algorithm>

#include "host/nbd/dirty_bitmap.h"
#include "host/nbd/nbd_protocol.h"
#include "host/nbd/option_data.h"
#include "runtime/condition.h"

namespace pairstore::nbd {
namespace {

constexpr size_t kMaxOptionSize = 16 * kKiB;
constexpr std::string_view kMalformedDataMessage = "lengths in the option data are inconsistent";
constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
// Every write is durable when it is answered and nothing is cached, so flush, FUA and multiple
// connections need no work.
constexpr uint16_t kExportFlags =
    kExportHasFlags | kExportSendFlush | kExportSendFua | kExportCanMultiConn;
constexpr uint16_t kWritableExportFlags =
    kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;

class Negotiation final : private StreamHandler {
 public:
  Negotiation(Clock& clock, Stream& stream, std::span<const NbdExport> exports)
      : stream_(stream), exports_(exports), condition_(clock) {
    stream.set_handler(*this);
  }

  Task<Result<NegotiatedExport>> run_handshake() {
    stream_.send(std::array{view_struct_bytes(Greeting{.flags = kHandshakeFlags})});
    co_await receive_client_flags();
    while (status_ && !is_complete_) co_await receive_option();
    if (!status_) co_return forward_error(status_);
    result_.has_allocation_context = allocation_context_index_ == result_.export_index;
    result_.has_dirty_bitmap_context = dirty_bitmap_context_index_ == result_.export_index;
    co_return result_;
  }

 private:
  size_t handle_data(ByteSpan data) override {
    const size_t length = std::min(data.size(), expected_size_ - input_.size());
    append_bytes(input_, data.first(length));
    if (input_.size() == expected_size_) {
      stream_.set_reading_paused(true);
      condition_.notify_all();
    }
    return length;
  }

  void handle_drain() override { condition_.notify_all(); }

  void handle_close(const Error& error) override {
    status_ = make_error(ErrorCode::kCancelled, "{}", error.message);
    condition_.notify_all();
  }

  // Replaces input_ with the next size bytes, unless the connection closes first.
  Task<> receive_input(size_t size) {
    input_.clear();
    expected_size_ = size;
    stream_.set_reading_paused(size == 0);
    while (status_ && input_.size() < size) co_await condition_.wait();
  }

  template <FixedLayout T>
  [[nodiscard]] T decode_input() const {
    ByteSpan input = input_;
    return consume_struct<T>(input).value();
  }

  Task<> receive_client_flags() {
    co_await receive_input(sizeof(client_flags_));
    if (!status_) co_return;
    client_flags_ = decode_input<BigEndian<uint32_t>>().get();
    if ((client_flags_ | kHandshakeFlags) != kHandshakeFlags) {
      status_ =
          make_error(ErrorCode::kProtocolError, "client flags {:#x} are unknown", client_flags_);
    }
  }

  Task<> receive_option() {
    while (status_ && stream_.get_queued_bytes() > 0) co_await condition_.wait();
    co_await receive_input(sizeof(OptionHeader));
    if (!status_) co_return;
    const auto header = decode_input<OptionHeader>();
    if (header.magic.get() != kOptionMagic) {
      status_ = make_error(ErrorCode::kProtocolError, "option magic {:#x} is invalid",
                           header.magic.get());
      co_return;
    }
    option_ = header.option.get();
    if (option_ == Option::kSetMetaContext) {
      allocation_context_index_ = dirty_bitmap_context_index_ = std::nullopt;
    }
    size_t remaining_size = header.length.get();
    do {
      co_await receive_input(std::min(remaining_size, kMaxOptionSize));
      if (!status_) co_return;
      remaining_size -= input_.size();
    } while (remaining_size > 0);
    if (header.length.get() > kMaxOptionSize) {
      refuse_option(
          OptionReplyType::kErrorTooBig,
          fmt::format("option has {} bytes; the limit is {}", header.length.get(), kMaxOptionSize));
    } else {
      co_await handle_option();
    }
  }

  Task<> handle_option() {
    if (option_ == Option::kExportName) {
      co_await handle_export_name();
    } else if (option_ == Option::kInfo || option_ == Option::kGo) {
      co_await handle_info_request();
    } else if (option_ == Option::kListMetaContext || option_ == Option::kSetMetaContext) {
      handle_context_request();
    } else if (option_ == Option::kAbort) {
      send_reply(OptionReplyType::kAck);
      status_ = make_error(ErrorCode::kCancelled, "the client aborted the handshake");
    } else if (option_ != Option::kList && option_ != Option::kStructuredReply) {
      send_reply(OptionReplyType::kErrorUnsupported);
    } else if (!input_.empty()) {
      refuse_option(OptionReplyType::kErrorInvalid, "this option takes no data");
    } else if (option_ == Option::kList) {
      send_export_list();
    } else {
      result_.has_structured_replies = true;
      send_reply(OptionReplyType::kAck);
    }
  }

  Task<> handle_export_name() {
    const bool is_selected = co_await select_export(view_as_text(input_));
    if (!is_selected) co_return;
    const Bytes padding((client_flags_ & kHandshakeNoZeroes) != 0 ? 0 : kExportNamePaddingSize);
    stream_.send(std::array{view_struct_bytes(get_export_info()), ByteSpan(padding)});
    is_complete_ = true;
  }

  Task<> handle_info_request() {
    const auto name = parse_info_request(input_);
    if (!name) {
      refuse_option(OptionReplyType::kErrorInvalid, kMalformedDataMessage);
      co_return;
    }
    const bool is_selected = co_await select_export(*name);
    if (!is_selected) co_return;
    const BlockSizeInfo block_sizes{
        .minimum = kSectorSize, .preferred = kBlockSize, .maximum_payload = kMaxPayloadSize};
    send_info(InfoType::kExport, view_struct_bytes(get_export_info()));
    send_info(InfoType::kName, view_as_bytes(exports_[result_.export_index].name));
    send_info(InfoType::kBlockSize, view_struct_bytes(block_sizes));
    send_reply(OptionReplyType::kAck);
    is_complete_ = option_ == Option::kGo;
  }

  void handle_context_request() {
    const auto request = parse_context_request(input_);
    if (!request || !result_.has_structured_replies) {
      refuse_option(OptionReplyType::kErrorInvalid,
                    request ? "metadata contexts need structured replies" : kMalformedDataMessage);
      return;
    }
    const auto export_index = find_export(request->export_name);
    if (!export_index) return;
    const bool is_list = option_ == Option::kListMetaContext;
    const auto offer_context = [&](std::string_view name, uint32_t context_id,
                                   std::optional<size_t>& selected_index) {
      // A listing also takes the prefixes that end with a colon.
      const auto is_match = [&](std::string_view query) {
        return query == name || (is_list && query.ends_with(':') && name.starts_with(query));
      };
      if (std::ranges::none_of(request->queries, is_match) &&
          (!is_list || !request->queries.empty())) {
        return;
      }
      if (!is_list) selected_index = export_index;
      send_reply(OptionReplyType::kMetaContext, view_struct_bytes(BigEndian(context_id)),
                 view_as_bytes(name));
    };
    offer_context(kAllocationContext, kAllocationContextId, allocation_context_index_);
    if (const NbdExport& volume = exports_[*export_index]; volume.comparison) {
      offer_context(get_dirty_bitmap_context(volume), kDirtyBitmapContextId,
                    dirty_bitmap_context_index_);
    }
    send_reply(OptionReplyType::kAck);
  }

  // Returns the index of the export, or refuses the option.
  std::optional<size_t> find_export(std::string_view name) {
    if (name.empty() && exports_.size() == 1) return 0;
    const auto found = std::ranges::find(exports_, name, &NbdExport::name);
    if (found != exports_.end()) return found - exports_.begin();
    refuse_option(
        OptionReplyType::kErrorUnknownExport,
        fmt::format(
            "volume {:?} is not attached to this socket; 'nbdinfo --list' shows those that are",
            name));
    return std::nullopt;
  }

  // Stores the export and its current size in result_, or refuses the option and returns false.
  Task<bool> select_export(std::string_view name) {
    const auto export_index = find_export(name);
    if (!export_index) co_return false;
    const NbdExport& volume = exports_[*export_index];
    result_.is_default_export = name.empty();
    // kGo must repeat the size that kInfo has reported.
    if (result_.size_bytes != 0 && result_.export_index == export_index) co_return true;
    auto query = notify_on_completion(query_export(volume), condition_);
    while (status_ && query.is_running()) co_await condition_.wait();
    if (!status_) co_return false;
    const auto info = query.take_result();
    if (!info) {
      refuse_option(OptionReplyType::kErrorUnknownExport, info.error().message);
      co_return false;
    }
    result_.export_index = *export_index;
    result_.is_read_only = volume.is_read_only;
    result_.size_bytes = info->size_bytes();
    result_.current_size_bytes = volume.current_size_bytes;
    co_return true;
  }

  [[nodiscard]] ExportInfo get_export_info() const {
    const uint16_t read_flags = result_.has_structured_replies ? kExportSendDontFragment : 0;
    const uint16_t write_flags = result_.is_read_only ? kExportReadOnly : kWritableExportFlags;
    return {.size = result_.size_bytes, .flags = kExportFlags | read_flags | write_flags};
  }

  void send_export_list() {
    for (const NbdExport& volume : exports_) {
      send_reply(OptionReplyType::kServer,
                 view_struct_bytes(BigEndian<uint32_t>(volume.name.size())),
                 view_as_bytes(volume.name));
    }
    send_reply(OptionReplyType::kAck);
  }

  void refuse_option(OptionReplyType type, std::string_view message) {
    if (option_ == Option::kExportName) {  // It has no error reply.
      status_ = make_error(ErrorCode::kNotFound, "{}", message);
    } else {
      send_reply(type, view_as_bytes(message.substr(0, kMaxStringSize)));
    }
  }

  void send_info(BigEndian<InfoType> type, ByteSpan data) {
    send_reply(OptionReplyType::kInfo, view_struct_bytes(type), data);
  }

  void send_reply(OptionReplyType type, ByteSpan prefix = {}, ByteSpan data = {}) {
    const OptionReplyHeader header{
        .option = option_, .type = type, .length = prefix.size() + data.size()};
    stream_.send(std::array{view_struct_bytes(header), prefix, data});
  }

  Stream& stream_;
  std::span<const NbdExport> exports_;
  Condition condition_;
  Bytes input_;
  size_t expected_size_ = 0;
  uint32_t client_flags_ = 0;
  Option option_{};  // The one being handled.
  NegotiatedExport result_;
  // The export for which each context was selected.
  std::optional<size_t> allocation_context_index_;
  std::optional<size_t> dirty_bitmap_context_index_;
  bool is_complete_ = false;
  Status status_;
};

}  // namespace

Task<Result<NegotiatedExport>> negotiate_export(Clock& clock, Stream& stream,
                                                std::span<const NbdExport> exports) {
  Negotiation negotiation(clock, stream, exports);
  co_return co_await negotiation.run_handshake();
}

}  // namespace pairstore::nbd
