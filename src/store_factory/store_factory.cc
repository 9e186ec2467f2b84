#include "in_place_store/in_place_store.h"
#include "store/store.h"

namespace pairstore {

std::unique_ptr<Store> create_store(StoreEnvironment environment) {
  return create_in_place_store(std::move(environment));
}

}  // namespace pairstore
