#include "store/log/manifest.h"

#include <absl/container/btree_set.h>

#include "protocol/log_store.pb.h"
#include "store/log/family_encoding.h"
#include "store/log/map_encoding.h"

namespace pairstore {
namespace {

constexpr uint32_t kFormatVersion = 3;
constexpr uint32_t kInlineFamilyFormatVersion = 2;

// Followed by the segment's descriptor.
struct SegmentRecord {
  SegmentId segment_id;
  uint32_t stream;
  uint32_t live_blocks;
  uint32_t end_offset;
  uint32_t collected_offset;
};
static_assert(FixedLayout<SegmentRecord>);

void append_segment_record(const SegmentArray& array, SegmentId segment_id,
                           const SegmentUsage& usage, std::string& records) {
  const SegmentRecord record{segment_id, std::to_underlying(usage.stream), usage.live_blocks,
                             usage.end_offset, usage.collected_offset};
  records.append(view_as_text(view_struct_bytes(record)));
  records.append(view_as_text(view_stored_descriptor(array.describe_segment(segment_id))));
}

// Skips the records of segments that are already in `segments`.
Status restore_segments(SegmentArray& array, std::string_view records, SegmentTable& segments) {
  for (ByteSpan input = view_as_bytes(records); !input.empty();) {
    const auto record = consume_struct<SegmentRecord>(input);
    const auto descriptor = consume_stored_descriptor(input);
    if (!record || !descriptor || record->stream >= kStreamCount) {
      return make_error(ErrorCode::kCorruption, "the segment table of {} bytes is malformed",
                        records.size());
    }
    const SegmentUsage usage{static_cast<LogStream>(record->stream), record->live_blocks,
                             record->end_offset, record->collected_offset};
    if (!segments.emplace(record->segment_id, usage).second) continue;
    if (Status status = array.restore_segment(record->segment_id, *descriptor); !status) {
      return status;
    }
  }
  return {};
}

void encode_fragment_usages(const SegmentTable& segments, proto::StoreManifest& manifest) {
  SegmentId previous_id = 0;
  for (const auto& [segment_id, usage] : segments) {
    if (!usage.fragments) continue;
    manifest.add_fragment_usages(segment_id - std::exchange(previous_id, segment_id));
    manifest.add_fragment_usages(usage.fragments->fragment_count);
    manifest.add_fragment_usages(usage.fragments->granule_count);
  }
}

Status restore_fragment_usages(const proto::StoreManifest& manifest, SegmentTable& segments) {
  const auto& values = manifest.fragment_usages();
  SegmentId segment_id = 0;
  for (int index = 0; index < values.size(); index += 3) {
    const auto segment = segments.find(segment_id += values[index]);
    if (segment == segments.end() || index + 3 > values.size()) {
      return make_error(ErrorCode::kCorruption, "the fragment counts of segment {} are malformed",
                        segment_id);
    }
    segment->second.fragments = {static_cast<uint32_t>(values[index + 1]),
                                 static_cast<uint32_t>(values[index + 2])};
  }
  return {};
}

void encode_blob(const Blob& blob, proto::StoreBlob& message) {
  message.set_size_bytes(blob.size_bytes);
  for (const BlockPointer& pointer : blob.pointers) {
    message.add_addresses(pointer.address);
    message.add_checksums(pointer.checksum);
  }
  BlockAddress copy_address = 0;
  for (const BlockPointer& pointer : blob.copy_pointers) {
    message.add_copy_address_deltas(pointer.address - copy_address);
    copy_address = pointer.address;
  }
}

Result<Blob> decode_blob(const proto::StoreBlob& message) {
  if (message.addresses_size() != message.checksums_size() ||
      std::cmp_not_equal(message.addresses_size(),
                         divide_rounding_up(message.size_bytes(), kBlockSize))) {
    return make_error(ErrorCode::kCorruption,
                      "a blob of {} bytes has {} addresses and {} checksums", message.size_bytes(),
                      message.addresses_size(), message.checksums_size());
  }
  const int copy_count = message.copy_address_deltas_size();
  if (copy_count != 0 && copy_count != message.addresses_size()) {
    return make_error(ErrorCode::kCorruption, "a blob has {} addresses and {} copy addresses",
                      message.addresses_size(), copy_count);
  }
  Blob blob{.size_bytes = message.size_bytes()};
  for (int index = 0; index < message.addresses_size(); ++index) {
    blob.pointers.push_back({message.addresses(index), message.checksums(index)});
  }
  BlockAddress copy_address = 0;
  for (int index = 0; index < copy_count; ++index) {
    copy_address += message.copy_address_deltas(index);
    blob.copy_pointers.push_back({copy_address, message.checksums(index)});
  }
  return blob;
}

Result<RunList> decode_runs(const google::protobuf::RepeatedPtrField<proto::StoreBlob>& messages) {
  RunList runs;
  for (const proto::StoreBlob& message : messages) {
    Result<Blob> blob = decode_blob(message);
    if (!blob) return forward_error(blob);
    runs.push_back(std::make_shared<RecordRun>(RecordRun{.blob = std::move(*blob)}));
  }
  return runs;
}

Result<proto::StoreRoot> decode_root(const std::string& encoded) {
  proto::StoreRoot root;
  if (encoded.empty()) {
    root.set_next_segment_id(1);
  } else if (!root.ParseFromString(encoded)) {
    return make_error(ErrorCode::kCorruption, "the store root of {} bytes is malformed",
                      encoded.size());
  } else if (root.format_version() == 0 || root.format_version() > kFormatVersion) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the store has format version {} and this program reads up to version {}; run the "
        "release that wrote the pool",
        root.format_version(), kFormatVersion);
  }
  return root;
}

