#include "protection/rule/fault_rule.hpp"

#include <algorithm>

#include "protection/rule/alignment.hpp"
#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/end_fault.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "protection/rule/one_core/ct_error_check.hpp"
#include "protection/rule/persistence.hpp"
#include "protection/rule/remote_tap.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

using std::chrono::milliseconds;

constexpr int kOperatePercent = 100;
/// The least differential current, as a share of the characteristic, whose window may follow marginal checkpoints.
/// Noise around the pickup then starts no second window.
constexpr int kFlashoverPercent = 200;

/// A `marginal` checkpoint lies between the dropout and the characteristic.
enum class CheckpointState : std::uint8_t { healthy, marginal, unknown, faulted };

class ZoneEvaluation {
 public:
  ZoneEvaluation(ZoneId zone, ZoneKind kind, const ZoneSettings& settings, Tick tick, const RecordSummary& summary)
      : zone_(zone),
        kind_(kind),
        settings_(settings),
        tick_(tick),
        summary_(summary),
        records_(summary.get_records()) {}

  RuleResult evaluate_branch() const {
    if (summary_.has_flag(TerminalFlag::breaker_failed) && summary_.has_flag(TerminalFlag::tripped)) {
      return {};
    }
    if (!summary_.has_usable_evidence()) {
      // A reverse end alone proves nothing: an overlapping fault or a capacitive load reverses a faulted line's end
      // too.
      return summary_.has_flag(TerminalFlag::tripped) ? RuleResult{.reason = get_evidence_defect()}
                                                      : make_candidate(find_pickup_start(), get_evidence_defect());
    }
    // Records that all show a faulted bus are taken for those of a bus zone.
    if (summary_.has_flag(TerminalFlag::bus_faulted) &&
        (is_every_bus_faulted() || std::ranges::any_of(records_, is_branch_suspended))) {
      return make_differential(settings_, records_).exceeds_characteristic(kOperatePercent)
                 ? make_candidate(find_pickup_start().value_or(tick_), RefusalReason::contradictory_evidence)
                 : RuleResult{};
    }
    const RuleResult result = exceeds_pickup(settings_, records_, kDropoutPercent) ? evaluate_unbalanced_branch()
                                                                                   : RuleResult{.is_healthy = true};
    // The core that a substation prefers may be the failed one, and balance a faulted branch.
    if (result.is_healthy && operates_with_disagreeing_core(settings_, records_) && find_pickup_start()) {
      return make_candidate(find_pickup_start(), get_contradiction_reason());
    }
    return result;
  }

  /// Not inlined, which keeps the code for the many healthy zones compact.
  [[gnu::noinline]] RuleResult evaluate_unbalanced_branch() const {
    const Differential differential = make_differential(settings_, records_);
    if (!differential.exceeds_characteristic(kOperatePercent)) {
      return make_differential(make_reporting_settings(settings_), records_).exceeds_characteristic(kDropoutPercent)
                 ? make_candidate(find_pickup_start(), get_contradiction_reason())
                 : RuleResult{.is_healthy = !differential.exceeds_characteristic(kDropoutPercent)};
    }
    return evaluate_operating_branch(differential);
  }

  RuleResult evaluate_bus() const {
    const TerminalRecord* record = find_record(TerminalFlag::bus_unbalanced);
    if (record == nullptr) {
      return {.is_healthy = summary_.has_usable_evidence() && !summary_.has_flag(TerminalFlag::instrument_failed)};
    }
    const Tick start = tick_ - milliseconds{record->bus_age_ms};
    if (!summary_.has_usable_evidence()) {
      return make_candidate(start, get_evidence_defect());
    }
    if (is_every_bus_faulted() && make_differential(settings_, records_).exceeds_threshold(kOperatePercent)) {
      return make_trip(start);
    }
    return make_candidate(start, get_contradiction_reason());
  }

  RuleResult evaluate_breaker_failure() const {
    const TerminalRecord* record = find_record(TerminalFlag::breaker_failed);
    if (record == nullptr) {
      return {.is_healthy = summary_.has_usable_evidence()};
    }
    return {.is_trip = summary_.has_usable_evidence(),
            .window = Window{zone_, 2, get_since(*record)},
            .reason = get_evidence_defect()};
  }

 private:
  Tick get_since(const TerminalRecord& record) const { return tick_ - milliseconds{record.since_age_ms}; }

  bool is_every_bus_faulted() const {
    return std::all_of(records_.begin(), records_.end(),
                       [](const TerminalRecord* record) { return record->has_flag(TerminalFlag::bus_faulted); });
  }

  RefusalReason get_evidence_defect() const {
    return summary_.is_complete() ? RefusalReason::bad_quality : RefusalReason::missing_frames;
  }

