#include "operations/history/coverage_selection.hpp"

#include <set>
#include <unordered_map>

#include "operations/history/coverage_members.hpp"
#include "operations/history/legacy_coverage.hpp"
#include "operations/history/tick_set.hpp"
#include "platform/storage/log_summary.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

std::int64_t to_major(Tick tick) { return tick.time_since_epoch().count(); }

/// Selects the entries that a time's coverage depends on; journal/log-summary.md shows that they suffice.
class CoverageSelector {
 public:
  CoverageSelector(SqliteLogStore& store, bool includes_legacy_coverage)
      : store_(store), table_(store.find_summary()->get_table()), includes_legacy_coverage_(includes_legacy_coverage) {}

  CoverageSelection select_entries(const CoverageQuery& query) {
    CoverageSelection selection{.ticks = query.is_for_audit ? CoverageQuery{}.ticks : limit_ticks(query)};
    add_segment_ends();
    add_service_intervals(query.is_for_audit ? SIZE_MAX : 1);
    if (const TickInterval period = store_.find_summary()->get_legacy_period();
        includes_legacy_coverage_ && !period.is_empty()) {
      entries_.push_back(encode_entry(make_legacy_entry(period)));
    }
    if (query.is_for_audit) {
      add_outages(store_.find_summary()->get_legacy_period());
    } else {
      add_earliest_starts();
      last_sequence_ = query.last_sequence > 0 ? query.last_sequence : last_sequence_;
      entries_.resize(query.last_sequence > 0 ? 0 : entries_.size());
      const std::size_t common_count = entries_.size();
      for (TickInterval ticks = include_process_overlaps(selection.ticks); !add_series(ticks, selection.ticks);) {
        entries_.resize(common_count);
        ticks.until = std::min(ticks.until + (ticks.until - ticks.from), CoverageQuery{}.ticks.until);
      }
    }
    selection.entries = std::move(entries_);
    return selection;
  }

 private:
  /// What the selection needs of the latest entry of a segment of a master.
  struct MasterSegment {
    std::int64_t id = 0;
    NodeId master{};
    TickInterval process_ticks;
    std::optional<Tick> boot_id;
    Tick boot_time;
  };

  TickInterval limit_ticks(const CoverageQuery& query) {
    TickInterval ticks = query.ticks;
    std::multiset<std::int64_t> latest_starts;
    for (int level = 0; level < kSpanLevelCount; ++level) {
      const auto add_start = [&](const SummaryKey& key, ByteSpan /*value*/) {
        latest_starts.insert(key.major);
        if (latest_starts.size() > query.max_series_count) {
          latest_starts.erase(latest_starts.begin());
          ticks.from = Tick{*latest_starts.begin() * 1ms};
        }
        return key.major > to_major(ticks.from);
      };
      table_.read_range(get_span_kind(level), to_major(ticks.from), to_major(ticks.until) - 1, SortOrder::descending,
                        add_start);
    }
    return ticks;
  }

  void add_stored_entry(ByteSpan value) {
    ByteVector& bytes = entries_.emplace_back(value.size() + 1, CoverageEntry::kTypeCode);
    std::ranges::copy(value, bytes.begin() + 1);
  }

  /// They hold every process, boot and clock step, and each reporter's end.
  void add_segment_ends() {
    CoverageEntry entry;
    table_.read_all(SummaryKind::segment_end, [&](const SummaryKey& key, ByteSpan value) {
      add_stored_entry(value);
      Decoder(value).read(entry);
      if (const std::optional<Tick> process_start = find_member_start(entry, kMasterServiceId)) {
        segments_.push_back({key.major,
                             entry.reporter,
                             {*process_start, entry.until},
                             find_member_start(entry, kHostBootId),
                             find_member_start(entry, kHostBootTimeId).value_or(Tick{})});
      }
      return true;
    });
  }

