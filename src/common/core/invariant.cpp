#include "common/core/invariant.hpp"

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace wabp {
namespace {

/// Logging allocates and takes a lock, which the decision thread must not do at each event.
constexpr std::uint64_t kMaxLoggedViolationCount = 10;

std::atomic<std::uint64_t> violation_count{0};
void (*violation_logger)(const std::string&) = nullptr;

bool should_throw_on_violation() {
  const char* response = std::getenv(kInvariantResponseVariable);
  return response != nullptr ? std::string_view(response) != "alarm" : violation_logger == nullptr;
}

}  // namespace

void continue_after_invariant_violations(void (*log_message)(const std::string&)) { violation_logger = log_message; }

bool has_violated_invariant() { return violation_count.load(std::memory_order_relaxed) > 0; }

void report_invariant_violation(fmt::string_view format, fmt::format_args arguments) {
  const auto format_message = [&] { return "invariant violated: " + fmt::vformat(format, arguments); };
  if (should_throw_on_violation()) {
    throw InvariantError(format_message());
  }
  if (violation_count++ < kMaxLoggedViolationCount && violation_logger != nullptr) {
    violation_logger(format_message());
  }
}

}  // namespace wabp