  RefusalReason get_contradiction_reason() const {
    if (is_misaligned(records_)) {
      return RefusalReason::misaligned;
    }
    return summary_.has_flag(TerminalFlag::instrument_failed) ? RefusalReason::bad_quality
                                                              : RefusalReason::contradictory_evidence;
  }

  const TerminalRecord* find_record(TerminalFlag flag) const {
    const auto position = std::find_if(records_.begin(), records_.end(), [flag](const TerminalRecord* record) {
      return record != nullptr && record->has_flag(flag);
    });
    return position == records_.end() ? nullptr : *position;
  }

  RuleResult make_candidate(std::optional<Tick> start, RefusalReason reason) const {
    return start ? RuleResult{.window = Window{zone_, 1, *start}, .reason = reason} : RuleResult{};
  }

  RuleResult make_trip(Tick start) const {
    return tick_ >= start + get_trip_delay(settings_) ? RuleResult{.is_trip = true, .window = Window{zone_, 1, start}}
                                                      : RuleResult{.delayed_start = start};
  }

  RuleResult evaluate_operating_branch(const Differential& differential) const {
    const bool is_operating =
        (summary_.has_direction(Direction::forward) || summary_.has_direction(Direction::unpolarized) ||
         summary_.has_direction(Direction::open)) &&
        differential.exceeds_threshold(kOperatePercent) && are_cts_cleared(differential) &&
        are_disconnectors_proven(settings_, records_) && !may_be_end_fault(settings_, records_) &&
        (kind_ != ZoneKind::transformer || !may_be_remote_tap_error(settings_, records_));
    const std::optional<RefusalReason> alignment_defect =
        is_operating ? find_alignment_defect(settings_, tick_, records_) : std::nullopt;
    const bool is_faulted = is_operating && !alignment_defect && !may_be_ended_pulse(records_);
    if (const TerminalRecord* tripped = find_record(TerminalFlag::tripped)) {
      const bool is_same_fault =
          milliseconds{tripped->since_age_ms} < kCheckpointInterval * get_checkpoint_count(settings_) &&
          !(may_have_reclosed() &&
            std::ranges::any_of(records_, [](const TerminalRecord* record) { return record->has_recently_closed(); }));
      return is_faulted && is_same_fault ? make_trip(get_since(*tripped)) : evaluate_reclosed_branch(is_faulted);
    }
    if (!is_faulted) {
      return make_candidate(find_pickup_start(), alignment_defect ? *alignment_defect : get_contradiction_reason());
    }
    const std::optional<Tick> start = find_fault_start();
    return start ? make_trip(*start) : make_candidate(find_pickup_start(), RefusalReason::window_closed);
  }

  /// A branch with ends of both kinds must pass both checks.
  bool are_cts_cleared(const Differential& differential) const {
    const std::size_t two_core_count = count_two_core_ends(records_);
    // The check of a single core needs the bus sum, and the impedance between two CTs.
    if (two_core_count < records_.size() && records_.front()->end.number != 0) {
      return false;
    }
    return (two_core_count == 0 || operates_with_every_core(settings_, records_)) &&
           (two_core_count == records_.size() || !may_be_ct_error(records_, differential.find_operating_phases()));
  }

  bool may_have_reclosed() const {
    return summary_.has_flag(TerminalFlag::breaker_closed) &&
           std::none_of(records_.begin(), records_.end(), [](const TerminalRecord* record) {
             return record->has_flag(TerminalFlag::tripped) && record->has_flag(TerminalFlag::breaker_closed);
           });
  }

  /// One end may reclose onto a fault while another still reports the previous window.
  RuleResult evaluate_reclosed_branch(bool is_faulted) const {
    if (!may_have_reclosed()) {
      // An end without infeed can report its trip through a whole dead time, which then shows as a healthy checkpoint.
      const std::optional<Tick> start = find_fault_start();
      const bool has_returned = start > get_since(*find_record(TerminalFlag::tripped)) + kCheckpointInterval;
      return has_returned ? make_candidate(start, RefusalReason::window_closed) : RuleResult{};
    }
    const std::optional<Tick> start = is_faulted ? find_fault_start() : std::nullopt;
    return start ? make_trip(*start) : make_candidate(tick_, RefusalReason::window_closed);
  }

  /// Returns the earliest `since` of the disturbed terminals.
  std::optional<Tick> find_pickup_start() const {
    std::optional<Tick> start;
    for (const TerminalRecord* record : records_) {
      if (record != nullptr && is_disturbed(record->direction)) {
        start = std::min(start.value_or(tick_), get_since(*record));
      }
    }
    return start;
  }

