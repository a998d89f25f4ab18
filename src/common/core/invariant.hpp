#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

namespace wabp {

/// A defect of this program: no input, failure or clock error may cause it.
class InvariantError : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

/// The name of the environment variable that overrides the program's response to a violation: "fail" or "alarm".
inline constexpr const char* kInvariantResponseVariable = "WABP_ON_INVARIANT_VIOLATION";

/// From then on, a violation throws no InvariantError. It sets has_violated_invariant(), and the first few are passed
/// to `log_message`. Call it before any other thread starts.
void continue_after_invariant_violations(void (*log_message)(const std::string&));

bool has_violated_invariant();

[[gnu::cold]] void report_invariant_violation(fmt::string_view format, fmt::format_args arguments);

/// `format` describes the violation. It is on in every build, and never changes what a node that continues does.
template <class... Arguments>
void check_invariant(bool condition, fmt::format_string<Arguments...> format, Arguments... arguments) {
  if (!condition) [[unlikely]] {
    report_invariant_violation(format, fmt::make_format_args(arguments...));
  }
}

}  // namespace wabp
