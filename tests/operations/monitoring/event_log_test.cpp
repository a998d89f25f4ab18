#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <boost/algorithm/string.hpp>

#include "operations/events/master_event_log.hpp"
#include "operations/events/substation_event_log.hpp"
#include "operations/monitoring/logged_area.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* kQuotedZoneName = R"("=<b>Alder</b>, \"north\"")";

class EventLog : public LoggedArea {
 protected:
  EventLog() {
    const auto logger = std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_mt>(text));
    logger->set_pattern("%v");
    spdlog::set_default_logger(logger);
  }
  ~EventLog() override {
    event_log.reset();
    spdlog::set_default_logger(previous_logger);
  }

  std::vector<std::string> take_lines() {
    std::vector<std::string> lines;
    boost::split(lines, std::exchange(text, {}).str(), boost::is_any_of("\n"));
    lines.pop_back();
    return lines;
  }

  /// Advances the time by `duration`, and returns the new lines.
  std::vector<std::string> poll_lines(Duration duration = {}) {
    event_log->log_entries(now);
    event_log->log_entries(now += duration);
    return take_lines();
  }

  /// Passes the deadlines of the queued refusals, and waits for their query.
  std::vector<FaultEvent> wait_for_events(MasterEventLog& log) {
    log.log_entries(now);
    std::vector<FaultEvent> events = log.log_entries(now += 3s);
    for (int poll_count = 0; events.empty() && poll_count < 3000; ++poll_count) {
      std::this_thread::sleep_for(10ms);
      events = log.log_entries(now += 1ms);
    }
    return events;
  }

  static RefusalEntry make_refusal(NodeId reporter, Duration offset, RefusalReason reason) {
    Window window = make_numbered_decision(5).window;
    window.start = to_tick(window.start + offset);
    return {reporter, {window, reason}};
  }

  static OrderEntry make_block(std::uint32_t zone) {
    const std::string reason = "line one\nalarm forged";
    return {{{.scope = OrderScope::zone,
              .target = zone,
              .issued_at = Timestamp{10s},
              .operator_name = {'k', 'i', 'm'},
              .reason = {reason.begin(), reason.end()}}}};
  }

  std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  std::ostringstream text;
  EventFeed feed{MasterEventLog::kFeedCapacity, Timestamp{}};
  Duration now{};
  MasterClients clients = make_clients();
  HistorySource own_log = get_history_sources(clients).front();
  std::optional<MasterEventLog> event_log{std::in_place, own_log, feed, now};
};

TEST_F(EventLog, TripHasOneLineWithNames) {
  feed.add_own_entry(make_decision_entry(kPrimary, 5));
  EXPECT_THAT(poll_lines(), IsEmpty());
  feed.add_merged_entry(make_command_entry(5));
  EXPECT_THAT(poll_lines(), ElementsAre(AllOf(StartsWith("trip on_time zone="), HasSubstr(kQuotedZoneName),
                                              HasSubstr("breakers=\"alder/"), HasSubstr(" id=7-1-"))));
  feed.add_merged_entry(make_decision_entry(kStandby, 5));
  feed.add_merged_entry(make_refusal(kStandby, 3ms, RefusalReason::missing_frames));
  EXPECT_THAT(poll_lines(1s), IsEmpty());
}

TEST_F(EventLog, ChangedOutcomeHasAnotherLine) {
  feed.add_own_entry(make_decision_entry(kPrimary, 5));
  EXPECT_THAT(poll_lines(1s), ElementsAre(AllOf(StartsWith("trip unconfirmed"), HasSubstr("substations=\"alder\""))));
  feed.add_merged_entry(OutcomeEntry{kPrimary, make_numbered_decision(5).window, Outcome::late});
  EXPECT_THAT(poll_lines(), ElementsAre(AllOf(StartsWith("trip late"), HasSubstr("not_received"))));
}

TEST_F(EventLog, OutcomeWithoutItsDecisionIsNoRefusal) {
  feed.add_merged_entry(OutcomeEntry{kPrimary, make_numbered_decision(5).window, Outcome::late});
  EXPECT_THAT(poll_lines(1s), IsEmpty());
}

TEST_F(EventLog, RefusalsOfOneFaultShareALine) {
  feed.add_own_entry(make_refusal(kPrimary, 0ms, RefusalReason::bad_quality));
  EXPECT_THAT(poll_lines(1s), ElementsAre(AllOf(StartsWith("fault refused"), HasSubstr("bad_quality"))));
  feed.add_merged_entry(make_refusal(kStandby, -2ms, RefusalReason::bad_quality));
  EXPECT_THAT(poll_lines(1s), IsEmpty());
  feed.add_own_entry(make_refusal(kPrimary, 5s, RefusalReason::cleared_by_main));
  event_log.reset();
  EXPECT_THAT(take_lines(), ElementsAre(StartsWith("fault cleared_by_main")));
}

