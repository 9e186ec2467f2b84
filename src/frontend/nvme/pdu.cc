#include "frontend/nvme/pdu.h"

#include "base/crc32c.h"

namespace pairstore::nvme {
namespace {

size_t get_digest_size(uint8_t digests, uint8_t flag) {
  return (digests & flag) != 0 ? sizeof(uint32_t) : 0;
}

bool matches_digest(ByteSpan content, ByteSpan digest) {
  return consume_struct<uint32_t>(digest) == compute_crc32c(content);
}

}  // namespace

std::expected<std::optional<Pdu>, FatalError> consume_pdu(ByteSpan& input, uint8_t digests,
                                                          uint32_t max_data_size) {
  ByteSpan rest = input;
  const auto common = consume_struct<CommonHeader>(rest);
  if (!common) return std::nullopt;
  const bool is_termination =
      common->type == PduType::kHostTermination || common->type == PduType::kControllerTermination;
  if (is_termination) digests = 0;

  // This target asks for no data alignment, so the data follows the header digest directly.
  const size_t data_offset = common->header_length + get_digest_size(digests, kHeaderDigestFlag);
  const bool has_data = common->total_length > data_offset;
  const size_t overhead = data_offset + (has_data ? get_digest_size(digests, kDataDigestFlag) : 0);
  if (common->header_length < sizeof(CommonHeader) || common->total_length < overhead ||
      (has_data && !is_termination && common->data_offset != data_offset)) {
    return std::unexpected(FatalError::kInvalidHeader);
  }
  const size_t data_size = common->total_length - overhead;
  if (data_size > max_data_size) return std::unexpected(FatalError::kDataLimitExceeded);
  if (input.size() < data_offset) return std::nullopt;
  const ByteSpan header = input.first(common->header_length);
  if (data_offset > header.size() && !matches_digest(header, input.subspan(header.size()))) {
    return std::unexpected(FatalError::kHeaderDigestError);
  }
  if (input.size() < common->total_length) return std::nullopt;

  const ByteSpan data = input.subspan(data_offset, data_size);
  const bool is_data_corrupt =
      overhead > data_offset && !matches_digest(data, input.subspan(data_offset + data_size));
  input = input.subspan(common->total_length);
  return Pdu{.type = common->type,
             .header = header.subspan(sizeof(CommonHeader)),
             .data = data,
             .is_data_corrupt = is_data_corrupt};
}

void send_pdu(Stream& stream, const Pdu& pdu, uint8_t digests) {
  if (pdu.data.empty()) digests &= kHeaderDigestFlag;
  const size_t header_length = sizeof(CommonHeader) + pdu.header.size();
  const size_t header_digest_size = get_digest_size(digests, kHeaderDigestFlag);
  const size_t data_digest_size = get_digest_size(digests, kDataDigestFlag);
  const size_t data_offset = header_length + header_digest_size;
  const uint8_t last_flag = pdu.type == PduType::kControllerData ? kLastDataFlag : 0;
  const CommonHeader common{
      .type = pdu.type,
      .flags = static_cast<uint8_t>(digests | last_flag),
      .header_length = static_cast<uint8_t>(header_length),
      .data_offset = static_cast<uint8_t>(pdu.data.empty() ? 0 : data_offset),
      .total_length = static_cast<uint32_t>(data_offset + pdu.data.size() + data_digest_size)};
  const ByteSpan common_bytes = view_struct_bytes(common);
  const uint32_t header_digest =
      header_digest_size == 0 ? 0 : compute_crc32c(pdu.header, compute_crc32c(common_bytes));
  const uint32_t data_digest = data_digest_size == 0 ? 0 : compute_crc32c(pdu.data);
  stream.send(std::array{common_bytes, pdu.header,
                         view_struct_bytes(header_digest).first(header_digest_size), pdu.data,
                         view_struct_bytes(data_digest).first(data_digest_size)});
}

}  // namespace pairstore::nvme
