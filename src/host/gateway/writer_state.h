// Decides whether an interrupted client, a process or a kernel device, may resend its writes.
#pragma once

#include "protocol/host.pb.h"
#include "protocol/writer_identity.h"

namespace pairstore {

// The writers of a volume, as one gateway sees them at one time.
struct WriterState {
  uint64_t change_count = 0;  // See proto::VolumeAccess.writer_change_count.
  // Another boot is attached too, and can write without a change of change_count.
  bool has_other_writer = false;
  // The same for another gateway, a library client or an initiator of this boot.
  bool has_other_local_writer = false;
  // Changes with each write that is not from this gateway's socket. 0 if the pool reports none.
  uint64_t other_write_id = 0;
  // While has_other_local_writer is false, changes when a writer with another socket path attaches.
  // A takeover, restart or move does not change it. 0 below feature level 4.
  uint64_t other_attach_id = 0;

  auto operator<=>(const WriterState&) const = default;
};

// access, change_count and last_writes are from a proto::VolumeInfo.
WriterState make_writer_state(const WriterIdentity& gateway, const proto::VolumeAccess& access,
                              uint64_t change_count, const proto::LastWrites& last_writes = {});

// True if gateway is attached for writing. The record of a client that is connected to it may then
// take the present state, once the client has read the replies to its earlier writes.
bool is_attached_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access);
// The same, and no other boot is attached.
bool is_only_writer(const WriterIdentity& gateway, const proto::VolumeAccess& access);

inline bool may_other_writer_have_written(const WriterState& earlier, const WriterState& current) {
  return earlier.change_count != current.change_count || earlier.has_other_writer ||
         current.has_other_writer;
}

inline bool may_other_write_id_have_changed(const WriterState& earlier,
                                            const WriterState& current) {
  return earlier.other_write_id == 0 || earlier.other_write_id != current.other_write_id;
}

inline bool may_other_local_writer_have_written(const WriterState& earlier,
                                                const WriterState& current) {
  return (earlier.has_other_local_writer || current.has_other_local_writer ||
          earlier.other_attach_id != current.other_attach_id) &&
         may_other_write_id_have_changed(earlier, current);
}

}  // namespace pairstore