TEST_F(EventLog, SubstationsRefusalIsAnEventUnlessTheMastersCoverIt) {
  const RefusalEntry covered = make_refusal(kSubstation, 2s, RefusalReason::no_holder);
  const RefusalEntry listed = make_refusal(kSubstation, 6s, RefusalReason::no_holder);
  write_log(primary.runtime.data_directory,
            {.entries = {covered, listed, CoverageEntry{kPrimary, {}, Tick{5s}, {{kSubstation, Tick{}}}}}});
  feed.add_merged_entry(covered);
  feed.add_merged_entry(listed);
  const std::vector<FaultEvent> events = wait_for_events(*event_log);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].window, listed.refusal.window);
  EXPECT_TRUE(events[0].is_substation_refusal);
  EXPECT_THAT(poll_lines(10s), ElementsAre(AllOf(StartsWith("fault refused"), HasSubstr("no_holder"))));
}

TEST_F(EventLog, RefusalInTheRowOfADeadStationsTripIsNoEvent) {
  primary.master.zones.push_back(
      {.id = ZoneId{9}, .kind = ZoneKind::dead_station, .dead_station = DeadStationConfig{kSubstation, 250ms}});
  RefusalEntry included = make_refusal(kPrimary, 2s, RefusalReason::missing_frames);
  included.refusal.substations = {kSubstation};
  const Window stage{ZoneId{9}, kDeadStationStage, included.refusal.window.start + 250ms};
  const RefusalEntry listed = make_refusal(kPrimary, 6s, RefusalReason::missing_frames);
  write_log(primary.runtime.data_directory,
            {.entries = {included, DecisionEntry{.master = kPrimary, .decision = {.window = stage}}, listed}});
  const MasterClients station_clients = make_clients();
  const HistorySource station_log = get_history_sources(station_clients).front();
  MasterEventLog log(station_log, feed, now);
  feed.add_own_entry(included);
  feed.add_own_entry(listed);
  EXPECT_THAT(wait_for_events(log), ElementsAre(testing::Field(&FaultEvent::window, listed.refusal.window)));
}

TEST_F(EventLog, OwnRefusalIsReportedIfTheLogLacksIt) {
  feed.add_own_entry(make_refusal(kPrimary, 0s, RefusalReason::missing_frames));
  EXPECT_THAT(wait_for_events(*event_log), testing::SizeIs(1));
  write_log(primary.runtime.data_directory, {});
  feed.add_own_entry(make_refusal(kPrimary, 5s, RefusalReason::missing_frames));
  EXPECT_THAT(wait_for_events(*event_log), testing::SizeIs(1));
  feed.add_own_entry(make_refusal(kPrimary, 10s, RefusalReason::missing_frames));
  event_log.reset();
  EXPECT_THAT(take_lines(), AllOf(testing::SizeIs(3), testing::Each(StartsWith("fault refused"))));
}

TEST_F(EventLog, StalledQueryDelaysARefusalOnlyUntilItsTimeout) {
  std::promise<void> stall_end;
  own_log.read_page = [end = stall_end.get_future().share()](const PageQuery&) -> LogPage {
    end.wait();
    throw StoreError("the disk has failed");
  };
  event_log.emplace(own_log, feed, now);
  feed.add_own_entry(make_refusal(kPrimary, 0s, RefusalReason::missing_frames));
  EXPECT_THAT(poll_lines(1s), IsEmpty());
  EXPECT_THAT(poll_lines(RefusalVerifier::kQueryTimeout + 1ms), ElementsAre(StartsWith("fault refused")));
  stall_end.set_value();
}

TEST_F(EventLog, RestartedMasterReportsTheTripThatOverridesItsRefusal) {
  const Tick started_at = make_numbered_decision(5).window.start + 100ms;
  const RefusalEntry refusal = make_refusal(kPrimary, 0s, RefusalReason::window_closed);
  // The previous process has merged the trip.
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5), refusal}});
  EventFeed first_feed(4096, started_at);
  MasterEventLog first_log(own_log, first_feed, now);
  first_feed.add_own_entry(refusal);
  wait_for_events(first_log);
  EXPECT_THAT(take_lines(), ElementsAre(StartsWith("trip on_time")));
  // The trip is merged after the refusal has been reported.
  write_log(primary.runtime.data_directory, {.entries = {refusal}});
  EventFeed second_feed(4096, started_at);
  MasterEventLog second_log(own_log, second_feed, now);
  second_feed.add_own_entry(refusal);
  wait_for_events(second_log);
  second_feed.add_merged_entry(make_command_entry(5));
  second_log.log_entries(now);
  EXPECT_THAT(take_lines(), ElementsAre(StartsWith("fault refused"), StartsWith("trip on_time")));
}

