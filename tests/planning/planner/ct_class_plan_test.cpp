#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class PlannedCtClass : public RevisionTest {
 protected:
  /// Gives the CTs of the 400 kV lines the class `designation`, in a column that no row needs.
  void set_line_classes(const std::string& designation) const {
    grid.replace_text("Series compensation (%)", "CT class");
    grid.replace_text("3000/1;50;", "3000/1;;");
    grid.replace_text("3000/1;;", "3000/1;" + designation + ";");
  }
};

TEST_F(PlannedCtClass, UnknownClassesAreListedUntilTheyAreGiven) {
  const std::string terminal = "ELO-HOL 400 at Höllental 400kV";
  EXPECT_THAT(plan_grid(), HasSubstr("CTs have an unknown class"));
  EXPECT_THAT(read_plan()["unknown_class_cts"].get<NameSet>(), testing::Contains(terminal));
  set_line_classes("5P20");
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files."));
  const auto names = read_plan()["unknown_class_cts"].get<NameSet>();
  EXPECT_FALSE(names.contains(terminal));
  EXPECT_TRUE(names.contains("ELO-BOE 225 at Bœrsch 225kV"));
}

TEST_F(PlannedCtClass, NoNodeFileArmsAMeasuringCore) {
  set_line_classes("0,2S");
  EXPECT_THAT(plan_grid({}, 2), HasSubstr(R"(lines.csv:2: CT class "0,2S" is a measuring class)"));
  EXPECT_FALSE(std::filesystem::exists(get_path("run/nodes")));
}

TEST_F(PlannedCtClass, AnEditedPlanIsCheckedToo) {
  plan_grid();
  const std::string text = read_plan().dump();
  for (const char* pointer : {"/grid/branches/0/ends/1/ct/accuracy_class", "/grid/buses/0/feeder_ct/accuracy_class"}) {
    directory.write_file("run/plan.json", text);
    edit_plan([&](Json& plan) { plan[Json::json_pointer(pointer)] = "0.5"; });
    EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), HasSubstr(R"("0.5" is a measuring class)"));
  }
}

}  // namespace
}  // namespace wabp