  /// The first one dates the start of a history of release 0.5.0.
  void add_service_intervals(std::size_t max_count) {
    table_.read_all(SummaryKind::service_interval, [&](const SummaryKey& /*key*/, ByteSpan value) {
      add_stored_entry(value);
      return --max_count > 0;
    });
  }

  /// HostBoots needs the first covered ticks of a segment that follows a backward step. They are added as empty
  /// intervals.
  void add_earliest_starts() {
    std::map<std::pair<NodeId, std::optional<Tick>>, Tick> latest_boot_times;
    for (const MasterSegment& segment : segments_) {
      Tick& latest = latest_boot_times[{segment.master, segment.boot_id}];
      latest = std::max(latest, segment.boot_time);
    }
    for (const MasterSegment& segment : segments_) {
      if (latest_boot_times[{segment.master, segment.boot_id}] - segment.boot_time <= kGapAccuracy) {
        continue;
      }
      auto entry =
          Decoder(table_.find_value({SummaryKind::segment_end, segment.id}).value()).read_value<CoverageEntry>();
      entry.until = Tick{};
      const std::size_t reserved_count = entry.substations.size();
      for (const auto& [substation, member] : read_segment(table_, segment.id).members) {
        if (entry.substations.size() == entry.substations.capacity()) {
          entries_.push_back(encode_entry(entry));
          entry.substations.resize(std::min(reserved_count, entry.substations.capacity() - 1));
        }
        entry.substations.push_back({substation, member.earliest_from});
      }
      if (entry.substations.size() > reserved_count) {
        entries_.push_back(encode_entry(entry));
      }
    }
  }

  /// From the first to the last overlap of a process with others of its master, find_overwritten_gaps() needs all
  /// intervals.
  TickInterval include_process_overlaps(TickInterval ticks) const {
    std::map<std::pair<NodeId, Tick>, Tick> process_ends;
    for (const MasterSegment& segment : segments_) {
      Tick& end = process_ends[{segment.master, segment.process_ticks.from}];
      end = std::max(end, segment.process_ticks.until);
    }
    std::map<std::pair<NodeId, Tick>, TickInterval> hulls;
    for (auto first = process_ends.begin(); first != process_ends.end(); ++first) {
      const NodeId master = first->first.first;
      for (auto second = std::next(first);
           second != process_ends.end() && second->first < std::pair(master, first->second); ++second) {
        const TickInterval overlap{second->first.second, std::min(first->second, second->second)};
        for (const auto& process : {first->first, second->first}) {
          TickInterval& hull = hulls.try_emplace(process, overlap).first->second;
          hull = {std::min(hull.from, overlap.from), std::max(hull.until, overlap.until)};
        }
      }
    }
    TickSet overlaps;
    for (const auto& [process, hull] : hulls) {
      overlaps += make_interval(hull.from, hull.until);
    }
    for (auto [overlap, end] = overlaps.equal_range(make_interval(ticks.from, ticks.until + 1ms)); overlap != end;
         ++overlap) {
      ticks = {std::min(ticks.from, Tick{overlap->lower() * 1ms}),
               std::max(ticks.until, Tick{overlap->upper() * 1ms} + 1ms)};
    }
    return ticks;
  }

  /// Returns CoverageSpan::source of the spans that intersect or touch `ticks`.
  std::set<std::int64_t> find_span_sources(TickInterval ticks) {
    std::set<std::int64_t> sources;
    const auto add_source = [&](const SummaryKey& key, ByteSpan value) {
      if (const CoverageSpan span = decode_span(key, value); span.ticks.until >= ticks.from) {
        sources.insert(span.source);
      }
      return true;
    };
    for (int level = 0; level < kSpanLevelCount; ++level) {
      table_.read_range(get_span_kind(level), to_major(ticks.from - get_max_span_length(level)), to_major(ticks.until),
                        SortOrder::ascending, add_source);
    }
    return sources;
  }

  void add_outage(std::int64_t source) {
    if (source > 0 && includes_legacy_coverage_) {
      entries_.push_back(encode_entry(read_entry(store_, source)));
    }
  }

