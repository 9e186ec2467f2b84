#pragma once

#include <memory>
#include <variant>

namespace pairstore {

// A member through which code can learn that a callback has destroyed the enclosing object:
//
//   const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
//   on_data_(bytes);
//   if (lifetime.expired()) return;
class LifetimeGuard {
 public:
  using Observer = std::weak_ptr<std::monostate>;

  LifetimeGuard() = default;
  LifetimeGuard(const LifetimeGuard&) = delete;
  LifetimeGuard& operator=(const LifetimeGuard&) = delete;

  [[nodiscard]] Observer make_observer() const { return token_; }
  // Expires all observers before the object is destroyed.
  void end_lifetime() { token_.reset(); }
  [[nodiscard]] bool is_alive() const { return token_ != nullptr; }

 private:
  std::shared_ptr<std::monostate> token_ = std::make_shared<std::monostate>();
};

}  // namespace pairstore
