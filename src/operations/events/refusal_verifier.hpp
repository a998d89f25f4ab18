#pragma once

#include <future>

#include "operations/history/merged_history.hpp"

namespace wabp {

struct VerifiedRefusals {
  std::vector<RefusalEntry> refusals;
  /// The entries of the decisions in whose rows they are.
  std::set<ByteVector> decision_entries;
};

/// A node that lacked frames or a confirmation refuses healthy and tripped zones too, and only the masters' coverage
/// tells which of those refusals count. This class asks the history, on a thread of its own because the disk may stall.
class RefusalVerifier {
 public:
  /// After this time, a query no longer holds back a refusal.
  static constexpr Duration kQueryTimeout = 5s;

  /// `log` is the master's own.
  explicit RefusalVerifier(HistorySource log) : log_(std::move(log)) {}

  /// Returns whether `entry` is such a refusal.
  static bool needs_verification(const LogEntry& entry);

  /// Returns whether `entry` is a refusal whose row may take its id from a pending one, and so has to wait with it.
  bool follows_pending_refusal(const LogEntry& entry) const;

  /// Each `now` is a monotonic time.
  void add_refusal(const RefusalEntry& entry, Duration now);
  /// Returns the refusals that the history lists, and those of which it could not tell in time. Never blocks.
  VerifiedRefusals take_verified_refusals(Duration now);
  std::vector<RefusalEntry> take_pending_refusals();

 private:
  struct PendingRefusal {
    RefusalEntry entry;
    Duration query_at{};
    /// The coverage of its window has been logged by then.
    Duration deadline{};
    bool is_queried = false;
  };

  /// Each set has encoded entries. A queried refusal that is in neither of the first two may yet be superseded.
  struct QueryResult {
    std::set<ByteVector> listed_refusals;
    std::set<ByteVector> superseded_refusals;
    std::set<ByteVector> decision_entries;
  };

  static QueryResult query_history(const HistorySource& log, const std::vector<RefusalEntry>& refusals);
  void start_query(Duration now);
  VerifiedRefusals apply_result(QueryResult result, Duration now);

  HistorySource log_;
  std::vector<PendingRefusal> pending_refusals_;
  Duration query_started_at_{};
  std::future<QueryResult> query_;
};

}  // namespace wabp
