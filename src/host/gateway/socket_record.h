// The file SOCKET.exports. docs/formats/socket-record.md describes it.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/error.h"

namespace pairstore {

// The state of a volume on which the clients of its export rely.
struct ExportState {
  std::string name;
  std::string uuid;
  uint64_t content_id = 0;
  // The rest is only for a writable export.
  std::optional<uint32_t> claim_generation;
  uint64_t boot_id = 0;  // Of the gateway.
  // Present if the pool admitted a second writer of this boot without raising claim_generation, as
  // it does below feature level 5. See proto::VolumeAccess.
  std::optional<uint64_t> socket_change_count;

  bool operator==(const ExportState&) const = default;
};

// What the clients of a socket's gateways may have cached or may resend. NBD identifies an export
// only by its name, and a client such as QEMU reconnects to the next gateway by itself.
struct SocketRecord {
  std::map<std::string, ExportState> exports;  // By name.
  std::string default_name;                    // Of the export that the empty name selected.

  bool operator==(const SocketRecord&) const = default;

  [[nodiscard]] bool has_writable_export(const std::string& name) const;
  // These fail with kDataLoss if an earlier client could mistake the export for the one that it
  // had.
  [[nodiscard]] Status check_default_export(const std::string& name) const;
  // may_hold_claim is false if current has no claim of this gateway, as on a shared volume.
  [[nodiscard]] Status check_export(const ExportState& current, bool may_hold_claim) const;

  // Requires that check_export() succeeds. A read-only export keeps the state of a writable one.
  void add_export(const ExportState& current);
};

std::string make_socket_record_path(const std::string& socket_path);

// Returns an empty record if there is no file, and fails with kDataLoss if it is malformed.
Result<SocketRecord> read_socket_record(const std::string& socket_path);
// Replaces the file durably, or deletes it for an empty record.
Status write_socket_record(const std::string& socket_path, const SocketRecord& record);

}  // namespace pairstore
