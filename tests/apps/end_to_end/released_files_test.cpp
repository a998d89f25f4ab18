#include "apps/end_to_end/operator_test.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/config/config_file.hpp"
#include "platform/storage/log_directory.hpp"
#include "platform/storage/threaded_log_service.hpp"

namespace wabp {
namespace {

/// Each release wrote data/release-VERSION: run/ with `wabp run`, and expected/ as its answers about that run. Never
/// regenerate these files.
class ReleasedFilesTest : public OperatorTest {
 protected:
  explicit ReleasedFilesTest(const std::string& version = "0.1.0") {
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/tests/apps/end_to_end/data/release-" + version, directory.get_path(),
                          std::filesystem::copy_options::recursive);
    // Git does not keep the mode of the key files.
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
      std::filesystem::permissions(entry.path(), std::filesystem::perms::owner_all);
    }
  }

  nlohmann::json read_json(const std::string& name) const { return nlohmann::json::parse(directory.read_file(name)); }

  /// Objects in `actual` may have further keys.
  static void expect_same_values(const nlohmann::json& actual, const nlohmann::json& expected) {
    for (const nlohmann::json& change : nlohmann::json::diff(expected, actual)) {
      const nlohmann::json::json_pointer path(change["path"]);
      EXPECT_TRUE(change["op"] == "add" && expected[path.parent_pointer()].is_object()) << change;
    }
  }

  static double find_largest_current_pu(const nlohmann::json& explanation) {
    double current_pu = 0;
    for (const nlohmann::json& frame : explanation["frames"]) {
      for (const char* key : {"ia_pu", "ib_pu", "ic_pu"}) {
        current_pu = std::max(current_pu, frame[key].get<double>());
      }
    }
    return current_pu;
  }

  template <class NodeConfig>
  static void expect_appendable_log(const NodeConfig& config, const RuntimeConfig& runtime, std::size_t entry_count) {
    std::vector<LogEntry> entries = read_log(runtime.data_directory).entries;
    EXPECT_EQ(entries.size(), entry_count);
    open_log_service(config, runtime.data_directory)->append_entry(entries.emplace_back(EpochEntry{}));
    const LogContents log = read_log(runtime.data_directory);
    EXPECT_FALSE(log.is_corrupt);
    EXPECT_TRUE(log.entries == entries);
  }
};

TEST_F(ReleasedFilesTest, MasterOpensItsConfigurationKeysAndLog) {
  const MasterDaemonConfig config = read_master_config(get_path("run/nodes/area0-primary/config.toml"));
  EXPECT_EQ(read_peer_keys(config.runtime).size(), 7);
  EXPECT_TRUE(
      verify_order(sign_order({}, read_operator_key(get_path("run/operator.key"))), config.master.area.operators));
  expect_appendable_log(config.master, config.runtime, 93);
}

TEST_F(ReleasedFilesTest, SubstationOpensItsConfigurationKeysAndLog) {
  const SubstationDaemonConfig config = read_substation_config(get_path("run/nodes/s0002/config.toml"));
  EXPECT_EQ(read_peer_keys(config.runtime).size(), 7);
  expect_appendable_log(config.substation, config.runtime, 29);
}

TEST_F(ReleasedFilesTest, QueriesGiveTheReleasedAnswers) {
  // That release listed some rows above newer ones.
  nlohmann::json expected = read_json("expected/decisions.json");
  std::ranges::sort(expected["decisions"].get_ref<nlohmann::json::array_t&>(), std::greater(),
                    [](const nlohmann::json& row) { return std::pair(row["time"], row["zone_id"]); });
  expect_same_values(query_run({"decisions"}), expected);
  expect_same_values(query_run({"audit"}), read_json("expected/audit.json"));
  // By fault id. A later version wrote this file from the same logs.
  const nlohmann::json strongest_frames = read_json("strongest_refusal_frames.json");
  for (nlohmann::json explanation : read_json("expected/explanations.json")) {
    const nlohmann::json actual = query_run({"explain", explanation["id"]});
    if (actual["outcome"] == "refused") {
      // That release showed a refusal's first tick, not its strongest.
      EXPECT_GE(find_largest_current_pu(actual), find_largest_current_pu(explanation)) << explanation["id"];
      explanation["frames"] = strongest_frames.at(explanation["id"].get<std::string>());
    }
    expect_same_values(actual, explanation);
    run_program({"wabp", "explain", explanation["id"], get_path("run"), "--csv"});
    EXPECT_THAT(read_output(), testing::HasSubstr(explanation["id"].dump()));
  }
}

class CatalogedReleaseFilesTest : public ReleasedFilesTest {
 protected:
  CatalogedReleaseFilesTest() : ReleasedFilesTest("0.5.0") {}
};

TEST_F(CatalogedReleaseFilesTest, QueriesGiveTheReleasedAnswers) {
  expect_same_values(query_run({"decisions"}), read_json("expected/decisions.json"));
  expect_same_values(query_run({"audit"}), read_json("expected/audit.json"));
}

TEST_F(CatalogedReleaseFilesTest, NodesAcceptTheCatalogsOfTheirLogs) {
  const MasterDaemonConfig master = read_master_config(get_path("run/nodes/area0-primary/config.toml"));
  const SubstationDaemonConfig substation = read_substation_config(get_path("run/nodes/s0002/config.toml"));
  open_log_service(master.master, master.runtime.data_directory, std::nullopt,
                   make_log_catalog(make_catalog(master), ""))
      ->append_entry(EpochEntry{});
  open_log_service(substation.substation, substation.runtime.data_directory, false,
                   make_log_catalog(make_catalog(substation), ""))
      ->append_entry(EpochEntry{});
  for (const RuntimeConfig& runtime : {master.runtime, substation.runtime}) {
    EXPECT_EQ(read_peer_keys(runtime).size(), 4);
    EXPECT_TRUE(read_log(runtime.data_directory).entries.back() == LogEntry(EpochEntry{}));
  }
}

TEST_F(ReleasedFilesTest, RunRecordGivesTheReleasedReport) {
  run_program({"wabp", "check", get_path("run")});
  expect_same_values(read_json("run/report.json"), read_json("expected/report.json"));
}

TEST_F(ReleasedFilesTest, PlanProtectsItsGrid) {
  const auto scenario = directory.write_file(
      "scenario.toml", "duration_ms = 100\ngrid.plan = 'run'\nevent = [{at_ms = 50, action = 'fault'}]\n");
  run_program({"wabp", "simulate", scenario, "--output", get_path("simulation")});
  EXPECT_EQ(read_json("simulation/report.json")["faults"][0]["outcome"], "on_time");
}

}  // namespace
}  // namespace wabp
