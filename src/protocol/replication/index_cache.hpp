#pragma once

#include <map>

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Caches recent index lookups. The entries of one window lie close together in a log, so most share one lookup.
class IndexCache {
 public:
  explicit IndexCache(LogStore& store) : store_(store) {}

  /// Returns the rows of `key`. Of a key without a window, which any number of entries may share, it returns only those
  /// with `entry_hash`. The caller adds the row of each record that it appends. Valid until the next call.
  std::vector<IndexRow>& find_rows(IndexKey key, std::uint64_t entry_hash) {
    if (key.tick < Tick{}) {
      return entry_rows_ = store_.find_entry_rows(key, entry_hash);
    }
    if (rows_.size() >= kMaxKeyCount) {
      rows_.clear();
    }
    const auto [found, is_new] = rows_.try_emplace(key);
    if (is_new) {
      found->second = store_.find_rows(key);
    }
    return found->second;
  }

 private:
  static constexpr std::size_t kMaxKeyCount = 512;

  LogStore& store_;
  std::map<IndexKey, std::vector<IndexRow>> rows_;
  std::vector<IndexRow> entry_rows_;
};

}  // namespace wabp
