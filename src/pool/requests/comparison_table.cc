#include "pool/requests/comparison_table.h"

#include "base/test_hooks.h"
#include "pool/sector_reader.h"

namespace pairstore {
namespace {

bool is_same_request(const RequestContext& first, const RequestContext& second) {
  return first.connection_id == second.connection_id &&
         first.request.sequence_number == second.request.sequence_number;
}

bool needs_absent_disk(const std::optional<Status>& status) {
  return status && !*status && status->error().code == ErrorCode::kUnavailable;
}

}  // namespace

bool ComparisonTable::is_range_locked(const RequestContext& context) const {
  return std::ranges::any_of(comparisons_, [&context](const Comparison& comparison) {
    return have_overlap(comparison.context.request, context.request) &&
           !is_same_request(comparison.context, context);
  });
}

std::optional<ComparisonTable::Outcome> ComparisonTable::compare_range(
    const RequestContext& context, const Volume& volume, ByteSpan expected_data) {
  auto comparison = find_comparison(context);
  if (comparison == comparisons_.end()) comparison = comparisons_.insert(comparison, {context});
  // The lock does not hold off a restore.
  const uint64_t content_id = get_identity(volume).content_id();
  if (std::exchange(comparison->content_id, content_id) != content_id || !comparison->read ||
      needs_absent_disk(comparison->read->status)) {
    start_read(*comparison);
  }
  RangeRead& read = *comparison->read;
  if (!read.status) {
    record_probe("compare.waits_for_store");
    return std::nullopt;
  }
  if (!*read.status) return forward_error(*read.status);
  const HostRequest& request = context.request;
  if (!std::exchange(read.is_decrypted, true)) {
    cipher_.decrypt_blocks(volume.lineage_id(), request.offset / kBlockSize, read.blocks);
  }
  const ByteSpan data = ByteSpan(read.blocks).subspan(request.offset % kBlockSize, request.length);
  const auto difference = std::ranges::mismatch(data, expected_data).in1;
  if (difference == data.end()) return Outcome(std::nullopt);
  return Outcome(static_cast<uint32_t>(difference - data.begin()));
}

void ComparisonTable::unlock_range(const RequestContext& context) {
  if (context.request.opcode != HostOpcode::kCompareAndWrite) return;
  const auto comparison = find_comparison(context);
  if (comparison == comparisons_.end()) return;
  comparisons_.erase(comparison);
  on_change_();
}

std::list<ComparisonTable::Comparison>::iterator ComparisonTable::find_comparison(
    const RequestContext& context) {
  return std::ranges::find_if(comparisons_, [&context](const Comparison& comparison) {
    return is_same_request(comparison.context, context);
  });
}

void ComparisonTable::start_read(Comparison& comparison) {
  const HostRequest& request = comparison.context.request;
  const auto read =
      std::make_shared<RangeRead>(Bytes(get_block_range(request).block_count * kBlockSize));
  comparison.read = read;
  read_sectors(state_, store_,
               {.volume_id = request.volume_id,
                .offset = request.offset,
                .length = request.length,
                .generation_count = state_.get_generations().size(),
                .blocks = read->blocks},
               [this, read](const Status& status) {
                 read->status = status;
                 on_change_();
               });
}

}  // namespace pairstore
