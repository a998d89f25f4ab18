#pragma once

#include "apps/end_to_end/local_grid.hpp"
#include "apps/end_to_end/operator_test.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/config/config_file.hpp"
#include "testbed/launcher/placement.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// Runs the daemons of `wabp plan`'s output as an operator does, without the launcher, in an endless storm.
class StormDeploymentTest : public OperatorTest {
 protected:
  explicit StormDeploymentTest(const std::string& grid_keys = "substations = 12")
      : scenario(read_scenario(write_scenario(
            600'000, R"({at_ms = 500, action = "storm", count = 2400, duration_ms = 599_000})", grid_keys))) {}

  void SetUp() override {
    // Deadlines are tested in virtual time.
    plan.areas[0].timing.command_deadline = plan.areas[0].timing.window_length;
    std::string addresses = "node,address\n";
    for (const PlanNode& node : plan.nodes) {
      addresses += node.name + "," + to_string(placement_.get_location(node.id).address) + "\n";
    }
    directory.write_file("addresses.csv", addresses);
    std::filesystem::create_directory(get_path("run"));
    write_node_files();
    for (const PlanNode& node : plan.nodes) {
      add_site_settings(node);
    }
  }

  /// WABP_PREVIOUS_PROGRAM_DIRECTORY selects the version to upgrade from.
  static std::filesystem::path get_initial_program_directory() {
    const char* previous_directory = std::getenv("WABP_PREVIOUS_PROGRAM_DIRECTORY");
    return previous_directory != nullptr ? previous_directory : WABP_PROGRAM_DIRECTORY;
  }

  /// Writes `plan` to plan.json, and the nodes' files from that.
  void write_node_files() const {
    write_plan_file(plan, get_path("run/plan.json"));
    ChildProcess planner = ChildProcess::spawn_program(
        {.arguments = {get_initial_program_directory() / "wabp", "plan", "--verify", get_path("run"), "--output",
                       get_path("run"), "--addresses", get_path("addresses.csv")},
         .output_file = get_path("output.log")});
    expect_exit_status(planner, 0);
  }

  std::filesystem::path get_config_path(const PlanNode& node) const {
    return get_node_config_path(get_path("run"), node);
  }

  ChildProcess start_daemon(const PlanNode& node, const std::filesystem::path& program_directory,
                            std::vector<std::string> arguments = {}) const {
    arguments.insert(arguments.begin(),
                     {program_directory / (node.is_master ? "wabp-master" : "wabp-substation"), get_config_path(node)});
    return ChildProcess::spawn_program({.arguments = arguments, .output_file = get_path("output.log")});
  }

  void start_storm() {
    grid_.emplace(scenario, grid_plan_, placement_);
    for (const PlanNode& node : plan.nodes) {
      daemons_.push_back(start_daemon(node, get_initial_program_directory()));
    }
    wait_for_both_masters();
    grid_->feed.start_scenario(read_system_time());
    wait_for_faults(2);
  }

  void wait_for_faults(std::size_t count) const {
    const std::size_t total_count = count_faults() + count;
    EXPECT_TRUE(wait_until([&] { return count_faults() >= total_count; }));
  }

  /// Returns the record without the last faults, which may still be in progress.
  GridRecord stop_storm() {
    wait_for_faults(5);
    const std::size_t fault_count = count_faults();
    std::this_thread::sleep_for(1s);
    final_area = query_area();
    GridRecord record = grid_->feed.copy_grid_record();
    grid_.reset();
    expect_no_healthy_trip(record);
    record.faults.resize(fault_count);
    return record;
  }

  nlohmann::json query_area() const { return query_run({"status"})["areas"][0]; }

  /// The substations' steps of docs/changes.md.
  void replace_substations() {
    for (const NodeId id : plan.areas[0].substations) {
      replace_substation(id);
    }
  }

  void replace_substation(NodeId id) {
    ChildProcess replacement = start_daemon(get_node(plan, id), WABP_PROGRAM_DIRECTORY, {"--replace"});
    ChildProcess& daemon = daemons_[to_underlying(id)];
    ASSERT_TRUE(wait_until([&] { return daemon.poll_exit() == 0; })) << read_output();
    daemon = std::move(replacement);
    std::this_thread::sleep_for(100ms);
    ASSERT_EQ(daemon.poll_exit(), std::nullopt) << read_output();
  }

  /// The masters' steps of docs/changes.md.
  void restart_masters() {
    for (const NodeId id : plan.areas[0].masters) {
      restart_master(id);
    }
  }

  void restart_master(NodeId id) {
    const PlanNode& master = get_node(plan, id);
    // After a host stall, authority can move by itself, so that the order is rejected.
    EXPECT_TRUE(wait_until([&] {
      if (query_area()["holder"] == master.name) {
        start_program({"wabp", "handover", get_path("run"), "--key", get_path("run/operator.key")}).wait_for_exit();
      }
      return query_area()["standby"] == master.name;
    }));
    ChildProcess& daemon = daemons_[to_underlying(id)];
    daemon.send_signal(SIGTERM);
    expect_exit_status(daemon, 0);
    daemon = start_daemon(master, WABP_PROGRAM_DIRECTORY);
    wait_for_both_masters();
  }

  void kill_daemon(NodeId id) { daemons_[to_underlying(id)].send_signal(SIGKILL); }
  void stop_daemons() { daemons_.clear(); }

  const Scenario scenario;
  Plan plan = make_plan(scenario);
  /// The status just before stop_storm() ended the measurements, which raises alarms of its own.
  nlohmann::json final_area;

 private:
  void add_site_settings(const PlanNode& node) const {
    if (node.is_master) {
      MasterDaemonConfig config = read_master_config(get_config_path(node));
      config.runtime.polling = PollingMode::sleep;
      write_config_file(get_config_path(node), config);
      return;
    }
    SubstationDaemonConfig config = read_substation_config(get_config_path(node));
    config.equipment.simulated = {.distributor_address = to_string(placement_.distributors[0].address)};
    config.admin = AdminConfig{.listen_address = config.runtime.listen_address};
    write_config_file(get_config_path(node), config);
  }

  void wait_for_both_masters() const {
    EXPECT_TRUE(wait_until([&] { return query_area()["standby_fit"] == true; })) << query_area();
  }

  std::size_t count_faults() const { return grid_->feed.copy_grid_record().faults.size(); }

  static void expect_no_healthy_trip(const GridRecord& record) {
    for (const BreakerOperation& operation : record.breaker_operations) {
      EXPECT_TRUE(operation.origin != TripOrigin::wabp ||
                  std::ranges::any_of(record.faults,
                                      [&](const InjectedFault& fault) {
                                        const Duration delay = operation.tripped_at - fault.periods[0].from;
                                        return delay >= 0s && delay < 1s &&
                                               std::ranges::count(fault.necessary_breakers, operation.breaker) > 0;
                                      }))
          << "breaker " << to_underlying(operation.breaker);
    }
  }

  const Plan grid_plan_ = plan;
  const UdpSocket port_reservation_{SocketAddress{}};
  const Placement placement_ = place_on_one_machine(plan, port_reservation_.get_local_address().port);
  std::vector<ChildProcess> daemons_;
  std::optional<LocalGrid> grid_;
};

}  // namespace wabp
