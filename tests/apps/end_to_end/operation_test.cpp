#include "apps/end_to_end/operator_test.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class Operation : public OperatorTest {
 protected:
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
  send_order({"shadow", "ON"});
  send_order({"unblock", "--breaker", trip["breakers"][0]});
  EXPECT_THAT(read_output(), testing::ContainsRegex("Still in force.*shadow_on"));
  EXPECT_FALSE(wait_for_outcome("inhibited").is_null());

  const nlohmann::json orders = query_run({"audit"})["orders"];
  ASSERT_EQ(orders.size(), 3);
  EXPECT_EQ(orders[2]["reason"], "maintenance");

  const std::string zone_name = trip["zone"];
  send_order({"shadow", "on", "--zone", zone_name});
  send_order({"shadow", "off", "--area", "0"});
  const nlohmann::json shadowed_zones = query_run({"status"})["areas"][0]["active_orders"];
  ASSERT_EQ(shadowed_zones.size(), 1);
  EXPECT_EQ(shadowed_zones[0]["target"], zone_name);
  send_order({"shadow", "off", "--zone", zone_name});
  EXPECT_EQ(query_run({"status"})["areas"][0]["active_orders"].size(), 0);

  run_program({"wabp", "keygen", "visitor", "--output", get_path("visitor.key")});
  run_program({"wabp", "shadow", "off", get_path("run"), "--key", get_path("visitor.key")}, 1);
  ASSERT_TRUE(wait_until([&] { return query_run({"audit"})["rejected_orders"].size() == 2; }));
  const nlohmann::json rejection = query_run({"audit"})["rejected_orders"][0];
  EXPECT_EQ(rejection["operator"], "visitor");
  EXPECT_EQ(rejection["result"], "unknown_operator");
  EXPECT_EQ(rejection["client"], "127.0.0.1");

  EXPECT_THAT(query_run({"explain", trip["id"]})["rule"].dump(), HasSubstr(R"("operates":true)"));
  run_program({"wabp", "explain", trip["id"], get_path("run"), "--report", get_path("trip")});
  EXPECT_THAT(directory.read_file("trip.cfg"), HasSubstr("IA magnitude,,,A,"));
  EXPECT_THAT(directory.read_file("trip.csv"), HasSubstr("breaker_opened"));
  EXPECT_GT(query_run({"explain", trip["id"]})["frames"][0]["base_current_a"], 100);
  run_program({"wabp", "explain", trip["id"], get_path("run"), "--comtrade", get_path("record")});
  EXPECT_THAT(directory.read_file("record.cfg"), HasSubstr("VC,,,kV,"));

  const auto expect_line = [&](const std::string& node, const std::string& expected) {
    const std::string file = "run/nodes/" + node + "/output.log";
    EXPECT_TRUE(wait_until([&] { return directory.read_file(file).find(expected) != std::string::npos; })) << expected;
  };
  expect_line(trip["master"], "trip on_time zone=" + trip["zone"].dump());
  expect_line(trip["master"], "order block area=0 scope=breaker target=" + trip["breakers"][0].dump());
  expect_line(trip["master"], "trip inhibited");
  expect_line(trip["master"], "rejected_order shadow_off");
  expect_line(trip["executed_substations"][0], "command executed zone=" + trip["zone"].dump());
  expect_line(trip["executed_substations"][0], "order shadow_on");
  expect_line(trip["executed_substations"][0], "alarm shadow_mode raised");
  launcher.send_signal(SIGTERM);
  launcher.wait_for_exit();
}

}  // namespace
}  // namespace wabp
