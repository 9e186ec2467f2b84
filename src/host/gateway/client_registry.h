#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "host/gateway/writer_state.h"
#include "runtime/linux/file_descriptor.h"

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
  pid_t process_id = 0;  // 0 for all processes outside the gateway's PID namespace.
  // Tells the processes with one ID apart. For the ID 0 it is 0, or the pidfs_inode of one process.
  uint64_t start_time = 0;
  uint64_t pidfs_inode = 0;  // Only for the ID 0. See read_pidfs_inode(). Not stored in the file.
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
  // The digests of the submitted writes whose replies the process has not been seen to read. It may
  // include nbd::kAnyWriteDigest.
  std::set<uint64_t> unconfirmed_digests;
  // Another process may have written through this socket after such a write.
  bool may_be_overwritten = false;
  // A connection under the volume's other export name has added the expected resends. It does not
  // replace this record, so later ones would restart their timer. Not stored in the file.
  bool has_other_export_resends = false;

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
  // Precedes remove_connection(). Makes the record of a connection from outside the PID namespace
  // apply only to its own process, if add_external_process() has identified that.
  Status narrow_external_record(uint64_t connection_id);
  // Returns read_pidfs_inode().
  uint64_t add_external_process(FileDescriptor pidfd);
  // True if the process of the connection may still resend a write of an interrupted one. Only
  // add_connection() and remove_connection() can make it true.
  [[nodiscard]] bool has_expected_resends(uint64_t connection_id) const;
  // Fails if digest is that of an expected resend which could undo another process's write.
  Status admit_resend(uint64_t connection_id, uint64_t digest);
  // See NegotiatedExport::record_write_activity.
  Status record_write_activity(uint64_t connection_id, std::optional<uint64_t> digest);
  // Marks the expected resends that could undo a write of writers.
  void mark_expected_resends(const std::string& volume_name, const WriterState& writers);
  // Starts the timer of the expected resends whose process has written, and removes expired ones.
  void expire_expected_resends(TimePoint now);
  // Must precede the confirmation of the write replies that update_writer_state() reports.
  void begin_confirmation(const std::string& volume_name);
  // Gives the selected open connections this state, unless theirs is newer.
  Status update_writer_state(absl::FunctionRef<bool(uint64_t connection_id)> is_selected,
                             const WriterState& writers);
  [[nodiscard]] Status save_records() const;

 private:
  // The writes that a reconnected process may still resend, on any connection. Not stored in the
  // file.
  struct ExpectedResends {
    ClientRecord record;  // Of an interrupted connection.
    bool has_written = false;
    TimePoint expiry_time = TimePoint::max();
  };

  // True if the connection has the process and the volume of record.
  [[nodiscard]] bool may_resend_on(uint64_t connection_id, const ClientRecord& record) const;
  void add_expected_resends(uint64_t connection_id, const ClientRecord& record);
  // For the interrupted connections of client's process under the volume's other export name.
  void add_other_export_resends(ClientRecord client);
  // Returns the processes of a connection: its peer, and the parent of a proxy's child.
  [[nodiscard]] std::set<pid_t> list_process_ids(uint64_t connection_id) const;
  [[nodiscard]] bool is_other_process_writing(const ClientRecord& client) const;
  // Returns true if a record has changed.
  bool mark_overwritten_records(uint64_t writing_connection_id);
  void remove_exited_processes();

  std::string path_;
  uint64_t boot_id_;
  // The number of interrupted connections with each record.
  std::map<ClientRecord, size_t> earlier_counts_;
  std::multimap<uint64_t, ClientRecord> connections_;  // By connection ID.
  // By the ID of the connection that added them, which they outlive.
  std::multimap<uint64_t, ExpectedResends> expected_resends_;
  uint64_t last_connection_id_ = 0;
  // The connections beside which no other process has written since begin_confirmation().
  std::set<uint64_t> sole_writer_ids_;
  bool has_unsaved_overwrite_ = false;  // The file may lack a mark that protects a write.
  std::map<uint64_t, FileDescriptor> external_pidfds_;  // By pidfs inode.
};

}  // namespace pairstore
