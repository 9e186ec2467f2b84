#include "protocol/unknown_fields.h"

#include <google/protobuf/wire_format_lite.h>

#include <map>

#include "protocol/frame.h"
#include "protocol/schema.pb.h"

namespace pairstore {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using FieldsByNumber = std::map<uint32_t, proto::SchemaSet::Field>;
using FieldsByTypeName = std::map<std::string, FieldsByNumber, std::less<>>;

constexpr uint32_t kRepeatedLabel = 3;

// NOLINTNEXTLINE(misc-no-recursion): the schema bounds the depth.
void add_message_type(const std::string& scope, const proto::SchemaSet::Message& message,
                      FieldsByTypeName& types) {
  const std::string type_name = scope + "." + message.name();
  FieldsByNumber& fields = types[type_name];
  for (const auto& field : message.fields()) fields[field.number()] = field;
  for (const auto& nested : message.nested_messages()) add_message_type(type_name, nested, types);
}

FieldsByTypeName load_message_types() {
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  static constexpr char kDescriptors[] =
#include "protocol/pool_state.descriptors.inc"
      ;
  const auto schemas =
      parse_message<proto::SchemaSet>(view_as_bytes({kDescriptors, sizeof(kDescriptors) - 1}));
  PAIRSTORE_CHECK(schemas);
  FieldsByTypeName types;
  for (const auto& file : schemas->files()) {
    for (const auto& message : file.messages()) add_message_type(file.package(), message, types);
  }
  return types;
}

// The parser treats a field with another wire type as unknown.
bool has_expected_wire_type(const proto::SchemaSet::Field& field, uint32_t tag) {
  const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
  const bool is_packed =
      field.label() == kRepeatedLabel && wire_type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED;
  return is_packed || wire_type == WireFormatLite::WireTypeForFieldType(
                                       static_cast<WireFormatLite::FieldType>(field.type()));
}

// NOLINTNEXTLINE(misc-no-recursion): no message type contains itself.
Status check_message_fields(std::string_view type_name, CodedInputStream& input) {
  static const FieldsByTypeName types = load_message_types();
  const auto type = types.find(type_name);
  PAIRSTORE_CHECK(type != types.end());
  while (const uint32_t tag = input.ReadTag()) {
    const int number = WireFormatLite::GetTagFieldNumber(tag);
    const auto field = type->second.find(number);
    if (field == type->second.end() || !has_expected_wire_type(field->second, tag)) {
      return make_error(ErrorCode::kInvalidArgument, "this release does not know field {} of {}",
                        number, type_name);
    }
    int size = 0;
    const bool is_message = field->second.type() == WireFormatLite::TYPE_MESSAGE;
    if (is_message ? !input.ReadVarintSizeAsInt(&size) : !WireFormatLite::SkipField(&input, tag)) {
      return make_error(ErrorCode::kInvalidArgument, "field {} of {} is truncated", number,
                        type_name);
    }
    if (!is_message) continue;
    const CodedInputStream::Limit limit = input.PushLimit(size);
    // A descriptor's type name starts with a dot.
    Status status =
        check_message_fields(std::string_view(field->second.type_name()).substr(1), input);
    if (!status) return status;
    input.PopLimit(limit);
  }
  return {};
}

}  // namespace

Status check_fields_known(const std::string& type_name, ByteSpan encoding) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(encoding.data()),
                         static_cast<int>(encoding.size()));
  return check_message_fields(type_name, input);
}

}  // namespace pairstore
