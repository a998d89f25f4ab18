#pragma once

#include "operations/history/merged_history.hpp"

namespace wabp {

/// Returns only the entries, local ones included, whose index key has a tick from `first` through `last`.
inline FaultHistory read_entry_range(const HistorySource& source, Tick first, Tick last) {
  FaultHistory history;
  for (std::optional<Tick> next_tick = first; next_tick;) {
    LogPage page = source.read_page({.first = *next_tick, .last = last, .includes_local_entries = true});
    for (PageEntry& entry : page.entries) {
      history.entries.insert(std::move(entry.bytes));
    }
    next_tick = page.next_tick;
  }
  return history;
}

}  // namespace wabp
