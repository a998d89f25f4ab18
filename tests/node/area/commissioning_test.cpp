#include <fmt/core.h>
#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

/// Line AB and a transformer at B feed a load over line BC.
struct RatioCase {
  /// Both cores of the first terminal of this kind at B read `ct_gain` times their current.
  TerminalKind kind = TerminalKind::line;
  double ct_gain = 1;
  int load_mw = 0;
  int load_mvar = 0;
  double charging_error_pu = 0;
  /// So do the other CTs of its bus, whose sum then shows no error.
  bool scales_whole_bus = false;
};

struct RatioAlarms {
  bool has_bus_alarm = false;
  /// The branch zones that read `standing_differential`.
  std::ptrdiff_t branch_count = 0;

  bool operator==(const RatioAlarms&) const = default;
};

void scale_currents(TerminalMeasurement& terminal, double gain) {
  for (CoreMeasurement* core : {static_cast<CoreMeasurement*>(&terminal), &terminal.second_core.value()}) {
    for (Phasor& current : core->current) {
      current *= gain;
    }
  }
}

RatioAlarms get_ratio_alarms(AreaHarness& harness) {
  const MasterStatus status = harness.get_status(harness.get_holder());
  return {status.alarms.contains(Alarm::bad_measurement), std::ranges::count_if(status.zones, [](const auto& zone) {
            return zone && zone->reason == RefusalReason::standing_differential;
          })};
}

RatioAlarms find_ratio_alarms(const RatioCase& ratio_case) {
  const TemporaryDirectory directory;
  directory.write_file("substations.csv",
                       fmt::format("name,x_km,y_km,kv,load_mw,load_mvar,generation_mw\nA,0,0,220,0,0,100\n"
                                   "B,20,0,220,0,0,0\nC,40,0,110,{},{},0\n",
                                   ratio_case.load_mw, ratio_case.load_mvar));
  directory.write_file("lines.csv", "name,from,to,kv\nAB,A,B,220\nBC,B,C,110\n");
  directory.write_file("transformers.csv", "substation,from_kv,to_kv\nB,220,110\n");
  AreaHarness harness(parse_scenario(fmt::format("duration_ms = 9000\ngrid.case = '{}'", directory.get_path().string()),
                                     "radial.toml"));
  AreaHarness::Host& station = harness.get_host(std::ranges::find(harness.plan.nodes, "B", &PlanNode::name)->id);
  harness.kill_node(station.id);
  std::vector<TerminalConfig>& terminals = station.substation_config.terminals;
  const auto config = std::ranges::find(terminals, ratio_case.kind, &TerminalConfig::kind);
  config->charging_susceptance_pu += ratio_case.charging_error_pu;
  station.alter_measurement = [&](Measurement& measurement) {
    for (std::size_t index = 0; index < terminals.size(); ++index) {
      if (ratio_case.scales_whole_bus ? terminals[index].bus == config->bus : terminals[index].id == config->id) {
        scale_currents(measurement.terminals.at(index), ratio_case.ct_gain);
      }
    }
  };
  harness.start_node(station.id);
  harness.run_for(4s);
  EXPECT_EQ(harness.count_remote_trips(), 0);
  return get_ratio_alarms(harness);
}

TEST(Commissioning, CorrectCtsRaiseNoAlarm) {
  for (const int load_mw : {0, 8, 90}) {
    EXPECT_EQ(find_ratio_alarms({.load_mw = load_mw}), RatioAlarms{}) << load_mw;
  }
}

TEST(Commissioning, CorrectCtsOfMixedStationsRaiseNoAlarm) {
  AreaHarness harness(parse_scenario(
      "duration_ms = 9000\n[grid]\nsubstations = 20\nareas = 1\nstation_layouts = 'mixed'", "mixed.toml"));
  harness.run_for(3s);
  EXPECT_EQ(get_ratio_alarms(harness), RatioAlarms{});
}

TEST(Commissioning, CtThatReadsHalfItsCurrentRaisesAnAlarmAtLightLoad) {
  EXPECT_EQ(find_ratio_alarms({.ct_gain = 0.5, .load_mw = 8}), (RatioAlarms{true, 1}));
  EXPECT_TRUE(find_ratio_alarms({.ct_gain = 0.5, .load_mw = 60}).has_bus_alarm);
}

TEST(Commissioning, BusSumShowsSmallerErrors) {
  EXPECT_TRUE(find_ratio_alarms({.ct_gain = 0.667, .load_mw = 15}).has_bus_alarm);
  EXPECT_TRUE(find_ratio_alarms({.ct_gain = 0.9, .load_mw = 75}).has_bus_alarm);
  EXPECT_TRUE(find_ratio_alarms({.ct_gain = 1.25, .load_mw = 20}).has_bus_alarm);
}

TEST(Commissioning, TransformerShowsAWrongRatioUnderThePickup) {
  EXPECT_TRUE(find_ratio_alarms({TerminalKind::transformer, 0.5, 8}).has_bus_alarm);
  EXPECT_EQ(find_ratio_alarms({.ct_gain = 0.5, .load_mw = 50, .scales_whole_bus = true}), (RatioAlarms{false, 2}));
}

TEST(Commissioning, SmallErrorOfTheChargingDataIsNoRatioError) {
  for (const int load_mvar : {0, 10}) {
    EXPECT_EQ(find_ratio_alarms({.load_mvar = load_mvar, .charging_error_pu = 0.1}), RatioAlarms{}) << load_mvar;
  }
}

}  // namespace
}  // namespace wabp
