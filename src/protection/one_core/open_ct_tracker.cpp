#include "protection/one_core/open_ct_tracker.hpp"

namespace wabp {
namespace {

/// Exceeds the noise of a CT without current.
constexpr std::int64_t kMaxOpenCtReading = kCurrentUnitsPerPu / 40;
/// A switching leaves one end without current for less time.
constexpr Duration kConfirmationTime = 200ms;

std::int64_t get_charging_bound(const TerminalRecord& end) {
  return std::abs(end.currents.charging_bound * get_scale(end.currents));
}

bool reads_current(const TerminalRecord& end, std::size_t phase) {
  return compute_magnitude(decode_phase(end.currents, phase)) > kMaxOpenCtReading + get_charging_bound(end);
}

/// Returns whether the other ends carry a current in `phase` that the only core of the closed `end` does not read.
bool misses_load(ZoneRecords records, const TerminalRecord& end, std::size_t phase) {
  if (end.cores || !end.has_flag(TerminalFlag::breaker_closed) || reads_current(end, phase)) {
    return false;
  }
  IntegerPhasor sum;
  std::int64_t threshold = kMaxOpenCtReading;
  for (const TerminalRecord* record : records) {
    sum += decode_phase(record->currents, phase);
    threshold += get_charging_bound(*record);
  }
  return compute_magnitude(sum) > threshold;
}

}  // namespace

void OpenCtTracker::add_records(Tick tick, const RecordSummary& summary) {
  const ZoneRecords records = summary.get_records();
  if (suspect_ && reads_current(*records[suspect_->end_index], suspect_->phase)) {
    suspect_.reset();
  }
  if ((suspect_ && suspect_->is_confirmed) || !summary.has_usable_evidence()) {
    return;
  }
  if (suspect_ && misses_load(records, *records[suspect_->end_index], suspect_->phase)) {
    suspect_->is_confirmed = tick >= suspect_->first_tick + kConfirmationTime;
    return;
  }
  suspect_.reset();
  for (std::size_t index = 0; index < records.size(); ++index) {
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      if (misses_load(records, *records[index], phase)) {
        suspect_ = Suspect{index, phase, tick};
      }
    }
  }
}

bool OpenCtTracker::may_hide_fault(ZoneRecords records) const {
  if (!suspect_ || !suspect_->is_confirmed) {
    return false;
  }
  const TerminalRecord& end = *records[suspect_->end_index];
  return end.is_ct_unverified() && is_disturbed(end.direction) && end.has_flag(TerminalFlag::undervoltage);
}

}  // namespace wabp
