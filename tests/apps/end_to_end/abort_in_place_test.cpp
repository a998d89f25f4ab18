#include "apps/end_to_end/two_area_test.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using AbortInPlace = TwoAreaTest;

// See journal/bugs/commands-report-success-wrongly.md.
TEST_F(AbortInPlace, ArmsTheReleasedZonesOrFails) {
  write_plan("run");
  restart_nodes();
  exchange_tie_lines("run");
  run_order("run", {"rollout", "begin"}, 0);
  expect_zone_inhibition("L4", "rollout_awaits_files");
  for (const auto& node : std::filesystem::directory_iterator(get_path("run/running/nodes"))) {
    for (const char* file : {"config.toml", "keys.toml"}) {
      std::filesystem::copy(node.path() / file, get_path("run/nodes") / node.path().filename() / file,
                            std::filesystem::copy_options::overwrite_existing);
    }
  }
  restart_nodes();
  expect_zone_inhibition("L4", "rollout_awaits_files");

  const std::string exit_text =
      describe_wait_status(start_program({"wabp", "rollout", "abort", get_path("run"), "--key",
                                          get_path("run/operator.key"), "--timeout-ms", timeout_ms})
                               .wait_for_exit());
  // A status is at most 0.1 s old.
  std::this_thread::sleep_for(500ms);
  const nlohmann::json status = query_run({"status"});
  ASSERT_TRUE(status.is_object());
  const bool is_released = status.dump().find("rollout_awaits_files") != std::string::npos;
  EXPECT_THAT(std::pair(exit_text, is_released),
              has_known_bug("`rollout abort` succeeds and leaves the zones released",
                            testing::AnyOf(testing::Pair("exited with status 0", false),
                                           testing::Pair("exited with status 1", true)),
                            testing::Pair("exited with status 0", true)))
      << read_output();
}

}  // namespace
}  // namespace wabp
