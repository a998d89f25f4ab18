#pragma once

#include <map>

#include "platform/storage/summary_table.hpp"

// The summary rows of a log's coverage entries. A segment is the set of entries that one reporter wrote with the same
// reserved members: in a master, those of one process between two clock steps. A series is the set of entries that
// supersede each other.

namespace wabp {

/// The time in which a series covers what no earlier entry of its segment covers. The spans that intersect a time thus
/// lead to all its coverage, although each later entry of a master repeats the intervals that still last.
struct CoverageSpan {
  TickInterval ticks;
  /// The series' IndexKey::tick, which is negative, or the sequence of an outage refusal of releases up to 0.4.0.
  std::int64_t source = 0;
};

/// Spans are indexed by their start within levels of length, so that those which intersect a time form one short range
/// of each level.
inline constexpr int kSpanLevelCount = 20;
constexpr Tick::duration get_max_span_length(int level) { return (std::int64_t{1024} << (2 * level)) * 1ms; }
constexpr SummaryKind get_span_kind(int level) { return SummaryKind(to_underlying(SummaryKind::span) + level); }

void put_span(SummaryTable& table, const CoverageSpan& span);
CoverageSpan decode_span(const SummaryKey& key, ByteSpan value);

/// Returns the SummaryKey::major of the restart of `substation` at `tick`.
std::int64_t get_restart_index(NodeId substation, Tick tick);

std::int64_t compute_segment_id(const CoverageEntry& entry);

/// What the entries of a segment have said about its substations.
struct CoverageSegment {
  struct Member {
    Tick earliest_from;
    TickInterval latest_interval;
  };

  boost::container::flat_map<NodeId, Member> members;
  /// Of the latest series, which later entries may extend.
  StaticVector<CoverageSpan, 8> spans;
};

/// Returns an empty segment if `table` lacks it.
CoverageSegment read_segment(SummaryTable& table, std::int64_t segment_id);

/// Writes those rows.
class CoverageSummarizer {
 public:
  explicit CoverageSummarizer(SummaryTable& table) : table_(table) {}

  /// `series` is the tick of the entry's index key.
  void add_entry(const CoverageEntry& entry, Tick series);
  /// Must precede each commit.
  void flush_segments();

 private:
  void add_span(CoverageSegment& segment, CoverageSpan span);
  /// Replaces the entry in the row of `key`, unless that ends later.
  void put_latest_entry(const SummaryKey& key, const CoverageEntry& entry);

  SummaryTable& table_;
  /// Those that have changed since the last flush_segments().
  std::map<std::int64_t, CoverageSegment> segments_;
};

}  // namespace wabp
