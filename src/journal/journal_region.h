#pragma once

#include "journal/journal_ring.h"
#include "journal/region_header.h"
#include "runtime/runtime.h"

namespace pairstore {

std::string get_journal_path(const ControllerConfig& controller);
std::string get_journal_path(const PoolLocator& pool, size_t controller_index);
// Returns zeros for the bytes that the file lacks. Blocks, and bypasses the Runtime.
Bytes read_header_block(const std::string& path, uint64_t offset);
// Makes block, the header of another region, that of region. Only the size changes.
void copy_resized_header(ByteSpan block, MutableByteSpan region);

// One pool's part of a controller's journal file: a header block, followed by the ring.
class JournalRegion {
 public:
  // Replaces the journal ID if the region is new, or if the machine has rebooted since the region
  // was last open and it was not closed.
  static Result<JournalRegion> open(Runtime& runtime, const PoolLocator& pool,
                                    size_t controller_index);
  // Fails if open() would refuse the file. Changes nothing, so another process may have it open.
  // Blocks, and bypasses the Runtime.
  static Status check_stored_headers(const PoolLocator& pool, size_t controller_index);

  // Syncs the region, after which its ID survives a reboot. The ring must not change afterwards.
  Status close();

  // Fails if a restarted controller might not find the region's contents.
  [[nodiscard]] Status check_file() const { return mapping_->check_file(); }

  // Call as the head advances.
  void prefault_ahead_of_head();

  [[nodiscard]] ByteSpan get_bytes() const { return mapping_->get_bytes(); }
  [[nodiscard]] JournalRing& get_ring() { return ring_; }
  [[nodiscard]] const JournalRing& get_ring() const { return ring_; }
  [[nodiscard]] uint64_t get_journal_id() const { return header_.journal_id; }
  // A region of release 0.1.0 does not name its controller, and may be the partner's. It gets this
  // controller's name only from set_journal_id() or record_ownership().
  void set_journal_id(uint64_t journal_id);
  // Call if the ring may lack records that were written to it under its current ID.
  void revoke_journal_id(Runtime& runtime);
  void record_ownership(const Uuid& pool_uuid);
  [[nodiscard]] bool has_controller_name() const { return header_.controller_name_crc != 0; }
  // An earlier ID whose committed records the ring still holds, or 0.
  [[nodiscard]] uint64_t get_retained_journal_id() const { return header_.retained_journal_id; }
  void set_retained_journal_id(uint64_t journal_id);
  // Nil until the controller has read the pool's mailbox.
  [[nodiscard]] Uuid& get_pool_uuid() { return header_.pool_uuid; }
  // Call before a commit or a reply depends on the ring's records up to position. A scan that ends
  // earlier has then met a damaged record, and not a torn one.
  void set_acknowledged_position(const JournalPosition& position);
  // Only the epoch and the LSN are set, and neither if the position is unknown.
  [[nodiscard]] JournalPosition get_acknowledged_position() const;
  // Receipts outlast a change of the journal ID.
  [[nodiscard]] const CommitReceipt& get_receipt(ReceiptSlot slot) const {
    return receipts_[std::to_underlying(slot)];
  }
  void set_receipt(ReceiptSlot slot, const CommitReceipt& receipt);
  // Stored here so that a restarted controller still recognizes a shelf that was rolled back.
  [[nodiscard]] ShelfVersions& get_shelf_versions() { return header_.shelf_versions; }
  // Call after a change through get_pool_uuid() or get_shelf_versions(). Also repairs the header.
  void save_header() { store_region_header(header_, mapping_->get_bytes()); }

 private:
  explicit JournalRegion(std::unique_ptr<MappedRegion> mapping)
      : mapping_(std::move(mapping)), ring_(mapping_->get_bytes().subspan(kBlockSize)) {}

  std::unique_ptr<MappedRegion> mapping_;
  JournalRing ring_;
  RegionHeader header_{};  // The mapped header can be damaged at any time, so only open() reads it.
  std::array<CommitReceipt, kReceiptSlots.size()> receipts_;
  uint32_t controller_name_crc_ = 0;
  std::optional<uint64_t> prefaulted_offset_;
};

// Returns a random ID. It is never 0, which stands for no journal.
inline uint64_t generate_journal_id(Runtime& runtime) { return runtime.generate_random() | 1U; }

}  // namespace pairstore
