#pragma once

#include "pool/journal_writer.h"

namespace pairstore {

// For a new owner that has neither owned nor mirrored the pool until now, before it serves. Both
// controllers may have been stopped, and an operator may have returned the volumes of an unfinished
// move to their source.
void suspend_imports(const ImportTable& imports, JournalWriter& writer);

}  // namespace pairstore
