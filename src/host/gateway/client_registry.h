#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "host/gateway/writer_state.h"

namespace pairstore {

// The values are part of the file format. A connection replaces only a record of at most its own.
enum class ClientUsage : uint8_t {
  kClosed = 0,  // It was idle and has closed. Only the volume of its default export matters.
  kReading = 1,
  kWriting = 2,
};

// A process's connection, and its volume at the time of the handshake.
struct ClientRecord {
  uint64_t boot_id = 0;
  pid_t process_id = 0;     // 0 for all processes outside the gateway's PID namespace.
  uint64_t start_time = 0;  // Tells the processes with one ID apart.
  bool is_default_export = false;
  std::string volume_name;
  std::string volume_uuid;
  uint64_t content_id = 0;
  WriterState writers;
  ClientUsage usage = ClientUsage::kWriting;
  // The gateway has stopped after the process had read the replies to all submitted writes.
  bool is_drained = false;
  // The process has closed its connection to this running gateway after it had read those replies.
  // Not stored in the file.
  bool has_closed_drained = false;

  auto operator<=>(const ClientRecord&) const = default;
};

// The connections to a gateway's socket, in the file SOCKET.clients. One that was interrupted, for
// example by its gateway's exit, stays in the file until its process reconnects or exits.
class ClientRegistry {
 public:
  ClientRegistry(const std::string& socket_path, uint64_t boot_id)
      : path_(socket_path + ".clients"), boot_id_(boot_id) {}

  // Reads the clients of earlier gateways.
  void load_records();
  // Returns the interrupted connections that have the process and the export name of client.
  [[nodiscard]] std::vector<ClientRecord> list_earlier_records(const ClientRecord& client) const;
  // The same, for the other sockets of this machine on which no gateway listens.
  [[nodiscard]] std::vector<ClientRecord> list_neighbour_records(const ClientRecord& client) const;
  [[nodiscard]] bool has_writing_connection(const std::string& volume_name) const;
  [[nodiscard]] const std::string& get_path() const { return path_; }

  // Replaces one of list_earlier_records() for each process of a connection, and returns a positive
  // connection ID.
  Result<uint64_t> add_connection(const std::vector<ClientRecord>& clients);
  Status remove_connection(uint64_t connection_id, bool may_reconnect);
  // For a connection that was idle when it closed. The process may still reconnect.
  Status close_idle_connection(uint64_t connection_id);
  // These two precede remove_connection() for a connection that cannot repeat a write. The first
  // is for one that its client has closed, and the second for one that the gateway has.
  Status record_closed_reader(uint64_t connection_id, bool was_volume_shared);
  Status record_drained_connection(uint64_t connection_id);
  // Gives the selected open connections this state, unless theirs is newer.
  Status update_writer_state(absl::FunctionRef<bool(uint64_t connection_id)> is_selected,
                             const WriterState& writers);
  [[nodiscard]] Status save_records() const;

 private:
  std::string path_;
  uint64_t boot_id_;
  // The number of interrupted connections with each record.
  std::map<ClientRecord, size_t> earlier_counts_;
  std::multimap<uint64_t, ClientRecord> connections_;  // By connection ID.
  uint64_t last_connection_id_ = 0;
};

}  // namespace pairstore
