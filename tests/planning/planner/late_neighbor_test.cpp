#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using LateNeighbor = RevisionTest;

/// In that plan, E6 (id 13) has become a tie substation of area 0, which does not own its line to E0.
TEST_F(LateNeighbor, VerifyAcceptsTheFilesOfRelease050) {
  const std::filesystem::path source = WABP_SOURCE_DIRECTORY "/tests/planning/planner/data/release-0.5.0";
  const std::string config_file = "nodes/E0/config.toml";
  run_planner({"--verify", source / "plan.json"});
  for (const std::string file : {"plan.json", "nodes.checksum", config_file.c_str()}) {
    directory.write_file("run/" + file, directory.read_file(source / file));
  }
  run_program({"wabp", "plan", "--verify", get_path("run")});
  directory.write_file("run/" + config_file,
                       boost::replace_all_copy(directory.read_file(source / config_file), "tie_substations = [7, 13]",
                                               "tie_substations = [7, 8]"));
  run_program({"wabp", "plan", "--verify", get_path("run")}, 1);
  EXPECT_THAT(read_output(), testing::HasSubstr("differs from plan.json"));
}

}  // namespace
}  // namespace wabp
