#include "pool/moves/import_suspension.h"

namespace pairstore {

void suspend_imports(const ImportTable& imports, JournalWriter& writer) {
  // Repeated restarts must not use up the reserve of a full journal.
  const bool is_needed =
      writer.has_space(0) ? imports.has_suspendable_import() : imports.has_unsuspended_import();
  if (!is_needed) return;
  proto::JournalCommand command;
  command.mutable_host_command()->mutable_move()->mutable_suspend_imports();
  PAIRSTORE_CHECK(writer.append_command({}, command));
}

}  // namespace pairstore
