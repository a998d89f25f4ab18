// Runs on hosts in network namespaces that really fail. Only the records of the coordinator and the collector are
// judged.

#include <fmt/core.h>

#include "apps/end_to_end/host_network.hpp"
#include "apps/end_to_end/program_test.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/injection/injection_page.hpp"
#include "testbed/injection/shared_array.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

struct TestHost {
  std::string name;
  std::string role;
};

const std::vector<TestHost> kTestHosts{{"control", "coordinator"}, {"store", "collector"},  {"feed", "distributor"},
                                       {"east", "master"},         {"west", "master"},      {"witness1", "witness"},
                                       {"witness2", "witness"},    {"witness3", "witness"}, {"rack1", "substation"},
                                       {"rack2", "substation"}};

std::size_t get_test_host_index(const std::string& name) {
  return std::ranges::find(kTestHosts, name, &TestHost::name) - kTestHosts.begin();
}

std::vector<std::string> list_violations(const RunRecord& record, std::optional<Promise> promise = std::nullopt) {
  std::vector<std::string> details;
  for (const Violation& violation : check_run(record, {}).violations) {
    if (violation.promise == promise.value_or(violation.promise)) {
      details.push_back(violation.detail);
    }
  }
  return details;
}

class HostFailureTest : public ProgramTest {
 protected:
  void SetUp() override {
    if (!enter_network_namespace()) {
      GTEST_SKIP() << "the kernel refuses a network namespace";
    }
    network.emplace(kTestHosts.size(), directory.get_path());
    std::string hosts;
    for (const TestHost& host : kTestHosts) {
      hosts +=
          fmt::format("{} {} {}\n", host.name, HostNetwork::get_address(get_test_host_index(host.name)), host.role);
    }
    directory.write_file("hosts", hosts);
  }

  void start_host(const std::string& name, const std::string& join_timeout = "300") {
    const bool is_collected = name == "control" || name == "store";
    processes.insert_or_assign(name, network->start_on_host(get_test_host_index(name), [&] {
      ProgramInvocation invocation{
          .arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp", "run", get_path("scenario.toml"), "--output",
                        get_path((is_collected ? "collected/" : "local/") + name), "--hosts", get_path("hosts"),
                        "--host", name, "--join-timeout", join_timeout},
          .output_file = get_path("output.log")};
      if (name == adjustable_host) {
        invocation.environment = make_preload_environment(WABP_PROGRAM_DIRECTORY "/../lib/wabp/libwabp-injection.so");
        invocation.environment.push_back(fmt::format("{}={}", kPageDescriptorVariable, clock_page.get_descriptor()));
        invocation.environment.push_back(fmt::format("{}=0", kPageIndexVariable));
        invocation.inherited_descriptor = clock_page.get_descriptor();
      }
      return ChildProcess::spawn_program(invocation);
    }));
  }

  /// Injects a fault every 200 ms, and returns at about the scenario's time 0.
  void start_run(int duration_ms, const std::string& events = "", const std::string& absent_host = "") {
    write_scenario(
        duration_ms,
        fmt::format(R"({{at_ms = 50, action = "fault", repeat = {}, every_ms = 200}}, {})", duration_ms / 200, events),
        "substations = 14");
    for (const TestHost& host : kTestHosts) {
      if (host.name != absent_host && host.name != "control") {
        start_host(host.name);
      }
    }
    start_host("control", absent_host.empty() ? "300" : "2");
    ASSERT_TRUE(wait_for_output("Every area is protected"));
    std::this_thread::sleep_for(500ms);
    time_zero = read_monotonic_time();
  }

  void set_clock_offset(Duration offset) { clock_page[0].clock_error.store({.offset = offset, .step_sum = offset}); }

  /// Expects that the host leaves the run with `message`.
  void expect_withdrawal(const std::string& name, const std::string& message) {
    expect_exit_status(processes.at(name), 3);
    processes.erase(name);
    EXPECT_THAT(read_output(), HasSubstr(message));
  }

  bool wait_for_output(const std::string& text) const {
    return wait_until([&] { return read_output().find(text) != std::string::npos; });
  }
  void sleep_until_time(Duration time) const { std::this_thread::sleep_for(time_zero + time - read_monotonic_time()); }

  void partition_host(const std::string& name, Duration from, Duration until, bool is_one_way = false) const {
    sleep_until_time(from);
    network->set_partitioned(get_test_host_index(name), true, is_one_way);
    std::this_thread::sleep_for(until - from);
    network->set_partitioned(get_test_host_index(name), false, is_one_way);
  }

  /// As after a power loss, no other host sees its connections close.
  void kill_host(const std::string& name, Duration at) {
    sleep_until_time(at);
    network->set_partitioned(get_test_host_index(name), true);
    processes.erase(name);
    EXPECT_TRUE(wait_until([&] { return find_processes("local/" + name).empty(); }));
    network->set_partitioned(get_test_host_index(name), false);
  }

  /// Expects a valid run without a violation.
  void finish_run() {
    for (auto& [name, process] : processes) {
      expect_exit_status(process, 0);
    }
    run_program({"wabp", "check", get_path("collected")});
    record = read_run_record(get_path("collected"));
    report = check_run(record, {});
  }

  std::vector<Outage> find_host_outages(const std::string& name, OutageKind kind) const {
    std::vector<Outage> outages;
    std::ranges::copy_if(record.failures.outages, std::back_inserter(outages), [&](const Outage& outage) {
      return outage.kind == kind && outage.host_index == get_test_host_index(name);
    });
    return outages;
  }

  /// Returns the indices of the faults that began in that span and were cleared on time.
  std::vector<std::size_t> find_timely_faults(Timestamp from, Timestamp until) const {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < report.faults.size(); ++index) {
      const Timestamp inception = record.grid.faults[index].periods.front().from;
      if (report.faults[index].outcome == FaultOutcome::on_time && from <= inception && inception < until) {
        indices.push_back(index);
      }
    }
    return indices;
  }

  /// Changes copies of the record so that they show broken promises around the fault with `fault_index`.
  void expect_planted_violations(std::size_t fault_index) const {
    RunRecord healthy_trip = record;
    healthy_trip.grid.faults.erase(healthy_trip.grid.faults.begin() + static_cast<std::ptrdiff_t>(fault_index));
    EXPECT_THAT(list_violations(healthy_trip, Promise::p6), Contains(HasSubstr("that element was healthy")));

    const Timestamp at = record.grid.faults[fault_index].periods.front().from;
    RunRecord ungranted_claim = record;
    const Epoch epoch{to_underlying(report.faults[fault_index].epoch.value()) + 1};
    ungranted_claim.traffic.claims.push_back(
        {AreaId{}, get_epoch_master(record.description->topology.areas[0], epoch), epoch, at, at + 5ms, at, at + 5ms});
    EXPECT_THAT(list_violations(ungranted_claim, Promise::p5), Contains(HasSubstr("without the grants")));

    RunRecord uncommanded_trip = record;
    std::erase_if(uncommanded_trip.traffic.commands, [&](const CommandTraffic& command) {
      return command.window.zone == record.grid.faults[fault_index].zone && command.first_sent_at > at;
    });
    EXPECT_THAT(list_violations(uncommanded_trip, Promise::p1), Contains(HasSubstr("no command of")));
  }

  std::optional<HostNetwork> network;
  /// set_clock_offset() applies to every process of this host.
  std::string adjustable_host;
  SharedArray<InjectionPage> clock_page{1};
  std::map<std::string, ChildProcess> processes;
  Duration time_zero{};
  RunRecord record;
  Report report;
};

