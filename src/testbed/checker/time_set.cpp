#include "testbed/checker/time_set.hpp"

#include <algorithm>
#include <map>

namespace wabp {

TimeSet::TimeSet(const std::vector<TimeSpan>& spans, std::size_t min_count) {
  std::map<Timestamp, std::ptrdiff_t> count_changes;
  for (const TimeSpan& span : spans) {
    if (span.from < span.until) {
      ++count_changes[span.from];
      --count_changes[span.until];
    }
  }
  const auto threshold = static_cast<std::ptrdiff_t>(min_count);
  std::ptrdiff_t count = 0;
  for (const auto& [time, change] : count_changes) {
    if (count >= threshold) {
      spans_.back().until = time;
    } else if (count + change >= threshold) {
      spans_.push_back({time, time});
    }
    count += change;
  }
}

const TimeSpan* TimeSet::find_first_ending_after(Timestamp time) const {
  const auto span = std::ranges::lower_bound(spans_, time, {}, &TimeSpan::until);
  return span == spans_.end() ? nullptr : &*span;
}

bool TimeSet::intersects(TimeSpan span) const {
  const TimeSpan* candidate = find_first_ending_after(span.from);
  return candidate != nullptr && candidate->from <= span.until;
}

bool TimeSet::covers(TimeSpan span) const {
  const TimeSpan* candidate = find_first_ending_after(span.until);
  return candidate != nullptr && candidate->from <= span.from;
}

TimeSet TimeSet::compute_intersection(const TimeSet& other) const {
  std::vector<TimeSpan> spans = spans_;
  spans.insert(spans.end(), other.spans_.begin(), other.spans_.end());
  return TimeSet(spans, 2);
}

}  // namespace wabp
