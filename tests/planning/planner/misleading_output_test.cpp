#include "planning/planner/revision_fixture.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

class MisleadingOutput : public RevisionTest {
 protected:
  /// Returns the exit status and the output of `wabp` with `arguments`.
  std::pair<int, std::string> run_wabp(std::vector<std::string> arguments) const {
    std::filesystem::remove(get_path("output.log"));
    arguments.insert(arguments.begin(), "wabp");
    const int wait_status = start_program(arguments).wait_for_exit();
    EXPECT_TRUE(WIFEXITED(wait_status));
    return {WEXITSTATUS(wait_status), read_output()};
  }

  std::pair<int, std::string> rotate_keys(const std::string& round) const {
    return run_wabp({"rotate-keys", round, get_path("run"), "--skip-deployment-check"});
  }

  /// Makes a copy of examples/stations/`example` the grid.
  void copy_station_example(const std::string& example) {
    grid_path = get_path("grid");
    std::filesystem::copy(get_station_example_path(example), grid_path);
  }

  void edit_table(const std::string& table, const std::string& text, const std::string& replacement) const {
    const std::string rows = directory.read_file("grid/" + table);
    ASSERT_THAT(rows, testing::HasSubstr(text));
    directory.write_file("grid/" + table, boost::replace_first_copy(rows, text, replacement));
  }
};

TEST_F(MisleadingOutput, RemovalOfTheNewKeysDiffersFromACompletedRotation) {
  plan_grid();
  for (const char* round : {"add", "swap"}) {
    ASSERT_EQ(rotate_keys(round).first, 0);
  }
  const std::pair<int, std::string> completion = rotate_keys("remove");
  ASSERT_EQ(completion.first, 0);
  ASSERT_EQ(rotate_keys("add").first, 0);
  EXPECT_NE(rotate_keys("remove"), completion);
}

TEST_F(MisleadingOutput, KeyRotationIsRefusedDuringARollout) {
  plan_grid({"--areas", "2", "--min-area-size", "5"});
  edit_plan([](Json& plan) { std::swap(plan["areas"][0]["tie_lines"], plan["areas"][1]["tie_lines"]); });
  run_planner({"--verify", get_path("run")});
  ASSERT_TRUE(std::filesystem::exists(get_path("run/running")));
  EXPECT_EQ(rotate_keys("add").first, 2);
}

// See journal/bugs/small-errors-of-reports-and-points.md.
TEST_F(MisleadingOutput, NewRingBayMovesNoPointAddress) {
  const auto read_addresses = [&] {
    std::map<std::string, std::string> addresses;
    std::istringstream lines(directory.read_file("run/iec104-points.csv"));
    for (std::string line; std::getline(lines, line);) {
      if (line.find(R"("tripped")") != std::string::npos) {
        addresses[line.substr(line.find('"'))] = line.substr(0, line.find('"'));
      }
    }
    return addresses;
  };
  copy_station_example("ring");
  plan_grid();
  const std::map<std::string, std::string> old_addresses = read_addresses();
  edit_table("buses.csv", "BEL_R3,", "BEL_R4,Belmont,400,0,0\nBEL_R3,");
  edit_table("breakers.csv", "RB1,BEL_R1,BEL_R2", "RB1,BEL_R1,BEL_R4\nRB4,BEL_R4,BEL_R2");
  edit_table("lines.csv", "BEL-CAR,", "BEL-CAR-2,BEL_R4,CAR400,,400,200,5.6,64,900,52,192,\nBEL-CAR,");
  plan_grid();
  const auto expect_old_addresses = [&] {
    std::set<std::string> used_addresses;
    for (const auto& [point, address] : read_addresses()) {
      EXPECT_TRUE(used_addresses.insert(address).second) << point;
      EXPECT_TRUE(!old_addresses.contains(point) || old_addresses.at(point) == address) << point;
    }
  };
  expect_old_addresses();
  plan_grid();
  expect_old_addresses();
  // The former ids return with the former ring.
  edit_table("buses.csv", "BEL_R4,Belmont,400,0,0\n", "");
  edit_table("breakers.csv", "RB1,BEL_R1,BEL_R4\nRB4,BEL_R4,BEL_R2", "RB1,BEL_R1,BEL_R2");
  edit_table("lines.csv", "BEL-CAR-2,BEL_R4,CAR400,,400,200,5.6,64,900,52,192,\n", "");
  plan_grid();
  expect_old_addresses();
}

TEST_F(MisleadingOutput, EventReportOfARefusalWithoutFramesSucceeds) {
  plan_grid();
  const MasterDaemonConfig master = read_master();
  const Window window{master.master.zones.front().id, 1, Tick{1'700'000'000s}};
  std::filesystem::create_directories(master.runtime.data_directory);
  {
    SqliteLogStore store(master.runtime.data_directory, AccessMode::read_write);
    const auto log = make_deterministic_log_service(master.master, store, Incarnation{},
                                                    make_log_catalog(make_catalog(master), "data"));
    log->record_catalog_use(master.master.id, window.start - 1s);
    log->append_entry(RefusalEntry{master.master.id, {window, RefusalReason::missing_frames}, window.start + 90ms});
    log->flush_entries();
  }
  const std::string id = fmt::format("{}-1-1700000000000", to_underlying(window.zone));
  ASSERT_THAT(run_wabp({"explain", id, get_path("run")}), testing::Pair(0, testing::HasSubstr("missing_frames")));
  EXPECT_THAT(run_wabp({"explain", id, get_path("run"), "--report", get_path("event")}),
              testing::Pair(0, testing::HasSubstr("no readable log has frames")));
  EXPECT_THAT(directory.read_file("event.csv"), testing::HasSubstr(id));
}

}  // namespace
}  // namespace wabp
