#include <gmock/gmock.h>

#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/window_tracker.hpp"
#include "support/sole_master_bounds.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A double busbar with one bay on each busbar. The first is faulted from kFirstOnset on.
class BusEpisodeTest : public testing::Test {
 protected:
  static constexpr Tick kFirstOnset{1100ms};

  /// Times count from kFirstOnset.
  struct BusbarFault {
    int from_ms = 0;
    int until_ms = 0;
    /// When the position of the bay's breaker reads open.
    int open_from_ms = 0;
    /// From `from_ms`, the bay feeds the other busbar's fault through the coupler for this long before its own begins.
    int through_duration_ms = 0;
  };

  static double compute_phasor_pu(const BusbarFault& fault, int time_ms) {
    return 0.5 * (std::clamp(time_ms - fault.from_ms, 0, 20) - std::clamp(time_ms - fault.until_ms, 0, 20));
  }

  /// The substation selects the second busbar 10 ms after the first one's current has left the phasors.
  void run_faults(Duration trip_delay, const std::array<BusbarFault, 2>& faults) {
    const ZoneConfig zone{.kind = ZoneKind::bus,
                          .terminals = {{TerminalId{0}}, {TerminalId{1}}},
                          .breakers = {{TerminalId{0}}, {TerminalId{1}}},
                          .settings = {.trip_delay = trip_delay},
                          .busbar_breakers = std::vector{TerminalId{0}, TerminalId{1}}};
    const TimingSettings timing;
    const SoleMasterBounds bounds;
    WindowTracker tracker(zone, timing, Timestamp{}, bounds);
    const int reselection_ms = faults[0].until_ms + 30;
    for (int time_ms = -5; time_ms < 700; ++time_ms) {
      const Tick tick = kFirstOnset + time_ms * 1ms;
      const bool is_faulted = compute_phasor_pu(faults[0], time_ms) + compute_phasor_pu(faults[1], time_ms) > 0;
      std::array<TerminalRecord, 2> records;
      for (std::uint32_t bay = 0; bay < records.size(); ++bay) {
        TerminalRecord& record = records[bay];
        record.terminal = TerminalId{bay};
        record.currents = encode_currents<std::int16_t>({-compute_phasor_pu(faults[bay], time_ms)}, {});
        record.set_flag(TerminalFlag::breaker_closed, time_ms < faults[bay].open_from_ms);
        record.set_flag(TerminalFlag::bus_unbalanced, is_faulted);
        record.set_flag(TerminalFlag::bus_faulted, is_faulted);
        record.bus_age_ms = is_faulted ? time_ms - (time_ms < reselection_ms ? 0 : reselection_ms) : 0;
        record.has_bus_mismatch = time_ms < reselection_ms && compute_phasor_pu(faults[1], time_ms) > 0 &&
                                  time_ms > faults[1].from_ms + faults[1].through_duration_ms;
        record.omitted_breakers.mask = time_ms < reselection_ms ? 0b10 : 0b01;
      }
      const std::array<const TerminalRecord*, 2> pointers{records.data(), &records[1]};
      if (const std::optional<Window> window = tracker.on_records(tick, pointers, tick + 2ms)) {
        trips.emplace_back((window->start - kFirstOnset).count(), time_ms);
      }
      if (tracker.has_candidate() && tracker.get_refusal_time(true) <= tick) {
        add_report(tracker.take_refusal(tick));
      }
      if (const std::optional<Refusal> clearance = tracker.take_due_clearance(tick, true)) {
        add_report(*clearance);
      }
    }
  }

  void add_report(const Refusal& refusal) {
    reports.emplace_back((refusal.window.start - kFirstOnset).count(), refusal.reason);
  }

  /// The start of each window, with its tick of evidence or its reason.
  std::vector<std::pair<int, int>> trips;
  std::vector<std::pair<int, RefusalReason>> reports;
};

TEST_F(BusEpisodeTest, FaultOfTheSecondBusbarHasItsOwnDelayAndLeavesTheFirstItsReport) {
  run_faults(100ms, {{{0, 55, 50}, {70, 240, 235}}});
  EXPECT_THAT(trips, ElementsAre(std::pair(85, 185)));
  EXPECT_THAT(reports, ElementsAre(std::pair(1, RefusalReason::cleared_by_main)));
}

TEST_F(BusEpisodeTest, SecondBusbarsCurrentDoesNotTripTheFirstOnceItIsCleared) {
  for (const int until_ms : {72, 80, 90}) {
    run_faults(100ms, {{{0, until_ms, until_ms - 5}, {until_ms + 2, until_ms + 60, until_ms + 55}}});
  }
  EXPECT_THAT(trips, IsEmpty());
  EXPECT_THAT(reports, testing::AllOf(testing::SizeIs(6),
                                      testing::Each(testing::Pair(testing::_, RefusalReason::cleared_by_main))));
}

TEST_F(BusEpisodeTest, SecondBusbarsFaultThatOutlastsTheDelayFromItsOwnInceptionIsNoClearance) {
  run_faults(100ms, {{{0, 60, 55}, {10, 165, 160}}});
  EXPECT_THAT(trips, IsEmpty());
  EXPECT_THAT(reports, ElementsAre(std::pair(1, RefusalReason::cleared_by_main),
                                   std::pair(90, RefusalReason::contradictory_evidence)));
}

TEST_F(BusEpisodeTest, SecondBusbarsFaultBehindAClosedCouplerThatEndsWithinItsDelayIsAClearance) {
  run_faults(100ms, {{{0, 60, 55}, {0, 125, 120, 55}}});
  EXPECT_THAT(trips, IsEmpty());
  EXPECT_THAT(reports,
              ElementsAre(std::pair(1, RefusalReason::cleared_by_main), std::pair(90, RefusalReason::cleared_by_main)));
}

TEST_F(BusEpisodeTest, SameBayCurrentsAreNoClearanceIfTheSecondFaultBeganEarlier) {
  run_faults(100ms, {{{0, 60, 55}, {0, 125, 120, 5}}});
  EXPECT_THAT(reports, ElementsAre(std::pair(1, RefusalReason::cleared_by_main),
                                   std::pair(90, RefusalReason::contradictory_evidence)));
}

TEST_F(BusEpisodeTest, FirstFaultThatEndsWithoutAnOpeningIsRefused) {
  run_faults(100ms, {{{0, 55, 1000}, {70, 240, 235}}});
  EXPECT_THAT(trips, ElementsAre(std::pair(85, 185)));
  EXPECT_THAT(reports, testing::Contains(std::pair(1, RefusalReason::contradictory_evidence)));
}

TEST_F(BusEpisodeTest, SecondBusbarTripsAfterTheFirstWithoutADelay) {
  run_faults(0ms, {{{0, 50, 45}, {30, 130, 125}}});
  EXPECT_THAT(trips, ElementsAre(std::pair(0, 1), std::pair(80, 80)));
  EXPECT_THAT(reports, IsEmpty());
}

TEST_F(BusEpisodeTest, OpenPositionsClearNoFaultWhoseCurrentFlows) {
  run_faults(100ms, {{{0, 180, 55}, {0, 0, 55}}});
  EXPECT_THAT(trips, ElementsAre(std::pair(0, 101)));
  EXPECT_THAT(reports, IsEmpty());
}

}  // namespace
}  // namespace wabp
