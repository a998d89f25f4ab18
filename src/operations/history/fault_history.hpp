#pragma once

#include <set>
#include <tuple>

#include "operations/history/catalog_history.hpp"

namespace wabp {

/// What the masters of an area logged about one fault in one zone.
struct FaultHistory {
  /// The names and settings at the time of the fault.
  const AreaCatalog* catalog = nullptr;
  /// The decision's window, or without a decision the earliest candidate window of a refusal.
  Window window;
  std::set<ByteVector> entries;
  /// The number of logs that hold a decision.
  std::size_t decision_copy_count = 0;
  bool is_saved = false;
  /// The logs have only refusals, and lack the reports of a master that may have tripped or supersede them. Or the
  /// row would read late, and they lack those of another area that may have owned the zone.
  bool may_lack_decision = false;
  /// Of each log that has one of `entries`. They are of several areas if the zone was moving between them.
  std::set<const AreaCatalog*> source_catalogs;
  /// Keeps a logged `catalog` alive.
  std::shared_ptr<const AreaCatalog> catalog_owner;

  /// Also knows the masters of the other areas in `source_catalogs`.
  std::string get_node_name(NodeId node) const {
    const auto found = std::ranges::find_if(source_catalogs, [&](const AreaCatalog* source) {
      return source->get_area().id != catalog->get_area().id && is_master(source->get_area(), node);
    });
    return (found == source_catalogs.end() ? catalog : *found)->get_node_name(node);
  }

  bool is_master_node(NodeId node) const {
    const auto has_master = [&](const AreaCatalog* source) { return is_master(source->get_area(), node); };
    return has_master(catalog) || std::ranges::any_of(source_catalogs, has_master);
  }

  void add_entries(const FaultHistory& source) {
    entries.insert(source.entries.begin(), source.entries.end());
    source_catalogs.insert(source.source_catalogs.begin(), source.source_catalogs.end());
    decision_copy_count += source.decision_copy_count;
    is_saved |= source.is_saved;
  }

  /// Only some queries read such a window, so it must not affect the other rows.
  bool has_only_traces() const {
    return std::ranges::all_of(entries, [](const ByteVector& bytes) { return bytes.front() == TraceEntry::kTypeCode; });
  }

  /// Returns the entries of type `Entry`.
  template <class Entry>
  std::vector<Entry> get_entries() const {
    std::vector<Entry> selected;
    for (const ByteVector& bytes : entries) {
      if (Decoder decoder(bytes); decoder.read_value<std::uint8_t>() == Entry::kTypeCode) {
        decoder.read(selected.emplace_back());
      }
    }
    return selected;
  }

  /// Returns whether `is_selected` accepts the row's zone, or that of a refusal which the row includes.
  template <class Predicate>
  bool concerns_zone(Predicate is_selected) const {
    const auto is_of_selected_zone = [&](const RefusalEntry& entry) { return is_selected(entry.refusal.window.zone); };
    return is_selected(window.zone) ||
           (window.stage == kDeadStationStage && std::ranges::any_of(get_entries<RefusalEntry>(), is_of_selected_zone));
  }

  /// Returns whether the row's window starts in `range`, or that of another zone's refusal which the row includes.
  bool concerns_interval(TickInterval range) const {
    const auto starts_in_range = [&](const Window& item) {
      return range.from <= item.start && item.start < range.until;
    };
    const auto is_included_in_range = [&](const RefusalEntry& entry) {
      return entry.refusal.window.zone != window.zone && starts_in_range(entry.refusal.window);
    };
    return starts_in_range(window) || (window.stage == kDeadStationStage &&
                                       std::ranges::any_of(get_entries<RefusalEntry>(), is_included_in_range));
  }

  /// Omits the refusals of other zones that the row of a dead-station stage includes.
  std::vector<RefusalEntry> get_own_refusals() const {
    std::vector<RefusalEntry> refusals = get_entries<RefusalEntry>();
    std::erase_if(refusals, [this](const RefusalEntry& entry) { return entry.refusal.window.zone != window.zone; });
    return refusals;
  }
};

/// Orders the rows of the history, oldest first.
inline auto get_sort_key(const Window& window) { return std::tuple(window.start, window.zone, window.stage); }

}  // namespace wabp
