#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/error.h"

namespace pairstore {

// One process's connections to one export, and the volume as it was when the process connected.
struct ClientRecord {
  uint64_t boot_id = 0;
  pid_t process_id = 0;     // 0 for all processes outside the gateway's PID namespace.
  uint64_t start_time = 0;  // Tells the processes with one ID apart.
  std::string export_name;
  std::string volume_uuid;
  uint64_t content_id = 0;
  uint64_t writer_change_count = 0;

  auto operator<=>(const ClientRecord&) const = default;
};

// Returns 0 if the process does not exist or /proc hides it.
uint64_t read_process_start_time(pid_t process_id);

// The processes that are connected to a gateway's socket, in the file SOCKET.clients. A process
// that was connected when its gateway exited stays in the file until it reconnects or exits.
class ClientRegistry {
 public:
  ClientRegistry(const std::string& socket_path, uint64_t boot_id)
      : path_(socket_path + ".clients"), boot_id_(boot_id) {}

  // Reads the clients of earlier gateways.
  void load_records();
  // Returns the record that an earlier gateway has left for the process and export of client.
  [[nodiscard]] const ClientRecord* find_earlier_record(const ClientRecord& client) const;
  [[nodiscard]] const std::string& get_path() const { return path_; }

  // Both write the file unless the client has another connection.
  Status add_connection(const ClientRecord& client);
  Status remove_connection(const ClientRecord& client);
  [[nodiscard]] Status save_records() const;

 private:
  std::string path_;
  uint64_t boot_id_;
  std::set<ClientRecord> earlier_records_;
  std::map<ClientRecord, size_t> connection_counts_;
};

}  // namespace pairstore
