#include "common/core/capacity.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/core/alarm.hpp"

namespace wabp {
namespace {

thread_local OverflowCounts* current_scope_counts = nullptr;
std::array<std::atomic<std::uint64_t>, kEnumeratorCount<Capacity>> unscoped_counts{};

OverflowCounts read_unscoped_counts() {
  OverflowCounts counts;
  std::ranges::transform(unscoped_counts, counts.begin(),
                         [](const auto& count) { return count.load(std::memory_order_relaxed); });
  return counts;
}

}  // namespace

void count_overflow(Capacity capacity) {
  if (current_scope_counts != nullptr) {
    ++(*current_scope_counts)[to_underlying(capacity)];
  } else {
    unscoped_counts[to_underlying(capacity)].fetch_add(1, std::memory_order_relaxed);
  }
}

OverflowMonitor::Scope::Scope(OverflowMonitor& monitor)
    : outer_counts_(std::exchange(current_scope_counts, &monitor.scoped_counts_)) {}

OverflowMonitor::Scope::~Scope() { current_scope_counts = outer_counts_; }

OverflowMonitor::OverflowMonitor() : initial_counts_(read_unscoped_counts()) {}

void OverflowMonitor::on_timer(Duration monotonic) {
  if (const OverflowCounts counts = get_counts(); std::exchange(reported_counts_, counts) != counts) {
    alarm_until_ = monotonic + kAlarmHoldTime;
  }
  is_alarm_raised_ = monotonic < alarm_until_;
}

OverflowCounts OverflowMonitor::get_counts() const {
  OverflowCounts counts = read_unscoped_counts();
  for (std::size_t index = 0; index < counts.size(); ++index) {
    counts[index] += scoped_counts_[index] - initial_counts_[index];
  }
  return counts;
}

}  // namespace wabp