  void add_outages(TickInterval ticks) {
    std::ranges::for_each(find_span_sources(ticks), std::bind_front(&CoverageSelector::add_outage, this));
  }

  /// Returns the records of the latest entries of the series in `ticks`, newest first.
  std::vector<ByteVector> read_series(TickInterval ticks) {
    std::multimap<Tick, ByteVector, std::greater<>> series;
    for (const std::int64_t source : find_span_sources(ticks)) {
      if (source > 0) {
        add_outage(source);
        continue;
      }
      store_.read_last_records_of_tick(Tick{source * 1ms}, last_sequence_, [&](const LogRecord& record) {
        if (const LogEntry entry = decode_record(record); std::holds_alternative<CoverageEntry>(entry)) {
          series.emplace(std::get<CoverageEntry>(entry).until,
                         ByteVector(record.entry_bytes.begin() + 1, record.entry_bytes.end()));
        }
      });
    }
    std::vector<ByteVector> entries;
    entries.reserve(series.size());
    for (auto& [until, bytes] : series) {
      entries.push_back(std::move(bytes));
    }
    return entries;
  }

  /// Returns false if the results in `queried_ticks` depend on how far an interval lasts beyond `ticks`.
  bool add_series(TickInterval ticks, TickInterval queried_ticks) {
    std::unordered_map<std::int64_t, boost::container::flat_map<NodeId, TickInterval>> added_intervals;
    bool is_sufficient = true;
    CoverageEntry entry;
    for (const ByteVector& bytes : read_series(ticks)) {
      Decoder(bytes).read(entry);
      auto& intervals = added_intervals[compute_segment_id(entry)];
      CoverageEntry reduced{entry.reporter, entry.area, entry.until};
      for (const CoveredSubstation& member : entry.substations) {
        if (is_covered_substation(member.substation)) {
          TickInterval& added = intervals[member.substation];
          if (added.from == member.from && added.until > entry.until && member.substation != entry.reporter) {
            continue;
          }
          added = {member.from, entry.until};
          is_sufficient &= !add_restarts(member.substation, added, queried_ticks) || entry.until < ticks.until ||
                           ticks.until >= CoverageQuery{}.ticks.until;
        }
        reduced.substations.push_back(member);
      }
      entries_.push_back(encode_entry(reduced));
    }
    return is_sufficient;
  }

  /// Adds the restarts of `substation` that `interval` overwrites; see find_overwritten_restarts(). Returns whether one
  /// is in `queried_ticks`.
  bool add_restarts(NodeId substation, TickInterval interval, TickInterval queried_ticks) {
    bool has_queried_restart = false;
    const auto add_restart = [&](const SummaryKey& key, ByteSpan value) {
      add_stored_entry(value);
      has_queried_restart |= key.major >= get_restart_index(substation, queried_ticks.from) &&
                             key.major <= get_restart_index(substation, queried_ticks.until);
      return true;
    };
    table_.read_range(SummaryKind::restart, get_restart_index(substation, to_tick(interval.from + kGapAccuracy)) + 1,
                      get_restart_index(substation, interval.until), SortOrder::ascending, add_restart);
    return has_queried_restart;
  }

  SqliteLogStore& store_;
  SummaryTable& table_;
  bool includes_legacy_coverage_;
  std::uint64_t last_sequence_ = INT64_MAX;
  std::vector<MasterSegment> segments_;
  std::vector<ByteVector> entries_;
};

}  // namespace

bool is_common_entry(const CoverageEntry& entry) {
  return std::ranges::none_of(as_span(entry.substations), [&](const CoveredSubstation& member) {
    return is_covered_substation(member.substation) && member.from < entry.until;
  });
}

CoverageSelection select_coverage(SqliteLogStore& store, const CoverageQuery& query, bool includes_legacy_coverage) {
  return CoverageSelector(store, includes_legacy_coverage).select_entries(query);
}

}  // namespace wabp