class FailingHostTest : public HostFailureTest, public testing::WithParamInterface<const char*> {};

// The kill follows only once every report of the partition is due, so that it excuses nothing of the partition.
TEST_P(FailingHostTest, IsPartitionedAndThenKilled) {
  const std::string name = GetParam();
  start_run(6000);
  partition_host(name, 400ms, 1400ms);
  kill_host(name, 4400ms);
  finish_run();

  const std::vector<Outage> partitions =
      find_host_outages(name, name == "feed" ? OutageKind::feed : OutageKind::network);
  const std::vector<Outage> losses = find_host_outages(name, OutageKind::host_loss);
  ASSERT_FALSE(partitions.empty());
  ASSERT_EQ(losses.size(), 1);
  EXPECT_GE(partitions.front().until - partitions.front().from, 1s);
  EXPECT_LT(partitions.front().until, losses.front().from);
  EXPECT_LT(losses.front().unobserved_until - losses.front().from, 600ms);
  const std::vector<std::size_t> recovered_faults =
      find_timely_faults(partitions.front().until, losses.front().from - 300ms);
  ASSERT_FALSE(recovered_faults.empty());
  expect_planted_violations(recovered_faults.back());

  // Only the recorded outages keep the same behavior from being the product's violation.
  RunRecord without_outages = record;
  without_outages.failures.outages.clear();
  // The scenario injects nothing, so these are the outages that the sequencer saw.
  without_outages.events.clear();
  const std::size_t false_violation_count = list_violations(without_outages).size();
  RecordProperty("violations_without_outages", static_cast<int>(false_violation_count));
  EXPECT_GT(false_violation_count, 0);

  const std::vector<std::size_t> later_faults = find_timely_faults(losses.front().unobserved_until + 100ms, kNever);
  if (name == "feed") {
    EXPECT_THAT(later_faults, IsEmpty());
    EXPECT_THAT(report.faults.back().miss_cause, HasSubstr("no measurements"));
  } else {
    ASSERT_FALSE(later_faults.empty());
    expect_planted_violations(later_faults.back());
  }
}

