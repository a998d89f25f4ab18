#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/core/enum_names.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// The fixed capacities whose overflow loses something. journal/fixed-capacities.md lists these and all others.
BOOST_DEFINE_FIXED_ENUM_CLASS(Capacity, std::uint8_t, message_size, socket_buffer, open_decisions, staged_targets,
                              deferred_refusals, suspect_windows, failure_initiations, open_ends, recording_requests,
                              trace_requests, core_report, served_areas, unverified_orders, text_log)

/// Indexed by Capacity.
using OverflowCounts = std::array<std::uint64_t, kEnumeratorCount<Capacity>>;

/// Counts for the OverflowMonitor whose Scope this thread is in, and otherwise for every monitor of the process. It
/// neither allocates nor blocks.
[[gnu::cold]] void count_overflow(Capacity capacity);

/// Returns whether the bounded `items` has room for another, and otherwise counts an overflow of `capacity`.
template <class Container>
bool check_capacity(const Container& items, Capacity capacity) {
  const bool has_room = items.size() < items.capacity();
  if (!has_room) {
    count_overflow(capacity);
  }
  return has_room;
}

/// The overflows of one node. A simulation runs many nodes in one process.
class OverflowMonitor {
 public:
  /// Surrounds the handling of one of the node's events.
  class Scope {
   public:
    explicit Scope(OverflowMonitor& monitor);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    OverflowCounts* outer_counts_;
  };

  OverflowMonitor();

  void on_timer(Duration monotonic);
  /// Returns whether Alarm::capacity_exceeded is due, as of the latest on_timer().
  bool has_recent_overflow() const { return is_alarm_raised_; }
  OverflowCounts get_counts() const;

 private:
  OverflowCounts scoped_counts_{};
  /// Those of the process when the monitor was constructed.
  OverflowCounts initial_counts_;
  OverflowCounts reported_counts_{};
  Duration alarm_until_ = Duration::min();
  bool is_alarm_raised_ = false;
};

}  // namespace wabp
