#include "testbed/launcher/host_load.hpp"

#include <fstream>

namespace wabp {
namespace {

/// Returns the integer at the start of the whitespace-separated field `field_index`, or 0 if it cannot be read.
std::int64_t read_integer_field(const char* path, int field_index) {
  std::ifstream file(path);
  for (std::string skipped; field_index > 0; --field_index) {
    file >> skipped;
  }
  std::int64_t value = 0;
  file >> value;
  return value;
}

}  // namespace

int count_other_runnable_threads() { return std::max(static_cast<int>(read_integer_field("/proc/loadavg", 3)) - 1, 0); }

std::optional<WaitTotals> read_wait_totals(pid_t process_id) {
  WaitTotals totals;
  std::int64_t run_ns = 0;
  std::ifstream("/proc/" + std::to_string(process_id) + "/schedstat") >> run_ns >> totals.wait_ns >> totals.run_count;
  return totals.run_count > 0 ? std::optional(totals) : std::nullopt;
}

}  // namespace wabp