INSTANTIATE_TEST_SUITE_P(Roles, FailingHostTest, testing::Values("east", "witness1", "rack1", "feed"),
                         [](const auto& test) { return test.param; });

TEST_F(HostFailureTest, HostsRejoinWithAndWithoutTheirDisks) {
  start_run(5000);
  for (const char* name : {"east", "rack1", "store"}) {
    kill_host(name, 1s);
  }
  std::filesystem::remove_all(get_path("local/rack1"));
  for (const char* name : {"east", "rack1", "store"}) {
    start_host(name);
  }
  finish_run();
  const Outage master_loss = find_host_outages("east", OutageKind::host_loss).at(0);
  EXPECT_FALSE(master_loss.is_disk_lost);
  EXPECT_LT(master_loss.until, record.description->ended_at);
  EXPECT_TRUE(find_host_outages("rack1", OutageKind::host_loss).at(0).is_disk_lost);
  EXPECT_EQ(record.final_logs.size(), 16);

  // The power loss must not lose what the master had synced before it.
  for (ArchivedLog& archive : record.archived_logs) {
    if (archive.log.node == master_loss.nodes.at(0) && archive.at > master_loss.unobserved_until) {
      archive.log.encoded_entries.clear();
    }
  }
  EXPECT_THAT(list_violations(record, Promise::p3), Contains(HasSubstr("lost an entry")));
}

TEST_F(HostFailureTest, StartsWithoutAnAbsentHostThatJoinsLater) {
  start_run(3000, "", "west");
  sleep_until_time(500ms);
  start_host("west");
  finish_run();
  const Outage absence = find_host_outages("west", OutageKind::host_loss).at(0);
  EXPECT_FALSE(find_timely_faults(record.description->started_at, absence.until).empty());
  EXPECT_THAT(record.final_logs, Contains(Field(&NodeLog::node, absence.nodes.at(0))));
}

TEST_F(HostFailureTest, ActionsReachAHostAfterThePartitionOfTheCoordinator) {
  start_run(4000, R"({at_ms = 800, action = "restart", target = "area0-standby"},
                     {at_ms = 3600, action = "restart", target = "area0-standby"})");
  partition_host("control", 400ms, 1400ms);
  finish_run();
  // Each restart is a kill and a start, and only the first was due in the partition.
  EXPECT_EQ(find_host_outages("west", OutageKind::late_action).size(), 2);
  EXPECT_EQ(record.archived_logs.size(), 2);
  EXPECT_FALSE(find_timely_faults(record.description->started_at + 2s, kNever).empty());
}

// The partition outlasts the host's TCP connections. Its measurements still arrive, but its trips do not leave.
TEST_F(HostFailureTest, ResumesTheConnectionsOfAHostThatCouldNotSend) {
  start_run(5000, R"({at_ms = 1000, action = "pause", target = "random_substations:14", duration_ms = 1})");
  partition_host("rack1", 400ms, 3600ms, true);
  finish_run();
  EXPECT_THAT(read_output(), HasSubstr("Host \"rack1\" is disconnected"));
  EXPECT_THAT(find_host_outages("rack1", OutageKind::host_loss), IsEmpty());
  EXPECT_EQ(find_host_outages("east", OutageKind::network).size(), 1);
}

TEST_F(HostFailureTest, AWrongClockExcludesOnlyItsOwnHost) {
  adjustable_host = "rack1";
  set_clock_offset(30ms);
  start_run(4000);
  expect_withdrawal("rack1", "the clock of host \"rack1\" differs");
  set_clock_offset(0ms);
  start_host("rack1");
  sleep_until_time(2500ms);
  set_clock_offset(-40ms);
  expect_withdrawal("rack1", "clock was stepped by -");
  finish_run();
  const std::vector<Outage> losses = find_host_outages("rack1", OutageKind::host_loss);
  ASSERT_EQ(losses.size(), 2);
  EXPECT_NEAR(to_milliseconds(losses[1].clock_step), -40, 2);
  EXPECT_LT(record.description->topology.areas[0].authority.clock_error_bound, 2ms);
  EXPECT_FALSE(find_timely_faults(losses[1].unobserved_until, kNever).empty());
}

TEST_F(HostFailureTest, IsInvalidWithoutTheRecordOfTheCollector) {
  start_run(400);
  finish_run();
  run_program({"wabp", "check", get_path("collected/control")}, 3);
  EXPECT_THAT(read_output(), HasSubstr("hosts that finished the run are missing"));
  // The hosts' own copies replace it.
  std::filesystem::rename(get_path("collected/control"), get_path("local/control"));
  std::filesystem::remove(get_path("collected/store/record/store@collected-0.stream"));
  run_program({"wabp", "check", directory.get_path()});
}

}  // namespace
}  // namespace wabp
