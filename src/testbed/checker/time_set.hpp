#pragma once

#include <vector>

#include "common/core/time.hpp"

namespace wabp {

/// The instants from `from` up to `until`.
struct TimeSpan {
  Timestamp from;
  Timestamp until;

  TimeSpan widen_by(Duration before, Duration after) const { return {from - before, until + after}; }
  bool contains(Timestamp time) const { return from <= time && time <= until; }
};

/// A union of time spans.
class TimeSet {
 public:
  TimeSet() = default;
  /// Holds the instants that at least `min_count` of `spans` cover.
  explicit TimeSet(const std::vector<TimeSpan>& spans, std::size_t min_count = 1);

  /// Disjoint and ascending.
  const std::vector<TimeSpan>& get_spans() const { return spans_; }
  void append_spans_to(std::vector<TimeSpan>& spans) const { spans.insert(spans.end(), spans_.begin(), spans_.end()); }

  bool intersects(TimeSpan span) const;
  bool covers(TimeSpan span) const;
  TimeSet compute_intersection(const TimeSet& other) const;

 private:
  const TimeSpan* find_first_ending_after(Timestamp time) const;

  std::vector<TimeSpan> spans_;
};

}  // namespace wabp
