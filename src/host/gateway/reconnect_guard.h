#pragma once

#include "host/client/cluster_client.h"
#include "host/nbd/connection_server.h"

namespace pairstore {

// NBD identifies an export only by its name, and a client such as QEMU reconnects to a restarted
// gateway and resends its writes. The result passes connections to server. It refuses the requests
// of a process whose volume has been replaced, restored or rolled back since an earlier gateway at
// socket_path served it, and the writes of one whose volume another writer or process may have
// written. It refuses the handshake of a process for which the default export was another volume.
// volumes must outlive it.
std::unique_ptr<nbd::ConnectionServer> create_reconnect_guard(
    Clock& clock, std::unique_ptr<nbd::ConnectionServer> server, std::span<const NbdExport> volumes,
    const WriterIdentity& gateway, const std::string& socket_path, uint64_t boot_id);

}  // namespace pairstore
