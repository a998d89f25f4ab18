#pragma once

#include <array>
#include <boost/pfr/core.hpp>

#include "common/core/node.hpp"
#include "testbed/record/traffic_record.hpp"

namespace wabp {

inline constexpr Duration kChunkInterval = 100ms;

/// The items of one emulator shard's TrafficRecord that are new or have changed.
struct TrafficChanges {
  /// Identifies the shard.
  NodeId first_source{};
  /// For each item: the index of its field, its own index, and its encoding.
  std::vector<std::uint8_t> encoded_items;
};

/// With its predecessors, it holds everything that the shard forwarded before `until`.
struct TrafficReport {
  /// Counts the shard's reports, which different threads may send out of order.
  std::uint32_t sequence = 0;
  Timestamp until;
  TrafficChanges changes;
};

/// Finds the changes of a growing TrafficRecord. It compares only the items that changed recently, so its cost does
/// not grow with the run.
class TrafficChangeTracker {
 public:
  /// Returns TrafficChanges::encoded_items. Counters, which no promise depends on, are included only every 5 s.
  std::vector<std::uint8_t> collect_changes(const TrafficRecord& record, Timestamp now);
  /// Compares every item. After these changes, a copy equals `record`.
  std::vector<std::uint8_t> collect_final_changes(const TrafficRecord& record);

 private:
  struct WatchedItem {
    std::uint32_t index = 0;
    Timestamp changed_at;
  };

  struct FieldState {
    /// Of each item, as it was last returned.
    std::deque<std::uint64_t> hashes;
    std::vector<WatchedItem> watched_items;
  };

  template <class Item>
  void collect_field_changes(std::uint8_t field_index, const std::deque<Item>& items, Timestamp now,
                             bool includes_counters, std::vector<std::uint8_t>& output);

  std::array<FieldState, boost::pfr::tuple_size_v<TrafficRecord>> fields_;
  /// Of each path, as it was last returned.
  std::vector<std::size_t> segment_counts_;
  Timestamp next_counters_at_;
  std::vector<std::uint8_t> item_bytes_;
};

/// Throws std::length_error if `encoded_items` is malformed, or does not follow the changes that `record` holds.
void apply_traffic_changes(ByteSpan encoded_items, TrafficRecord& record);

}  // namespace wabp
