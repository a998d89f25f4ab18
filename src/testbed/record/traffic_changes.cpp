#include "testbed/record/traffic_changes.hpp"

#include <boost/mp11/algorithm.hpp>

#include "protocol/replication/log_record.hpp"
#include "testbed/record/record_codec.hpp"

namespace wabp {
namespace {

/// Exceeds the life of a command and the interval between two renewals of a claim or a grant.
constexpr Duration kWatchDuration = 1s;
constexpr Duration kCounterInterval = 5s;

template <class Item>
constexpr bool kIsCounter = std::is_same_v<Item, PathTraffic> || std::is_same_v<Item, FrameCounts>;

}  // namespace

template <class Item>
void TrafficChangeTracker::collect_field_changes(std::uint8_t field_index, const std::deque<Item>& items, Timestamp now,
                                                 bool includes_counters, std::vector<std::uint8_t>& output) {
  FieldState& field = fields_.at(field_index);
  const std::size_t known_count = field.hashes.size();
  for (std::size_t index = known_count; index < items.size(); ++index) {
    field.watched_items.push_back({static_cast<std::uint32_t>(index), now});
  }
  field.hashes.resize(items.size());
  for (WatchedItem& watched : field.watched_items) {
    const Item& item = items[watched.index];
    bool is_due = watched.index >= known_count;
    if constexpr (std::is_same_v<Item, PathTraffic>) {
      segment_counts_.resize(items.size());
      is_due |= std::exchange(segment_counts_[watched.index], item.segments.size()) != item.segments.size();
    }
    if (kIsCounter<Item> && !is_due && !includes_counters) {
      continue;
    }
    item_bytes_.clear();
    encode_record_value(item, item_bytes_);
    const std::uint64_t hash = compute_log_hash(item_bytes_);
    if (std::exchange(field.hashes[watched.index], hash) != hash || is_due) {
      watched.changed_at = now;
      encode_record_value(field_index, output);
      encode_record_value(watched.index, output);
      output.insert(output.end(), item_bytes_.begin(), item_bytes_.end());
    }
  }
  // A path can be silent for any time.
  if (!std::is_same_v<Item, PathTraffic> && (!kIsCounter<Item> || includes_counters)) {
    std::erase_if(field.watched_items, [&](const WatchedItem& item) { return now - item.changed_at > kWatchDuration; });
  }
}

std::vector<std::uint8_t> TrafficChangeTracker::collect_changes(const TrafficRecord& record, Timestamp now) {
  const bool includes_counters = now >= next_counters_at_;
  if (includes_counters) {
    next_counters_at_ = now + kCounterInterval;
  }
  std::vector<std::uint8_t> output;
  boost::pfr::for_each_field(record, [&](const auto& items, std::size_t field_index) {
    collect_field_changes(static_cast<std::uint8_t>(field_index), items, now, includes_counters, output);
  });
  return output;
}

std::vector<std::uint8_t> TrafficChangeTracker::collect_final_changes(const TrafficRecord& record) {
  for (FieldState& field : fields_) {
    field.watched_items.clear();
    for (std::uint32_t index = 0; index < field.hashes.size(); ++index) {
      field.watched_items.push_back({index});
    }
  }
  return collect_changes(record, next_counters_at_);
}

void apply_traffic_changes(ByteSpan encoded_items, TrafficRecord& record) {
  constexpr std::size_t kFieldCount = boost::pfr::tuple_size_v<TrafficRecord>;
  while (!encoded_items.empty()) {
    std::uint8_t field_index = 0;
    std::uint32_t item_index = 0;
    decode_record_value(encoded_items, field_index);
    decode_record_value(encoded_items, item_index);
    if (field_index >= kFieldCount) {
      throw std::length_error("a traffic item has an unknown type");
    }
    boost::mp11::mp_with_index<kFieldCount>(field_index, [&](auto index) {
      auto& items = boost::pfr::get<decltype(index)::value>(record);
      if (item_index > items.size()) {
        throw std::length_error("a traffic item follows a missing one");
      }
      auto& item = item_index == items.size() ? items.emplace_back() : items[item_index];
      item = {};
      decode_record_value(encoded_items, item);
    });
  }
}

}  // namespace wabp
