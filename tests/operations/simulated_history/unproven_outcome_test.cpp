#include "operations/simulated_history/simulated_history.hpp"

namespace wabp {
namespace {

/// A bus faults in a substation that the standby does not reach, and `events` keep the primary from logging its trip.
SimulatedHistory simulate_unlogged_trip(const std::string& events) {
  return SimulatedHistory(
      format_scenario("{at_ms = 1000, action = 'fault', name = 'f', element = 'bus', type = 'abc'},"
                      "{at_ms = 800, action = 'cut', target = 'area0-standby', peer = 'terminal:f'}," +
                      events));
}

void expect_unconfirmed_trip(const SimulatedHistory& history) {
  EXPECT_EQ(history.get_record().grid.faults.at(0).periods.at(0).cleared_by, TripOrigin::wabp);
  EXPECT_EQ(list_outcomes(history.list_fault_rows()).at(0), "unconfirmed");
  EXPECT_EQ(list_outcomes(history.list_fault_rows({history.get_sources().back()})).at(0), "unconfirmed");
}

TEST(UnloggedTrip, IsUnconfirmedIfTheHolderDiedAfterItsCommand) {
  expect_unconfirmed_trip(simulate_unlogged_trip(
      "{at_ms = 990, action = 'kill', target = 'area0-primary', scope = 'host', on = 'decision', sent_count = 1}"));
}

TEST(UnloggedTrip, IsUnconfirmedIfTheHoldersDiskIsFull) {
  expect_unconfirmed_trip(
      simulate_unlogged_trip("{at_ms = 500, action = 'disk_full', target = 'area0-primary'},"
                             "{at_ms = 800, action = 'cut', target = 'area0-standby', peer = 'area0-primary'}"));
}

TEST(UnloggedTrip, IsUnconfirmedIfTheSubstationsDiskIsFull) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 1000, action = 'fault', name = 'f', element = 'bus', type = 'abc'},"
      "{at_ms = 500, action = 'disk_full', target = 'terminal:f'},"
      "{at_ms = 800, action = 'cut', target = 'area0-standby', peer = 'terminal:f', duration_ms = 600},"
      "{at_ms = 990, action = 'kill', target = 'area0-primary', scope = 'host', on = 'decision', sent_count = 1}"));
  EXPECT_EQ(history.get_record().grid.faults.at(0).periods.at(0).cleared_by, TripOrigin::wabp);
  EXPECT_EQ(list_outcomes(history.list_fault_rows()).at(0), "unconfirmed");
}

TEST(UnloggedTrip, IsRefusedOnceTheSubstationHasReturnedWithoutAnExecution) {
  const SimulatedHistory history(
      format_scenario("{at_ms = 1000, action = 'fault', name = 'f', type = 'abc', local_clear_ms = 60},"
                      "{at_ms = 800, action = 'cut', target = 'terminal:f', duration_ms = 600},"
                      "{at_ms = 1005, action = 'kill', target = 'area0-primary', scope = 'host'}"));
  EXPECT_EQ(list_outcomes(history.list_fault_rows()).at(0), "refused");
}

/// One end of a line is cut off 6 ms into its fault.
OrderedJson find_row_after_cut(bool is_one_way, int duration_ms) {
  const SimulatedHistory history(format_scenario(
      fmt::format("{{at_ms = 1000, action = 'fault', name = 'f', type = 'ag'}}, {{at_ms = 990, action = 'cut', "
                  "target = 'terminal:f', one_way = {}, on = 'fault', after_ms = 6, duration_ms = {}}}",
                  is_one_way, duration_ms)));
  return history.list_fault_rows().at(0);
}

TEST(LateRow, NamesOnlyTheSubstationWhoseLogProvesIt) {
  const OrderedJson healed_row = find_row_after_cut(true, 500);
  ASSERT_EQ(healed_row["executed_substations"].size(), 1);
  const OrderedJson row = find_row_after_cut(true, 5000);
  EXPECT_EQ(row["outcome"], "late");
  EXPECT_EQ(row["missing_substations"], healed_row["missing_substations"]);
}

TEST(LateRow, NamesBothEndsOnceBothLogsProveIt) {
  const OrderedJson row = find_row_after_cut(false, 500);
  EXPECT_EQ(row["outcome"], "late");
  EXPECT_EQ(row["missing_substations"].size(), 2);
}

}  // namespace
}  // namespace wabp
