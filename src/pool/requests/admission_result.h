#pragma once

#include <cstdint>

namespace pairstore {

enum class AdmissionResult : uint8_t {
  kAdmitted,
  kVolumeMustWait,  // The requests of other volumes may proceed.
  kPoolMustWait,
};

}  // namespace pairstore
