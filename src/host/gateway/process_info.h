// What /proc tells about the process at the other end of a gateway's socket.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Returns 0 if the process does not exist or /proc hides it.
uint64_t read_process_start_time(pid_t process_id);

// Returns the parent of a proxy's child: the child still runs the parent's program, or has an
// accepted connection as its standard input, as under inetd. One of the two must be able to have a
// listening socket. Returns 0 for any other process.
pid_t find_proxy_parent(pid_t process_id);

// False if each socket of the process listens or is an unnamed Unix socket, such as its connection
// to a gateway. It then relays for no client.
bool may_have_accepted_connection(pid_t process_id);

bool has_process_exited(const FileDescriptor& pidfd);
// Returns a number that identifies the process in all PID namespaces of this boot, or 0 if pidfd is
// not open or the kernel has no such numbers.
uint64_t read_pidfs_inode(const FileDescriptor& pidfd);

}  // namespace pairstore
