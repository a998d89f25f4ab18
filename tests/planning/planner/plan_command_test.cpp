#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "support/browser.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;
using Json = nlohmann::json;

class PlanCommand : public ProgramTest {
 protected:
  void plan_example(std::vector<std::string> arguments = {}, int expected_exit_status = 0) const {
    arguments.insert(arguments.begin(), {"wabp", "plan", get_example_grid_path(), "--output", get_path("plan")});
    run_program(arguments, expected_exit_status);
  }

  void verify_plan(int expected_exit_status, const std::string& expected_text) const {
    run_program({"wabp", "plan", "--verify", get_path("plan")}, expected_exit_status);
    EXPECT_THAT(read_output(), HasSubstr(expected_text));
  }

  /// Verifies a two-area plan after `edit_plan` has changed its plan.json.
  void verify_edit(const std::function<void(Json&)>& edit_plan, int expected_exit_status,
                   const std::string& expected_text) const {
    std::filesystem::remove_all(get_path("plan"));
    run_program({"wabp", "plan", "--generate", "30", "--areas", "2", "--output", get_path("plan")});
    Json plan = Json::parse(directory.read_file("plan/plan.json"));
    edit_plan(plan);
    directory.write_file("plan/plan.json", plan.dump());
    verify_plan(expected_exit_status, expected_text);
  }
};

TEST_F(PlanCommand, WritesFilesThatVerifyAndKeepsKeysWhenRepeated) {
  plan_example();
  verify_plan(0, "8 substations in 1 area");
  EXPECT_THAT(read_output(), testing::Not(HasSubstr("not written from")));
  EXPECT_THAT(directory.read_file("plan/report.html"), HasSubstr("Glenholt"));
  const std::string keys = directory.read_file("plan/nodes/Calder/keys.toml");
  ASSERT_FALSE(keys.empty());
  plan_example();
  EXPECT_EQ(directory.read_file("plan/nodes/Calder/keys.toml"), keys);
}

TEST_F(PlanCommand, KeepsEditedSiteSettingsWhenRepeated) {
  plan_example();
  const std::string master_file = "plan/nodes/area0-primary/config.toml";
  std::string master = directory.read_file(master_file);
  boost::replace_first(master, "[admin]\n", "[admin]\ntoken_file = \"token\"\n");
  boost::replace_first(master, "[runtime]\n", "[runtime]\ncpu_index = 1\n");
  directory.write_file(master_file, master);
  const std::string substation_file = "plan/nodes/Calder/config.toml";
  directory.write_file(substation_file,
                       directory.read_file(substation_file) + "[equipment.comtrade]\nfile = \"east.cfg\"\n");
  plan_example({"--first-port", "20000"});
  EXPECT_THAT(directory.read_file(master_file),
              testing::AllOf(HasSubstr("token_file = \"token\""), HasSubstr("cpu_index = 1"), HasSubstr(":20000")));
  EXPECT_THAT(directory.read_file(substation_file), HasSubstr("file = \"east.cfg\""));
}

TEST_F(PlanCommand, AnInfeasibleInputGetsAPlanAndAdvice) {
  plan_example({"--max-link-load-percent", "0.5", "--min-master-distance-km", "500"}, 1);
  EXPECT_THAT(read_output(), testing::AllOf(HasSubstr("Upgrade link"), HasSubstr("the minimum is 500 km")));
  EXPECT_EQ(Json::parse(directory.read_file("plan/plan.json"))["areas"].size(), 1);
}

TEST_F(PlanCommand, TheReportShowsNamesAsText) {
  if (!is_browser_installed()) {
    GTEST_SKIP() << "chromium is not installed";
  }
  directory.write_file("substations.csv", "name,x_km,y_km\n</script><b>A,0,0\n../B,60,0\n");
  directory.write_file("lines.csv", "from,to,kv\n</script><b>A,../B,220 kV\n");
  run_program({"wabp", "plan", directory.get_path(), "--output", get_path("plan")});
  EXPECT_TRUE(std::filesystem::exists(get_path("plan/nodes/B/config.toml")));
  EXPECT_THAT(render_page("file://" + get_path("plan/report.html").string()),
              testing::AllOf(HasSubstr("aria-label=\"Grid map\""), HasSubstr("&lt;/script&gt;&lt;b&gt;A 220kV</td>")));
}

TEST_F(PlanCommand, TheReportsMapShowsPermanentAreaIds) {
  if (!is_browser_installed()) {
    GTEST_SKIP() << "chromium is not installed";
  }
  run_program({"wabp", "plan", "--generate", "30", "--areas", "2", "--output", get_path("plan")});
  Json plan = Json::parse(directory.read_file("plan/plan.json"));
  std::swap(plan["areas"][0], plan["areas"][1]);
  directory.write_file("plan/plan.json", plan.dump());
  run_program({"wabp", "plan", "--verify", get_path("plan"), "--output", get_path("plan")});
  EXPECT_THAT(render_page("file://" + get_path("plan/report.html").string()),
              HasSubstr(plan["areas"][0]["substations"][0].get<std::string>() + ", area 1"));
}

TEST_F(PlanCommand, VerifyFindsChangedNodeFiles) {
  plan_example();
  std::filesystem::remove(get_path("plan/nodes/Calder/keys.toml"));
  verify_plan(1, "Calder/keys.toml");
  directory.write_file("plan/nodes/Farrow/config.toml", directory.read_file("plan/nodes/Elstow/config.toml"));
  verify_plan(1, "Farrow/config.toml differs from plan.json");
}

TEST_F(PlanCommand, VerifyAcceptsAConfigurationWithoutSourceKeys) {
  plan_example();
  const std::string file = "plan/nodes/Calder/config.toml";
  const std::string text = directory.read_file(file);
  ASSERT_THAT(text, HasSubstr("has_source = true"));
  directory.write_file(file, boost::replace_all_copy(text, "has_source =", "#"));
  verify_plan(0, "8 substations in 1 area");
}

TEST_F(PlanCommand, VerifyJudgesAnEditedPlan) {
  verify_edit([](Json& plan) { plan["links"][0]["bandwidth_mbit_s"] = 2500; }, 0, "not written from this plan.json");
  verify_edit([](Json& plan) { plan["areas"][0]["masters"][1] = plan["areas"][0]["masters"][0]; }, 1, "0.0 km apart");
  verify_edit([](Json& plan) { plan["areas"][0]["tie_lines"].clear(); }, 1, "has 0 owners");
  verify_edit([](Json& plan) { plan["areas"][1]["tie_lines"] += plan["areas"][0]["tie_lines"][0]; }, 1, "has 2 owners");
  verify_edit([](Json& plan) { plan["areas"][0]["substations"].erase(6); }, 1, "is in no area");
  verify_edit([](Json& plan) { plan["areas"][0]["witnesses"].erase(0); }, 1, "4 witnesses; expected 5");
  verify_edit([](Json& plan) { plan["areas"][1]["masters"][0] = "nowhere"; }, 2,
              "/areas/1/masters/0: found \"nowhere\"");
  const auto share_one_duct = [](Json& plan) {
    for (Json& link : plan["links"]) {
      link["risk_groups"] += "duct";
    }
  };
  verify_edit(share_one_duct, 1, "risk group duct leaves neither master a majority");
}

}  // namespace
}  // namespace wabp
