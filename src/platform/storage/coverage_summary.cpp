#include "platform/storage/coverage_summary.hpp"

#include <algorithm>

namespace wabp {
namespace {

SummaryKey make_span_key(const CoverageSpan& span) {
  int level = 0;
  while (level + 1 < kSpanLevelCount && span.ticks.until - span.ticks.from > get_max_span_length(level)) {
    ++level;
  }
  return {get_span_kind(level), span.ticks.from.time_since_epoch().count(), span.source};
}

bool is_master_entry(const CoverageEntry& entry) {
  return std::ranges::count(as_span(entry.substations), entry.reporter, &CoveredSubstation::substation) == 0;
}

CoverageEntry remove_substations(const CoverageEntry& entry) {
  CoverageEntry reduced{entry.reporter, entry.area, entry.until};
  std::copy_if(entry.substations.begin(), entry.substations.end(), std::back_inserter(reduced.substations),
               [](const CoveredSubstation& member) { return !is_covered_substation(member.substation); });
  return reduced;
}

/// Returns the member at which the audit's coverage by the master's `entry` starts: the last with kMasterServiceId or,
/// in an entry of release 0.5.0, the earliest one.
std::optional<CoveredSubstation> find_service_member(const CoverageEntry& entry) {
  std::optional<CoveredSubstation> service;
  for (const CoveredSubstation& member : entry.substations) {
    if (!service || member.substation == kMasterServiceId ||
        (service->substation != kMasterServiceId && member.from < service->from)) {
      service = member;
    }
  }
  return service;
}

}  // namespace

void put_span(SummaryTable& table, const CoverageSpan& span) {
  table.put_value(make_span_key(span), encode_values(span.ticks.until.time_since_epoch().count()));
}

CoverageSpan decode_span(const SummaryKey& key, ByteSpan value) {
  return {{Tick{key.major * 1ms}, Tick{Decoder(value).read_value<std::int64_t>() * 1ms}}, key.minor};
}

std::int64_t get_restart_index(NodeId substation, Tick tick) {
  constexpr std::int64_t kTickCount = kMaxEncodedTime / 1ms + 1;
  return to_underlying(substation) * kTickCount +
         std::clamp<std::int64_t>(tick.time_since_epoch().count(), 0, kTickCount - 1);
}

std::int64_t compute_segment_id(const CoverageEntry& entry) {
  CoverageEntry identity{entry.reporter, entry.area};
  bool has_service_member = false;
  for (const CoveredSubstation& member : entry.substations) {
    // The second member with kMasterServiceId changes whenever the master loses touch with its peer.
    if (!is_covered_substation(member.substation) && member.substation != kProcessStartId &&
        (member.substation != kMasterServiceId || !std::exchange(has_service_member, true))) {
      identity.substations.push_back(member);
    }
  }
  return static_cast<std::int64_t>(compute_log_hash(encode_values(identity)));
}

CoverageSegment read_segment(SummaryTable& table, std::int64_t segment_id) {
  CoverageSegment segment;
  if (const std::optional<ByteVector> value = table.find_value({SummaryKind::segment_members, segment_id})) {
    Decoder decoder(*value);
    decoder.read(segment.spans);
    while (decoder.is_valid() && !decoder.is_at_end()) {
      decoder.read(segment.members[decoder.read_value<NodeId>()]);
    }
  }
  return segment;
}

void CoverageSummarizer::add_entry(const CoverageEntry& entry, Tick series) {
  const std::int64_t segment_id = compute_segment_id(entry);
  const auto [position, is_new] = segments_.try_emplace(segment_id);
  CoverageSegment& segment = is_new ? position->second = read_segment(table_, segment_id) : position->second;
  Tick uncovered_from = entry.until;
  for (const auto& [substation, from] : entry.substations) {
    if (substation == kProcessStartId) {
      table_.put_value({SummaryKind::restart, get_restart_index(entry.reporter, from), to_underlying(entry.area)},
                       encode_values(CoverageEntry{entry.reporter, entry.area, Tick{}, entry.substations}));
    } else if (is_covered_substation(substation)) {
      auto& [earliest_from, latest] =
          segment.members.try_emplace(substation, CoverageSegment::Member{from, {from, from}}).first->second;
      earliest_from = std::min(earliest_from, from);
      latest = latest.from == from ? latest : TickInterval{from, from};
      uncovered_from = std::min(uncovered_from, latest.until);
      latest.until = std::max(latest.until, entry.until);
    }
  }
  if (uncovered_from < entry.until) {
    add_span(segment, {{uncovered_from, entry.until}, series.time_since_epoch().count()});
  }
  if (!is_master_entry(entry)) {
    put_latest_entry({SummaryKind::segment_end, segment_id}, entry);
    return;
  }
  CoverageEntry reserved_members = remove_substations(entry);
  put_latest_entry({SummaryKind::segment_end, segment_id}, reserved_members);
  if (const std::optional<CoveredSubstation> service = find_service_member(entry)) {
    if (is_covered_substation(service->substation)) {
      reserved_members.substations.push_back(*service);
    }
    put_latest_entry({SummaryKind::service_interval, service->from.time_since_epoch().count(), segment_id},
                     reserved_members);
  }
}

void CoverageSummarizer::add_span(CoverageSegment& segment, CoverageSpan span) {
  auto& spans = segment.spans;
  const auto previous =
      std::find_if(spans.begin(), spans.end(), [&](const CoverageSpan& other) { return other.source == span.source; });
  if (previous != spans.end()) {
    table_.erase_row(make_span_key(*previous));
    span.ticks = {std::min(span.ticks.from, previous->ticks.from), std::max(span.ticks.until, previous->ticks.until)};
    spans.erase(previous);
  } else if (spans.size() == spans.capacity()) {
    spans.erase(spans.begin());
  }
  // A series that has left `spans` may have a row with this key.
  if (const std::optional<ByteVector> value = table_.find_value(make_span_key(span))) {
    span.ticks.until = std::max(span.ticks.until, decode_span(make_span_key(span), *value).ticks.until);
  }
  spans.push_back(span);
  put_span(table_, span);
}

void CoverageSummarizer::put_latest_entry(const SummaryKey& key, const CoverageEntry& entry) {
  const std::optional<ByteVector> value = table_.find_value(key);
  if (!value || Decoder(*value).read_value<CoverageEntry>().until < entry.until) {
    table_.put_value(key, encode_values(entry));
  }
}

void CoverageSummarizer::flush_segments() {
  for (const auto& [segment_id, segment] : std::exchange(segments_, {})) {
    ByteVector value = encode_values(segment.spans);
    for (const auto& [substation, member] : segment.members) {
      append_encoded(value, substation, member);
    }
    table_.put_value({SummaryKind::segment_members, segment_id}, value);
  }
}

}  // namespace wabp
