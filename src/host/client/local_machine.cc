#include "host/client/local_machine.h"

#include <sys/utsname.h>

#include <fstream>

#include "protocol/writer_name.h"

namespace pairstore {

WriterIdentity LocalMachine::get_identity() const {
  // systemd writes "uninitialized" during the first boot.
  const bool has_machine_id = !machine_id.empty() && machine_id != "uninitialized";
  const uint64_t derived_id = derive_writer_id(has_machine_id ? machine_id : node_name);
  return {.machine_name = make_machine_origin(node_name, fmt::format("{:016x}", derived_id)),
          .machine_id = derived_id,
          .origin_digest = derive_writer_id(get_origin()),
          .boot_id = derive_writer_id(boot_id)};
}

std::string LocalMachine::get_origin() const { return make_machine_origin(node_name, machine_id); }

const LocalMachine& read_local_machine() {
  // Never freed, because an application can use the library while it exits.
  static const LocalMachine& local_machine = *new LocalMachine([] {
    utsname system{};
    uname(&system);
    LocalMachine machine{.node_name = system.nodename};
    std::ifstream("/etc/machine-id") >> machine.machine_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> machine.boot_id;
    return machine;
  }());
  return local_machine;
}

}  // namespace pairstore
