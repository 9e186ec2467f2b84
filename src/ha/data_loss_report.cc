#include "ha/data_loss_report.h"

#include <fmt/format.h>

namespace pairstore {
namespace {

std::string describe_known_loss(const JournalRing& ring, const JournalPosition& committed) {
  const JournalPosition& head = ring.get_head();
  if (ring.contains(committed)) return "no record is known to be lost, but";
  if (committed.lsn <= head.lsn || committed.offset <= head.offset) {
    return fmt::format(
        "the record with LSN {} of epoch {} is lost, possibly with earlier ones, and",
        committed.lsn, committed.epoch);
  }
  return fmt::format("the records with LSNs {} to {} ({} bytes of journal) are lost, and",
                     head.lsn + 1, committed.lsn, committed.offset - head.offset);
}

}  // namespace

std::string describe_data_loss(std::string_view pool_name, const JournalRing& ring,
                               const JournalPosition& committed, size_t lost_write_count) {
  const std::string lost_writes =
      fmt::format("; the sectors of {} damaged writes fail with EIO until they are overwritten",
                  lost_write_count);
  return fmt::format(
      "pool {} was rolled back to LSN {}: {} an unknown number of later acknowledged writes may be "
      "lost; hosts must attach again and verify their data; NVMe hosts get errors until "
      "'pairstore volume map' is repeated{}",
      pool_name, ring.get_head().lsn, describe_known_loss(ring, committed),
      lost_write_count > 0 ? lost_writes : "");
}

}  // namespace pairstore
