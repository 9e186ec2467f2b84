#include "host/client/local_machine.h"

#include <sys/utsname.h>

#include <fstream>

#include "protocol/writer_name.h"

namespace pairstore {

std::string LocalMachine::get_origin() const { return make_machine_origin(node_name, machine_id); }

LocalMachine read_local_machine() {
  utsname system{};
  uname(&system);
  LocalMachine machine{.node_name = system.nodename};
  std::ifstream("/etc/machine-id") >> machine.machine_id;
  return machine;
}

}  // namespace pairstore
