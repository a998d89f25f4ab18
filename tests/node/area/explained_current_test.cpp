#include <fmt/core.h>
#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/history/decision_record.hpp"

namespace wabp {
namespace {

/// Returns the explanation of a bolted line fault under a trip delay of 100 ms. `keys` are further keys of the fault.
OrderedJson explain_delayed_fault(const std::string& keys, bool is_end_cut_off = false) {
  AreaHarness harness(
      "[protection]\ntrip_delay_ms = 100\n[[event]]\nat_ms = 600\naction = 'fault'\nname = 'f'\n"
      "type = 'abc'\nposition = 0.5\n" +
      keys);
  if (is_end_cut_off) {
    harness.kill_node(get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation);
  }
  harness.run_for(2500ms);
  const AreaHarness::Host& holder = harness.get_host(harness.get_holder());
  const MasterDaemonConfig config{.master = holder.master_config};
  const AreaCatalog catalog(config);
  const ZoneId zone = harness.grid.get_record().faults.at(0).zone;
  std::optional<FaultHistory> fault;
  for (const LogEntry& entry : holder.disk.get_contents().entries) {
    if (const Window* window = get_window(entry); window != nullptr && window->zone == zone) {
      fault = fault.value_or(FaultHistory{&catalog, *window});
      if (*window == fault->window) {
        fault->entries.insert(encode_entry(entry));
      }
    }
  }
  return explain_fault(fault.value());
}

double get_largest_current_pu(const OrderedJson& explanation) {
  double current_pu = 0;
  for (const OrderedJson& frame : explanation.at("frames")) {
    current_pu = std::max(current_pu, frame.at("ia_pu").get<double>());
  }
  return current_pu;
}

// See journal/bugs/explanation-shows-load-current.md.
TEST(ExplainedCurrent, ClearedOrRefusedFaultShowsItsFaultCurrent) {
  const OrderedJson tripped = explain_delayed_fault("");
  ASSERT_EQ(tripped["outcome"], "on_time");
  const double fault_pu = get_largest_current_pu(tripped);
  for (const auto& [outcome, explanation] : {std::pair("cleared_by_main", explain_delayed_fault("local_clear_ms = 50")),
                                             std::pair("refused", explain_delayed_fault("", true))}) {
    EXPECT_EQ(explanation["outcome"], outcome);
    EXPECT_GT(get_largest_current_pu(explanation) / fault_pu, 0.4) << outcome;
    EXPECT_GT(explanation["frame_time"], explanation["time"]) << outcome;
  }
}

TEST(ExplainedCurrent, ClearedFaultShowsTheOperatingElementsAndTheCurrentOfItsTrip) {
  const OrderedJson cleared = explain_delayed_fault("local_clear_ms = 50");
  EXPECT_NEAR(get_largest_current_pu(cleared) / get_largest_current_pu(explain_delayed_fault("")), 1, 0.2);
  EXPECT_EQ(cleared["frames"].size(), 2);
  EXPECT_EQ(cleared["rule"].at(0)["operates"], true);
}

}  // namespace
}  // namespace wabp
