#pragma once

#include <set>

#include "protocol/replication/log_role.hpp"

namespace wabp {

/// Tells when a restarted master's log has every audit entry that its earlier process may have left unsynced, but had
/// stored at other nodes: trip tests at a majority of the witnesses, and settings at over two thirds of the
/// substations.
class AuditRecovery {
 public:
  explicit AuditRecovery(const LogRole& role) : role_(role) {}

  /// A substation has logged a setting that this log lacks. Only the masters' own recovery of orders may append it.
  void on_missing_order(std::uint64_t entry_hash) {
    if (!is_complete()) {
      missing_hashes_.insert(entry_hash);
    }
  }
  bool has_missing_order() const { return !missing_hashes_.empty(); }
  void on_entry_appended(std::uint64_t entry_hash) { missing_hashes_.erase(entry_hash); }
  void on_log_end(NodeId substation) {
    if (merged_substations_.insert(substation).second) {
      witness_count_ += std::ranges::count(role_.witnesses, substation);
      substation_count_ += std::ranges::count(role_.substations, substation);
    }
  }

  /// Each storing quorum must include two of the merged logs, because one may have been lost.
  bool is_complete() const {
    const auto has_enough = [](std::ptrdiff_t count, const std::vector<NodeId>& nodes, std::ptrdiff_t divisor) {
      return count >= std::min(std::ssize(nodes), (std::ssize(nodes) + divisor - 1) / divisor + 1);
    };
    return !has_missing_order() && has_enough(witness_count_, role_.witnesses, 2) &&
           has_enough(substation_count_, role_.substations, 3);
  }

 private:
  const LogRole& role_;
  std::set<std::uint64_t> missing_hashes_;
  std::set<NodeId> merged_substations_;
  std::ptrdiff_t witness_count_ = 0;
  std::ptrdiff_t substation_count_ = 0;
};

}  // namespace wabp
