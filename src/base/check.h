// PAIRSTORE_CHECK, and the machinery that captures the operands of its condition.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <functional>
#include <string>
#include <type_traits>
#include <utility>

namespace pairstore {

[[noreturn]] void abort_on_broken_invariant(std::string_view description, const char* file,
                                            int line);

}  // namespace pairstore

namespace pairstore::check_internal {

// Prints only numbers and errors, because other values can be keys or volume data.
template <typename T>
std::string describe_operand(const T& value) {
  if constexpr (std::is_arithmetic_v<T>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("{}", +std::to_underlying(value));
  } else if constexpr (requires { value.error().message; }) {
    return value ? "success" : value.error().message;
  } else if constexpr (requires { std::chrono::nanoseconds(value); }) {
    return fmt::format("{} ns", std::chrono::nanoseconds(value).count());
  } else if constexpr (requires { value.describe_operands(); }) {
    return value.describe_operands();
  } else {
    return "?";
  }
}

template <typename T>
concept Integer = std::is_integral_v<T> && !std::is_same_v<T, bool>;

// Integers are compared by value, whatever their signedness.
template <typename Left, typename Right, typename Predicate>
constexpr bool compare_operands(const Left& left, const Right& right, Predicate predicate) {
  if constexpr (Integer<Left> && Integer<Right>) {
    if constexpr (std::is_signed_v<Left> != std::is_signed_v<Right>) {
      return predicate(int{std::cmp_greater(+left, +right)}, int{std::cmp_less(+left, +right)});
    } else {
      return predicate(left, right);
    }
  } else {
    return predicate(left, right);
  }
}

template <typename Left, typename Right>
struct Comparison {
  constexpr explicit operator bool() const { return is_true; }
  [[nodiscard]] std::string describe_operands() const {
    return describe_operand(left) + " and " + describe_operand(right);
  }

  const Left& left;
  const Right& right;
  bool is_true;
};

template <typename Left>
struct Operand {
  constexpr explicit operator bool() const { return static_cast<bool>(left); }
  [[nodiscard]] std::string describe_operands() const { return describe_operand(left); }

  template <typename Right, typename Predicate>
  constexpr Comparison<Left, Right> compare_with(const Right& right, Predicate predicate) const {
    return {left, right, compare_operands(left, right, predicate)};
  }
  constexpr auto operator==(const auto& right) const {
    return compare_with(right, std::equal_to());
  }
  constexpr auto operator!=(const auto& right) const {
    return compare_with(right, std::not_equal_to());
  }
  constexpr auto operator<(const auto& right) const { return compare_with(right, std::less()); }
  constexpr auto operator<=(const auto& right) const {
    return compare_with(right, std::less_equal());
  }
  constexpr auto operator>(const auto& right) const { return compare_with(right, std::greater()); }
  constexpr auto operator>=(const auto& right) const {
    return compare_with(right, std::greater_equal());
  }

  const Left& left;
};

// <=> binds less tightly than arithmetic and more tightly than a comparison, so in
// `OperandCapture() <=> a + b == c` it captures a + b.
struct OperandCapture {
  template <typename Left>
  constexpr Operand<Left> operator<=>(const Left& left) const {
    return {left};
  }
};

template <typename Outcome>
constexpr void check_outcome(const Outcome& outcome, const char* condition, const char* file,
                             int line) {
  if (static_cast<bool>(outcome)) [[likely]]
    return;
  abort_on_broken_invariant(std::string(condition) + " (with " + describe_operand(outcome) + ")",
                            file, line);
}

}  // namespace pairstore::check_internal

// Aborts in every build type, and prints the operands of a comparison or the error of a Result.
// Only for invariants: bad input from a peer is an Error. A condition with && or || prints no
// operands, so prefer several checks.
// NOLINTBEGIN(bugprone-macro-parentheses): parentheses would hide the operands.
#define PAIRSTORE_CHECK(condition)            \
  ::pairstore::check_internal::check_outcome( \
      ::pairstore::check_internal::OperandCapture() <=> condition, #condition, __FILE__, __LINE__)
// NOLINTEND(bugprone-macro-parentheses)
