#include "protocol/replication/event_feed.hpp"

namespace wabp {
namespace {

/// Longer than any row lasts.
constexpr Duration kContextLength = 3s;

bool is_event(const LogEntry& entry) {
  if (const auto* command = std::get_if<CommandEntry>(&entry)) {
    return command->verdict != Verdict::duplicate;
  }
  if (const auto* breaker_event = std::get_if<BreakerEventEntry>(&entry)) {
    return breaker_event->event == BreakerEvent::trip_signal;
  }
  return std::visit(
      []<class Entry>(const Entry&) {
        return boost::mp11::mp_contains<std::variant<DecisionEntry, OutcomeEntry, RefusalEntry, EpochEntry, OrderEntry,
                                                     TripTestEntry, RejectedOrderEntry>,
                                        Entry>::value;
      },
      entry);
}

}  // namespace

EventFeed::EventFeed(std::size_t capacity, Timestamp started_at)
    : started_at_(started_at), own_entries_(capacity, kMaxEntrySize), merged_entries_(capacity, kMaxEntrySize) {}

void EventFeed::add_own_entry(const LogEntry& entry) {
  if (is_event(entry) && !own_entries_.push_encoded(entry)) {
    ++dropped_count_;
  }
}

void EventFeed::add_merged_entry(const LogEntry& entry) {
  const Window* window = get_window(entry);
  const auto* order = std::get_if<OrderEntry>(&entry);
  if (window == nullptr && order == nullptr) {
    return;
  }
  const Timestamp time = window != nullptr ? window->start : order->signed_order.order.issued_at;
  const Timestamp started_at = started_at_;
  if (time < started_at) {
    mark_earlier_history();
    if (window != nullptr && is_event(entry)) {
      has_earlier_event_ = true;
    }
  }
  const bool is_recent = time >= started_at - (window != nullptr ? kContextLength : Duration{});
  if (is_recent && is_event(entry) && !merged_entries_.push_encoded(entry)) {
    ++dropped_count_;
  }
}

std::uint64_t EventFeed::read_entries(const std::function<void(const LogEntry&, ByteSpan, bool)>& visitor) {
  for (ByteQueue* queue : {&own_entries_, &merged_entries_}) {
    while (const std::optional<ByteSpan> bytes = queue->pop_item()) {
      if (LogEntry entry; decode_entry(*bytes, entry)) {
        const Window* window = get_window(entry);
        visitor(entry, *bytes, queue == &merged_entries_ && window != nullptr && window->start < started_at_.load());
      }
    }
  }
  return dropped_count_.exchange(0);
}

}  // namespace wabp
