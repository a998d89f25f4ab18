#include <nlohmann/json.hpp>

#include "end_to_end/program_test.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class Operation : public ProgramTest {
 protected:
  /// Returns a discarded value if the command printed no JSON.
  nlohmann::json query_run(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), WABP_PROGRAM_DIRECTORY "/wabp");
    arguments.insert(arguments.end(), {get_path("run"), "--json"});
    std::filesystem::remove(get_path("query.json"));
    ChildProcess::spawn_program({.arguments = arguments, .output_file = get_path("query.json")}).wait_for_exit();
    return nlohmann::json::parse(directory.read_file("query.json"), nullptr, /*allow_exceptions=*/false);
  }

  void send_order(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "wabp");
    arguments.insert(arguments.end(),
                     {get_path("run"), "--key", get_path("run/operator.key"), "--timeout-ms", "60000"});
    run_program(arguments);
  }

  /// Returns the newest decision with `outcome`, or null after a timeout.
  nlohmann::json wait_for_outcome(const std::string& outcome) const {
    nlohmann::json decision;
    wait_until(
        [&] {
          nlohmann::json history = query_run({"decisions", "--outcome", outcome});
          decision = history.is_object() ? history["decisions"][0] : nlohmann::json();
          return !decision.is_null();
        },
        200ms);
    return decision;
  }
};

TEST_F(Operation, OrdersTakeEffectOnARunningAreaAndAreAudited) {
  const auto scenario = write_scenario(200'000, R"({ at_ms = 100, action = "fault", repeat = 390, every_ms = 500 })");
  ChildProcess launcher = start_program({"wabp", "run", scenario, "--output", get_path("run")});
  const nlohmann::json trip = wait_for_outcome("on_time");
  ASSERT_FALSE(trip.is_null()) << read_output();

  send_order({"block", "--breaker", trip["breakers"][0], "--reason", "maintenance"});
  EXPECT_THAT(query_run({"status"})["areas"][0]["unprotected_zones"].dump(), HasSubstr(trip["zone"].dump()));
  send_order({"unblock", "--breaker", trip["breakers"][0]});
  send_order({"shadow", "on"});
  EXPECT_FALSE(wait_for_outcome("inhibited").is_null());

  const nlohmann::json orders = query_run({"audit"})["orders"];
  ASSERT_EQ(orders.size(), 3);
  EXPECT_EQ(orders[2]["reason"], "maintenance");

  EXPECT_THAT(query_run({"explain", trip["id"]})["rule"].dump(), HasSubstr(R"("operates":true)"));
  run_program({"wabp", "explain", trip["id"], get_path("run"), "--comtrade", get_path("trip")});
  EXPECT_THAT(directory.read_file("trip.cfg"), HasSubstr("IA magnitude"));
  launcher.send_signal(SIGTERM);
  launcher.wait_for_exit();
}

}  // namespace
}  // namespace wabp