// Adds the manifest's segments to `segments`.
Task<Result<Checkpoint>> read_manifest(SegmentArray& array, TimeSlicer& slicer,
                                       const proto::StoreRoot& root, SegmentTable& segments) {
  Result<Blob> blob = decode_blob(root.manifest());
  if (!blob) co_return forward_error(blob);
  std::vector<Blob> blobs{*blob};
  const Result<Bytes> contents = co_await read_blobs(array, slicer, std::move(blobs));
  if (!contents) co_return forward_error(contents);
  proto::StoreManifest manifest;
  if (!manifest.ParseFromArray(contents->data(), static_cast<int>(contents->size()))) {
    co_return make_error(ErrorCode::kCorruption, "the store manifest of {} bytes is malformed",
                         contents->size());
  }
  Status status = restore_segments(array, manifest.segment_records(), segments);
  if (status) status = restore_fragment_usages(manifest, segments);
  if (!status) co_return forward_error(status);
  Result<RunList> metadata_runs = decode_runs(manifest.metadata_runs());
  Result<RunList> family_runs = metadata_runs ? decode_runs(manifest.family_runs()) : metadata_runs;
  if (!family_runs) co_return forward_error(family_runs);
  if (root.format_version() == 1) upgrade_manifest(manifest);
  Checkpoint checkpoint{.map = decode_block_map(manifest),
                        .metadata_runs = std::move(*metadata_runs),
                        .suspects = decode_suspects(manifest.suspects()),
                        .has_family_runs = root.format_version() > kInlineFamilyFormatVersion,
                        .family_runs = std::move(*family_runs),
                        .manifest = std::move(*blob)};
  decode_inline_families(manifest, checkpoint.map);
  Result<Bytes> records = co_await read_blobs(array, slicer, list_blobs(checkpoint.family_runs));
  if (!records) co_return forward_error(records);
  const Status loaded = load_family_records(SharedBytes(std::move(*records)), checkpoint.map);
  if (!loaded) co_return forward_error(loaded);
  co_return checkpoint;
}

}  // namespace

std::string encode_manifest(const Checkpoint& checkpoint, const SegmentLog& log) {
  proto::StoreManifest manifest;
  encode_block_map(checkpoint.map, manifest);
  encode_suspects(checkpoint.suspects, *manifest.mutable_suspects());
  for (const auto& [segment_id, usage] : log.get_segments()) {
    append_segment_record(log.get_array(), segment_id, usage, *manifest.mutable_segment_records());
  }
  encode_fragment_usages(log.get_segments(), manifest);
  for (const auto& run : checkpoint.metadata_runs)
    encode_blob(run->blob, *manifest.add_metadata_runs());
  for (const auto& run : checkpoint.family_runs)
    encode_blob(run->blob, *manifest.add_family_runs());
  if (!checkpoint.has_family_runs) encode_inline_families(checkpoint.map, manifest);
  return manifest.SerializeAsString();
}

std::string encode_root(const Checkpoint& checkpoint, const SegmentLog& log) {
  const Blob& manifest = checkpoint.manifest;
  proto::StoreRoot root;
  root.set_format_version(checkpoint.has_family_runs ? kFormatVersion : kInlineFamilyFormatVersion);
  root.set_array_state(log.get_array().encode_state());
  root.set_protected_capacity_bytes(checkpoint.protected_capacity_bytes);
  root.set_next_segment_id(log.get_next_segment_id());
  encode_blob(manifest, *root.mutable_manifest());
  absl::btree_set<SegmentId> segment_ids;
  for (const BlockPointer& pointer : manifest.list_all_pointers()) {
    segment_ids.insert(get_segment_id(pointer.address));
  }
  for (const SegmentId segment_id : segment_ids) {
    append_segment_record(log.get_array(), segment_id, log.get_segments().at(segment_id),
                          *root.mutable_segment_records());
  }
  PAIRSTORE_CHECK(root.ByteSizeLong() <= kMaxStoreRootSize);
  return root.SerializeAsString();
}

Task<Result<Checkpoint>> load_checkpoint(SegmentLog& log, TimeSlicer& slicer, std::string root) {
  const Result<proto::StoreRoot> decoded = decode_root(root);
  if (!decoded) co_return forward_error(decoded);
  SegmentArray& array = log.get_array();
  SegmentTable segments;
  Status status = array.restore_state(decoded->array_state());
  if (status) status = restore_segments(array, decoded->segment_records(), segments);
  if (!status) co_return forward_error(status);

  Result<Checkpoint> checkpoint;
  if (!root.empty()) checkpoint = co_await read_manifest(array, slicer, *decoded, segments);
  if (!checkpoint) co_return checkpoint;
  checkpoint->protected_capacity_bytes = decoded->protected_capacity_bytes();
  array.finish_restore();
  log.restore(std::move(segments), decoded->next_segment_id());
  co_return checkpoint;
}

}  // namespace pairstore
