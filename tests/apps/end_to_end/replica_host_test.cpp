#include <fmt/core.h>

#include "apps/end_to_end/host_network.hpp"
#include "apps/end_to_end/program_test.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

/// Two areas on hosts in network namespaces, with a host for each area's replica of the grid simulator.
class ReplicaHostTest : public ProgramTest {
 protected:
  static constexpr std::array kRoles{"coordinator", "distributor", "distributor", "master", "master", "substation"};
  /// The host of the replica of area 1.
  static constexpr std::size_t kFailingHostIndex = 2;

  void SetUp() override {
    if (!enter_network_namespace()) {
      GTEST_SKIP() << "the kernel refuses a network namespace";
    }
    network.emplace(kRoles.size(), directory.get_path());
    std::string hosts;
    for (std::size_t index = 0; index < kRoles.size(); ++index) {
      hosts += fmt::format("host{} {} {}\n", index, HostNetwork::get_address(index), kRoles.at(index));
    }
    directory.write_file("hosts", hosts);
    write_scenario(7000, R"({at_ms = 50, action = "fault", area = 0, repeat = 33, every_ms = 200},
                            {at_ms = 150, action = "fault", area = 1, repeat = 33, every_ms = 200})",
                   "substations = 28\nareas = 2");
  }

  void start_host(std::size_t index) {
    const std::string name = fmt::format("host{}", index);
    processes.insert_or_assign(index, network->start_on_host(index, [&] {
      return start_program({"wabp", "run", get_path("scenario.toml"), "--output", get_path("run/" + name), "--hosts",
                            get_path("hosts"), "--host", name, "--delay-mode", "total"});
    }));
  }

  /// Returns the number of the faults of `area` that began between those times and had `outcome`.
  std::size_t count_faults(AreaId area, FaultOutcome outcome, Timestamp from, Timestamp until) const {
    std::size_t fault_count = 0;
    for (std::size_t index = 0; index < report.faults.size(); ++index) {
      const Timestamp inception = record.grid.faults[index].periods.front().from;
      const FaultReport& fault = report.faults[index];
      fault_count += fault.area == area && fault.outcome == outcome && from <= inception && inception < until;
    }
    return fault_count;
  }

  std::optional<HostNetwork> network;
  std::map<std::size_t, ChildProcess> processes;
  RunRecord record;
  Report report;
};

TEST_F(ReplicaHostTest, OtherAreaKeepsItsMeasurementsWhileAReplicaIsPartitionedAndRestarted) {
  for (std::size_t index = 0; index < kRoles.size(); ++index) {
    start_host(index);
  }
  ASSERT_TRUE(wait_until([&] { return read_output().find("is protected") != std::string::npos; })) << read_output();
  std::this_thread::sleep_for(1s);
  network->set_partitioned(kFailingHostIndex, true);
  std::this_thread::sleep_for(1s);
  network->set_partitioned(kFailingHostIndex, false);
  std::this_thread::sleep_for(1500ms);
  processes.erase(kFailingHostIndex);
  ASSERT_TRUE(wait_until([&] { return find_processes("run/host2").empty(); }));
  std::this_thread::sleep_for(500ms);
  start_host(kFailingHostIndex);
  for (auto& [index, process] : processes) {
    expect_exit_status(process, 0);
  }
  run_program({"wabp", "check", get_path("run")});
  record = read_run_record(get_path("run"));
  report = check_run(record, {});

  std::vector<InjectedEvent> outages;
  std::ranges::copy_if(record.events, std::back_inserter(outages),
                       [](const InjectedEvent& event) { return event.action == InjectedAction::feed_stall; });
  ASSERT_EQ(outages.size(), 2) << read_output();
  for (const InjectedEvent& outage : outages) {
    ASSERT_EQ(outage.area, AreaId{1});
    const Timestamp ended_at = outage.until.value();
    EXPECT_GT(count_faults(AreaId{0}, FaultOutcome::on_time, outage.at + 100ms, ended_at), 0);
    EXPECT_EQ(count_faults(AreaId{1}, FaultOutcome::on_time, outage.at + 100ms, ended_at - 300ms), 0);
    EXPECT_GT(count_faults(AreaId{1}, FaultOutcome::on_time, ended_at, ended_at + 1400ms), 0) << read_output();
  }
  EXPECT_THAT(report.faults, testing::Contains(testing::Field(&FaultReport::miss_stage, MissStage::testbed)));
}

}  // namespace
}  // namespace wabp
