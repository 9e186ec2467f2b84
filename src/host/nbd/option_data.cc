#include "host/nbd/option_data.h"

#include "host/nbd/nbd_protocol.h"

namespace pairstore::nbd {
namespace {

std::optional<std::string_view> consume_string(ByteSpan& data) {
  const auto length = consume_struct<BigEndian<uint32_t>>(data);
  if (!length || length->get() > data.size()) return std::nullopt;
  const std::string_view text = view_as_text(data.first(length->get()));
  data = data.subspan(text.size());
  return text;
}

}  // namespace

std::optional<std::string_view> parse_info_request(ByteSpan data) {
  const auto export_name = consume_string(data);
  const auto request_count = consume_struct<BigEndian<uint16_t>>(data);
  if (!request_count || data.size() != request_count->get() * sizeof(InfoType)) return std::nullopt;
  return export_name;
}

std::optional<ContextRequest> parse_context_request(ByteSpan data) {
  const auto export_name = consume_string(data);
  const auto query_count = consume_struct<BigEndian<uint32_t>>(data);
  if (!export_name || !query_count) return std::nullopt;
  ContextRequest request{.export_name = *export_name};
  while (!data.empty()) {
    const auto query = consume_string(data);
    if (!query) return std::nullopt;
    request.queries.push_back(*query);
  }
  if (request.queries.size() != query_count->get()) return std::nullopt;
  return request;
}

}  // namespace pairstore::nbd
