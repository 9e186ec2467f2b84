#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/access_view.h"
#include "frontend/host_transport.h"
#include "frontend/iscsi/pdu.h"
#include "pool/requests/write_preparer.h"

namespace pairstore::iscsi {

// A PDU with verified digests, on its way from a PduTransport to the loop.
struct IncomingPdu {
  uint64_t connection_id = 0;
  Header header;
  RequestPayload data;  // Of a complete WRITE, it can be a PreparedWrite.
  bool is_data_corrupt = false;
  uint64_t reserved_bytes = 0;  // For its admission.
  uint64_t charged_bytes = 0;   // See TransportGroup::push_input().
};

// The TCP connection of a session: its framing, its digests and its admission to the memory budget.
// A normal session does not read a PDU until the budget has room for it and its response. Any other
// connection reads only while it has little unsent output.
class PduTransport final : public HostTransport {
 public:
  using Input = IncomingPdu;
  using Output = Header;

  struct Callbacks {
    // The data is valid until the call returns. Must not destroy the PduTransport.
    Callback<const Pdu&, uint64_t /*reserved_bytes*/> on_pdu;
  };

  PduTransport(std::unique_ptr<Stream> stream, MemoryBudget& budget)
      : HostTransport(std::move(stream), budget) {}

  // Must be called before control returns to the event loop.
  void set_callbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }
  // Applies from the next PDU in each direction.
  void finish_login(Digests digests, bool is_normal_session);
  // Outdated volumes cost only time.
  void set_volumes(const MappedVolumes& volumes);

  void send_output(const Header& header, ByteSpan data);
  // The memory of the data that an R2T has requested is no longer leased.
  void cancel_burst(uint32_t transfer_tag) { requested_sizes_.erase(transfer_tag); }

  // Returns data that is independent of the socket's buffer.
  [[nodiscard]] RequestPayload prepare_data(const Pdu& pdu, WritePreparer& preparer) const;

 private:
  bool receive_pdu(ByteSpan& input) override;
  [[nodiscard]] bool must_pause_reading() const override {
    return !is_normal_session_ && get_output_bytes() > kDefaultSegmentSize;
  }

  // Returns the memory to reserve before the PDU's data is received.
  [[nodiscard]] uint64_t get_pdu_bytes(const Header& header) const;
  void record_data_out(const Header& header);

  Callbacks callbacks_;
  Digests digests_;
  bool is_normal_session_ = false;
  // What remains of the bursts that R2Ts have requested, by transfer tag. The loop has leased it.
  absl::flat_hash_map<uint32_t, uint64_t> requested_sizes_;
  absl::flat_hash_map<uint16_t, VolumeId> volume_ids_;  // By LUN.
};

}  // namespace pairstore::iscsi
