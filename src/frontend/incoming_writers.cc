#include "frontend/incoming_writers.h"

#include <absl/algorithm/container.h>

#include "pool/state/pool_state.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

IncomingWriterMatch match_writer(const WriterIdentity& writer, const std::string& writer_address,
                                 const StockMachine& machine) {
  using enum IncomingWriterMatch;
  const WriterIdentity& identity = machine.identity;
  // The machine name of a stock writer is its protocol.
  if (!writer.is_stock() || writer.boot_id == 0 || writer.host_name != identity.host_name ||
      writer.machine_name != identity.machine_name) {
    return kNoWriter;
  }
  if (writer.boot_id == identity.boot_id || has_wildcard_address_match(writer, identity) ||
      absl::c_linear_search(writer.list_partner_boot_ids(), identity.boot_id)) {
    return kSameBoot;
  }
  const bool may_be_writer = writer.host_identifier_digest == 0 ||
                             writer.host_identifier_digest == identity.host_identifier_digest ||
                             writer_address.empty() || machine.peer_address.empty() ||
                             writer_address == machine.peer_address;
  return may_be_writer ? kUncertain : kOtherMachine;
}

bool has_claim(const AccessControl& access, const StockMachine& machine) {
  const proto::HostRecord* host = access.get_hosts().find_by_name(machine.identity.host_name);
  if (host == nullptr) return false;
  for (const Volume& volume : access.select_mapped_volumes(host->credential_id(), "")) {
    for (const auto& [identity, writer] : access.get_claims().get_claim(volume.id()).writers) {
      if (match_writer(identity, writer.peer_address, machine) == IncomingWriterMatch::kSameBoot)
        return true;
    }
  }
  return false;
}

}  // namespace

IncomingWriterMatch match_incoming_writers(const PoolState& state, const StockMachine& machine) {
  IncomingWriterMatch match = IncomingWriterMatch::kNoWriter;
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    for (const proto::MoveImage& image : move.images()) {
      for (const proto::VolumeAccess::Writer& writer : image.item().access().writers()) {
        IncomingWriterMatch writer_match = match_writer(get_stored_identity(writer, writer.name()),
                                                        writer.peer_address(), machine);
        // A claim outlasts its sessions, so machine may have replaced a writer that has none.
        if (writer_match == IncomingWriterMatch::kOtherMachine && writer.client_ids().empty()) {
          writer_match = IncomingWriterMatch::kUncertain;
        }
        match = std::max(match, writer_match);
      }
    }
  }
  return match;
}

bool is_displaced_by_incoming_writer(const PoolState& state, const StockMachine& holder,
                                     const StockMachine& newcomer) {
  return match_incoming_writers(state, newcomer) > match_incoming_writers(state, holder) &&
         !has_claim(state.get_access(), holder);
}

}  // namespace pairstore