TEST_F(EventLog, LateTripIsLoggedAgainWithEachProof) {
  constexpr NodeId kFarSubstation{5};
  primary.master.zones[0].breakers.push_back({TerminalId{2}, kFarSubstation});
  const AreaCatalog catalog(primary);
  MasterEventLog log({&catalog, own_log.read_page, own_log.query_progress}, feed, now);
  feed.add_own_entry(make_decision_entry(kPrimary, 5));
  log.log_entries(now);
  for (std::size_t count = 0; const NodeId substation : {kSubstation, kFarSubstation}) {
    feed.add_merged_entry(OutcomeEntry{substation, make_numbered_decision(5).window, Outcome::late});
    const std::vector<FaultEvent> events = log.log_entries(now += 1s);
    ASSERT_EQ(events.size(), 1);
    EXPECT_EQ(events[0].summary["missing_substations"].size(), ++count);
  }
}

TEST_F(EventLog, MergedHistoryIsNoEventAndOverflowIsReported) {
  EventFeed small_feed(512, make_numbered_decision(5).window.start + 1ms);
  MasterEventLog log(own_log, small_feed, now);
  small_feed.add_merged_entry(make_command_entry(5));
  EXPECT_THAT(log.log_entries(now), IsEmpty());
  for (int number = 6; number < 100; ++number) {
    small_feed.add_own_entry(make_command_entry(number));
  }
  log.log_entries(now);
  EXPECT_THAT(take_lines(), testing::Contains(HasSubstr("exceeded the event queue")));
}

TEST_F(EventLog, OrderHasOneLineWhoseTextCannotForgeAnother) {
  feed.add_own_entry(make_block(7));
  feed.add_merged_entry(make_block(7));
  feed.add_own_entry(RejectedOrderEntry{kPrimary, {}, INADDR_LOOPBACK, make_block(7).signed_order});
  EXPECT_THAT(poll_lines(), ElementsAre(AllOf(StartsWith("order block"), HasSubstr(kQuotedZoneName),
                                              HasSubstr(R"(operator="kim" reason="line one\nalarm forged")")),
                                        AllOf(StartsWith("rejected_order block"), HasSubstr("client=127.0.0.1"))));
}

TEST_F(EventLog, AlarmNamesItsSubstationAndOutlastsAnOutage) {
  MasterStatus status{.substations = {{.substation = kSubstation, .is_reachable = true}}};
  status.substations[0].alarms.raise_if(Alarm::disk_low, true);
  status.substations[0].alarms.raise_if(Alarm::shadow_mode, true);
  event_log->log_alarms(status, 0s);
  EXPECT_THAT(take_lines(), IsEmpty());
  event_log->log_alarms(status, 2s);
  EXPECT_THAT(take_lines(), ElementsAre("alarm disk_low raised substation=\"alder\""));
  status.substations[0] = {.substation = kSubstation};
  event_log->log_alarms(status, 3s);
  EXPECT_THAT(take_lines(), ElementsAre("alarm substation_unreachable raised substation=\"alder\""));
}

TEST_F(EventLog, LockoutNamesItsBreakerAndOutlastsAnOutage) {
  MasterStatus status{.substations = {{.substation = kSubstation, .is_reachable = true}}};
  status.substations[0].cores.add_condition(CoreCondition::locked_out, 0, 1);
  event_log->log_alarms(status, 2s);
  EXPECT_THAT(take_lines(), ElementsAre("lockout raised terminal=\"alder/1\""));
  status.substations[0] = {.substation = kSubstation};
  event_log->log_alarms(status, 3s);
  EXPECT_THAT(take_lines(), ElementsAre(StartsWith("alarm substation_unreachable raised")));
  status.substations[0].is_reachable = true;
  event_log->log_alarms(status, 4s);
  EXPECT_THAT(take_lines(), testing::Contains("lockout cleared terminal=\"alder/1\""));
}

TEST_F(EventLog, SubstationLogsEachVerdictOnceAndOnlyItsOwnOrders) {
  CommandEntry command = make_command_entry(5);
  const SubstationDaemonConfig config{
      .substation = {.terminals = {{.id = command.decision.breakers[0], .name = "bay 1"}},
                     .zones = primary.master.zones},
      .runtime = primary.runtime};
  {
    SubstationEventLog log(config);
    for (const Verdict verdict : {Verdict::stale_epoch, Verdict::stale_epoch, Verdict::executed, Verdict::duplicate}) {
      command.verdict = verdict;
      log.get_feed().add_own_entry(command);
    }
    command.verdict = Verdict::partly_blocked;
    log.get_feed().add_own_entry(BreakerEventEntry{command.decision.breakers[0]});
    log.get_feed().add_own_entry(command);
    log.get_feed().add_own_entry(make_block(7));
    log.get_feed().add_own_entry(make_block(8));
    log.get_feed().add_own_entry(make_refusal(kSubstation, 1s, RefusalReason::no_holder));
  }
  EXPECT_THAT(take_lines(),
              ElementsAre(StartsWith("command stale_epoch"),
                          AllOf(StartsWith("command executed"), HasSubstr(R"(breakers="bay 1" master="primary")")),
                          AllOf(StartsWith("command partly_blocked"), HasSubstr(R"(tripped="bay 1")")),
                          AllOf(StartsWith("order block"), HasSubstr(kQuotedZoneName)), StartsWith("pickup refused")));
}

}  // namespace
}  // namespace wabp
