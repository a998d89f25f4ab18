#include "operations/history/coverage_loader.hpp"

#include "operations/history/legacy_coverage.hpp"

namespace wabp {

CoverageQuery CoverageLoader::make_query(Tick until) const {
  Tick from = std::min(earliest_tick_, until - 1ms);
  // The entries that the running master extends may end before the needed time.
  if (progress_ && progress_->covered_until > from) {
    from = std::min(from, progress_->extended_entry_end - 1ms);
  }
  return {{std::max(from, Tick{}), std::clamp(until, Tick{1ms}, CoverageQuery{}.ticks.until)},
          page_series_count_,
          last_sequence_};
}

void CoverageLoader::add_page(const LogPage& page, bool is_legacy_master) {
  const AreaCatalog& catalog = reader_->get_catalog();
  std::set<ByteVector> encoded_entries = common_entries_;
  for (const PageEntry& entry : page.entries) {
    Decoder decoder(entry.bytes);
    const auto type_code = decoder.read_value<std::uint8_t>();
    if (type_code == CoverageEntry::kTypeCode) {
      encoded_entries.insert(entry.bytes);
    } else if (type_code == RefusalEntry::kTypeCode) {
      coverage_->add_outage(decoder.read_value<RefusalEntry>(), catalog.get_area().timing);
    }
  }
  std::vector<CoverageEntry> entries;
  entries.reserve(encoded_entries.size());
  for (const ByteVector& bytes : encoded_entries) {
    CoverageEntry& entry = entries.emplace_back();
    Decoder(ByteSpan(bytes).subspan(1)).read(entry);
    if (entry.area != catalog.get_area().id && entry.reporter != kLegacyPeriodId) {
      entries.pop_back();
    } else if (last_sequence_ == 0 && page.coverage_ticks && is_common_entry(entry)) {
      common_entries_.insert(bytes);
    }
  }
  // The period of such a master continues.
  if (is_legacy_master && progress_ && entries.size() == 1 && entries[0].reporter == kLegacyPeriodId) {
    entries[0].until = std::max(entries[0].until, progress_->time);
  }
  const MasterProgress progress = progress_.value_or(MasterProgress{});
  const TickInterval ticks = page.coverage_ticks.value_or(CoverageQuery{}.ticks);
  coverage_->add_entries(entries, catalog.get_master().id, progress.covered_until, progress.extended_entry_end, ticks);
  loaded_ticks_ += make_interval(ticks.from, ticks.until);
  has_audit_coverage_ |= !page.coverage_ticks;
}

void CoverageLoader::add_first_page(const LogPage& page, bool is_legacy_master) {
  add_page(page, is_legacy_master);
  last_sequence_ = page.state.end.entry_count;
  if (progress_ && page.coverage_ticks && progress_->covered_until > earliest_tick_ &&
      progress_->extended_entry_end < page.coverage_ticks->until) {
    load_ticks({progress_->extended_entry_end - 1ms, progress_->extended_entry_end});
  }
}

void CoverageLoader::load_page(const CoverageQuery& query) {
  // A failed source gives an empty page for all time.
  LogPage page = reader_->read_page({.first = Tick{1ms}, .last = Tick{}, .includes_coverage = true, .coverage = query});
  if (const auto ticks = page.coverage_ticks; ticks && (ticks->is_empty() || ticks->until != query.ticks.until)) {
    reader_->mark_failed("its coverage page is for another time");
    page = {};
  }
  add_page(page);
}

Tick CoverageLoader::find_loaded_start(Tick until) const {
  until = std::clamp(until, Tick{1ms}, CoverageQuery{}.ticks.until);
  const auto interval = loaded_ticks_.find(until.time_since_epoch().count() - 1);
  return interval == loaded_ticks_.end() ? until : Tick{interval->lower() * 1ms};
}

void CoverageLoader::load_ticks(TickInterval ticks, std::size_t max_page_count) {
  for (; max_page_count > 0 && !ticks.is_empty(); --max_page_count) {
    const Tick start = find_loaded_start(ticks.until);
    if (start <= std::max(ticks.from, Tick{})) {
      return;
    }
    earliest_tick_ = std::min(earliest_tick_, ticks.from);
    page_series_count_ =
        start < ticks.until ? std::min(2 * page_series_count_, kMaxPageSeriesCount) : kMinPageSeriesCount;
    load_page(make_query(start));
  }
}

void CoverageLoader::load_audit_coverage() {
  if (!std::exchange(has_audit_coverage_, true)) {
    load_page({.is_for_audit = true});
  }
}

}  // namespace wabp
