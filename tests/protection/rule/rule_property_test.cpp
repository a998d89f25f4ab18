#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <set>

#include "protection/rule/line_model.hpp"
#include "protection/rule/window_tracker.hpp"
#include "support/sole_master_bounds.hpp"

namespace wabp {
namespace {

int draw_integer(int low, int high) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(low, high + 1)); }

template <class Mantissa>
BlockCurrents<Mantissa> draw_currents() {
  const auto draw_bound = [] { return draw_integer(0, 1) == 0 ? Mantissa{} : *rc::gen::arbitrary<Mantissa>(); };
  return {*rc::gen::arbitrary<std::uint8_t>(), *rc::gen::arbitrary<std::array<Mantissa, 6>>(), draw_bound(),
          draw_bound(), *rc::gen::arbitrary<std::uint8_t>()};
}

/// Returns any record that the wire format can carry, biased towards those that can trip.
TerminalRecord draw_record() {
  TerminalRecord record{.direction = static_cast<Direction>(draw_integer(0, 5)),
                        .flags = *rc::gen::weightedOneOf<std::uint8_t>(
                            {{3, rc::gen::element<std::uint8_t>(0x01, 0x61)}, {1, rc::gen::arbitrary<std::uint8_t>()}}),
                        .since_age_ms = *rc::gen::arbitrary<std::uint16_t>(),
                        .bus_age_ms = *rc::gen::arbitrary<std::uint16_t>(),
                        .currents = draw_currents<std::int16_t>()};
  record.voltages = {*rc::gen::arbitrary<std::uint8_t>(), draw_currents<std::int16_t>().mantissas,
                     *rc::gen::arbitrary<std::uint8_t>(), *rc::gen::arbitrary<std::int16_t>(),
                     *rc::gen::arbitrary<std::uint8_t>()};
  record.checkpoints.resize(draw_integer(0, kMaxCheckpoints));
  for (Checkpoint& checkpoint : record.checkpoints) {
    checkpoint = {*rc::gen::arbitrary<std::uint8_t>(),
                  draw_integer(0, 3) == 0 ? draw_currents<std::int8_t>() : BlockCurrents<std::int8_t>{}};
  }
  return record;
}

std::array<double, 3> draw_fault(int min_conductance_pu) {
  const double conductance_pu = min_conductance_pu * std::pow(10, draw_integer(0, 300) / 100.0);
  const int phase_mask = draw_integer(1, 7);
  return {conductance_pu * (phase_mask & 1), conductance_pu * (phase_mask >> 1 & 1),
          conductance_pu * (phase_mask >> 2)};
}

RC_GTEST_PROP(RuleProperty, NoProperSubsetOrBadQualityRecordSetTrips, ()) {
  std::vector<TerminalRecord> records(draw_integer(1, 4));
  std::generate(records.begin(), records.end(), draw_record);
  const std::size_t complete_mask = (1U << records.size()) - 1;
  const bool is_usable = std::all_of(records.begin(), records.end(), std::mem_fn(&TerminalRecord::is_usable));
  for_each_enumerator<ZoneKind>([&](ZoneKind kind) {
    for (std::size_t mask = 0; mask <= complete_mask; ++mask) {
      std::vector<const TerminalRecord*> subset(records.size());
      for (std::size_t index = 0; index < records.size(); ++index) {
        subset[index] = (mask >> index & 1U) != 0 ? &records[index] : nullptr;
      }
      const RuleResult result = evaluate_zone(kLineZone, kind, {}, Tick{1'000'000ms}, subset);
      RC_ASSERT(!result.is_trip || (mask == complete_mask && is_usable && result.window && !result.is_healthy));
    }
  });
}

// A bolted external fault can take all the current from a fault that has already tripped. No record can then link the
// returning current to the first window, and only the tracker prevents a second decision.
RC_GTEST_PROP(RuleProperty, OneFaultGivesOneDecisionAndOneWindowWhileItsCurrentFlows, ()) {
  LineModel model(kDefaultLineSettings,
                  {.fault_position = draw_integer(1, 99) / 100.0, .load_angle_radians = draw_integer(-40, 40) / 100.0});
  const int external_start = draw_integer(0, 150);
  const int external_end = external_start + draw_integer(40, 80);
  const int inception = draw_integer(60, 100);
  const int evolution = inception + draw_integer(1, 300);
  const TimingSettings timing;
  WindowTracker tracker(model.get_config().zones[0], timing, Timestamp{}, kSoleMasterBounds);
  std::set<Window> windows;
  std::size_t decision_count = 0;
  bool was_interrupted = false;
  for (int elapsed = 0; elapsed < inception + 333; ++elapsed) {
    if (elapsed == external_start || elapsed == external_end) {
      model.state.external_fault_pu = elapsed == external_start ? draw_fault(1) : std::array<double, 3>{};
    }
    if (elapsed == inception || elapsed == evolution) {
      model.state.line_fault_pu = elapsed == inception ? draw_fault(50) : kBoltedThreePhaseFault;
    }
    const LineRecords current = model.advance_time(1ms)[0];
    const RuleResult result = model.evaluate_rule(kLineZone, current);
    was_interrupted |= result.is_healthy && !windows.empty();
    if (result.is_trip && !was_interrupted) {
      windows.insert(*result.window);
    }
    const std::array records{&current.records[0], &current.records[1]};
    decision_count += static_cast<std::size_t>(tracker.on_records(current.tick, records, current.tick).has_value());
  }
  RC_ASSERT(windows.size() == 1U);
  RC_ASSERT(decision_count == 1U);
}

// A CT that fails within one cycle of a fault at position 0 can give exactly the measurements of a bus fault.
RC_GTEST_PROP(RuleProperty, FailedCtNeverTripsTheBusUnlessAFaultCoincidesInTimeAndPosition, ()) {
  const bool is_simultaneous = *rc::gen::arbitrary<bool>();
  const int position_percent =
      is_simultaneous ? draw_integer(1, *rc::gen::element(3, 99)) : std::max(draw_integer(-30, 99), 0);
  LineModel model(kDefaultLineSettings,
                  {.fault_position = position_percent / 100.0,
                   .load_angle_radians = draw_integer(-40, 40) / *rc::gen::element(100.0, 1000.0)});
  const int inception = 60;
  const int offset = is_simultaneous ? draw_integer(0, 1 << draw_integer(0, 4)) : draw_integer(18, 60);
  const int failure = inception + offset * *rc::gen::element(-1, 1);
  for (int elapsed = 0; elapsed < 200; ++elapsed) {
    if (elapsed == inception) {
      model.state.line_fault_pu = draw_fault(is_simultaneous ? 5 : 1);
    }
    if (elapsed == failure) {
      model.state.line_ct_gain = -draw_integer(0, 1);
    }
    RC_ASSERT(model.collect_trips(kBusZones[0], 1ms).empty());
  }
}

RC_GTEST_PROP(RuleProperty, NoSequenceOfExternalFaultsTripsTheLineWithOneFailedCt, ()) {
  LineModel model(kDefaultLineSettings, {.load_angle_radians = draw_integer(-60, 60) / 100.0});
  for (int step = 0; step < 8; ++step) {
    if (draw_integer(0, 2) == 0) {
      model.state.line_ct_gain = std::polar(draw_integer(0, 100) / 100.0, draw_integer(0, 314) / 100.0);
    } else {
      model.state.external_fault_pu = draw_fault(draw_integer(0, 1));
    }
    RC_ASSERT(model.collect_trips(kLineZone, 1ms * draw_integer(0, 70)).empty());
  }
}

}  // namespace
}  // namespace wabp
