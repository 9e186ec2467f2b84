#include "protocol/process_control.h"

namespace pairstore {

std::string_view get_program_version() { return PAIRSTORE_VERSION; }

}  // namespace pairstore
