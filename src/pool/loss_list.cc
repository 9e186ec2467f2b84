#include "pool/loss_list.h"

namespace pairstore {
namespace {

proto::LossCause encode_loss_cause(LostRange::Cause cause) {
  if (cause == LostRange::Cause::kUnreadableData) return proto::LOSS_CAUSE_UNREADABLE_DATA;
  return cause == LostRange::Cause::kUnreadableMap ? proto::LOSS_CAUSE_UNREADABLE_MAP
                                                   : proto::LOSS_CAUSE_DESTROYED;
}

// Returns an empty name for a hidden volume of a move.
std::string get_listed_name(const Volume& volume) {
  const proto::VolumeProtection& protection = volume.protection();
  return protection.has_deletion() ? protection.deletion().item().name() + " (deleted)"
                                   : volume.name();
}

// Calls visitor(volume, range) with each range, clipped to its volume.
template <typename Visitor>
void visit_volume_losses(const LossReport& report, const VolumeCatalog& catalog, Visitor visitor) {
  for (LostRange range : report.ranges) {
    const Volume* volume = catalog.find_by_id(range.volume_id);
    if (volume == nullptr || get_listed_name(*volume).empty() ||
        range.offset >= volume->size_bytes())
      continue;
    range.length = std::min(range.length, volume->size_bytes() - range.offset);
    visitor(*volume, range);
  }
}

}  // namespace

proto::LossList list_volume_losses(const LossReport& report, const VolumeCatalog& catalog) {
  proto::LossList list;
  list.set_is_truncated(report.is_truncated);
  visit_volume_losses(report, catalog, [&list](const Volume& volume, const LostRange& range) {
    if (list.volumes().empty() || list.volumes().rbegin()->name() != get_listed_name(volume)) {
      list.add_volumes()->set_name(get_listed_name(volume));
    }
    proto::LossList::Range& encoded = *list.mutable_volumes()->rbegin()->add_ranges();
    encoded.set_offset(range.offset);
    encoded.set_length(range.length);
    encoded.set_cause(encode_loss_cause(range.cause));
  });
  return list;
}

proto::LossSummary summarize_volume_losses(const LossReport& report, const VolumeCatalog& catalog) {
  proto::LossSummary summary;
  VolumeId previous_id = 0;
  visit_volume_losses(report, catalog, [&](const Volume& /*volume*/, const LostRange& range) {
    summary.set_lost_bytes(summary.lost_bytes() + range.length);
    if (std::exchange(previous_id, range.volume_id) != range.volume_id) {
      summary.set_volume_count(summary.volume_count() + 1);
    }
  });
  return summary;
}

}  // namespace pairstore