  CheckpointState classify_checkpoint(std::size_t index) const {
    for (const TerminalRecord* record : records_) {
      if (index >= record->checkpoints.size() || !record->checkpoints[index].is_usable()) {
        return CheckpointState::unknown;
      }
    }
    const Differential differential = make_checkpoint_differential(settings_, records_, index);
    if (!differential.exceeds_characteristic(kDropoutPercent)) {
      return CheckpointState::healthy;
    }
    if (!differential.exceeds_characteristic(kOperatePercent) &&
        !make_checkpoint_differential(make_reporting_settings(settings_), records_, index)
             .exceeds_characteristic(kDropoutPercent)) {
      return CheckpointState::marginal;
    }
    if (settings_.trip_delay > 0ms && was_interrupted_after(index, find_dominant_phases(differential.get_values()))) {
      return CheckpointState::healthy;
    }
    return differential.exceeds_threshold(kOperatePercent) ? CheckpointState::faulted : CheckpointState::unknown;
  }

  /// Returns whether no end has current in `phases` at the present tick, or at a healthy checkpoint after that of
  /// `index`. A fault's current would take the resolution of the other phases.
  bool was_interrupted_after(std::size_t index, unsigned phases) const {
    bool is_interrupted = (phases & ~find_open_phases(records_)) == 0;
    while (!is_interrupted && index-- > 0) {
      const auto is_open = [&](const TerminalRecord* record) {
        const Checkpoint& checkpoint = record->checkpoints[index];
        return checkpoint.is_usable() && (phases & ~find_currentless_phases(checkpoint.currents)) == 0;
      };
      is_interrupted =
          std::ranges::all_of(records_, is_open) &&
          !make_checkpoint_differential(settings_, records_, index).exceeds_characteristic(kDropoutPercent);
    }
    return is_interrupted;
  }

  /// Returns whether kDeadTimeCheckpointCount checkpoints in a row after that of `index` are healthy.
  bool precedes_dead_time(std::size_t index) const {
    std::size_t healthy_count = 0;
    while (healthy_count < kDeadTimeCheckpointCount && healthy_count + index >= kDeadTimeCheckpointCount) {
      healthy_count = classify_checkpoint(--index) == CheckpointState::healthy ? healthy_count + 1 : 0;
    }
    return healthy_count == kDeadTimeCheckpointCount;
  }

  /// Returns the first change of any terminal's current after the last healthy checkpoint that precedes every faulted
  /// one. Past checkpoints never change, so every tick of one fault gives the same result. Two marginal
  /// checkpoints in a row show a current that is neither tripped nor reported, so the second counts as healthy.
  std::optional<Tick> find_fault_start() const {
    std::optional<std::size_t> healthy_index;
    bool is_marginal = false;
    CheckpointState older_state = CheckpointState::unknown;
    for (std::size_t index = get_checkpoint_count(settings_); index-- > 0;) {
      const CheckpointState state = classify_checkpoint(index);
      if (state == CheckpointState::faulted && !precedes_dead_time(index)) {
        break;
      }
      if (state == CheckpointState::healthy || (state == CheckpointState::marginal && older_state == state)) {
        healthy_index = index;
        is_marginal = state == CheckpointState::marginal;
      }
      older_state = state;
    }
    if (!healthy_index ||
        (is_marginal && !make_differential(settings_, records_).exceeds_characteristic(kFlashoverPercent))) {
      return std::nullopt;
    }
    milliseconds offset = kCheckpointInterval;
    for (const TerminalRecord* record : records_) {
      offset = std::min(offset, milliseconds{record->checkpoints[*healthy_index].change_offset_ms});
    }
    return get_checkpoint_tick(tick_) - kCheckpointInterval * static_cast<int>(*healthy_index) + offset;
  }

  ZoneId zone_;
  ZoneKind kind_;
  const ZoneSettings& settings_;
  Tick tick_;
  const RecordSummary& summary_;
  ZoneRecords records_;
};

}  // namespace

RuleResult evaluate_zone(ZoneId zone, ZoneKind kind, const ZoneSettings& settings, Tick tick,
                         const RecordSummary& summary) {
  const ZoneEvaluation evaluation(zone, kind, settings, tick, summary);
  switch (kind) {
    case ZoneKind::bus:
      return evaluation.evaluate_bus();
    case ZoneKind::breaker_failure:
      return evaluation.evaluate_breaker_failure();
    case ZoneKind::dead_station:
      return {};
    default:
      return evaluation.evaluate_branch();
  }
}

bool has_reportable_mismatch(const ZoneSettings& settings, ZoneRecords records) {
  return exceeds_pickup(settings, records, kDropoutPercent) &&
         (make_differential(settings, records).exceeds_characteristic(kOperatePercent) ||
          make_differential(make_reporting_settings(settings), records).exceeds_characteristic(kDropoutPercent));
}

Timestamp get_window_close_time(const Window& window, const ZoneSettings& settings, const TimingSettings& timing) {
  return window.start + timing.window_length + (window.stage == 1 ? get_trip_delay(settings) : 0ms);
}

}  // namespace wabp
