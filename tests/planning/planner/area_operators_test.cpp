#include "planning/planner/revision_fixture.hpp"
#include "protocol/orders/order_signature.hpp"

namespace wabp {
namespace {

class AreaOperatorsTest : public RevisionTest {
 protected:
  void set_operators(const std::vector<OperatorConfig>& operators) const {
    auto plan = read_plan();
    auto& listed = plan["areas"][0]["operators"];
    listed.clear();
    for (const auto& [name, public_key] : operators) {
      listed.push_back({{"name", name}, {"public_key", public_key}});
    }
    directory.write_file("run/plan.json", plan.dump());
  }
  std::string read_only_public_key(const std::string& master) const {
    const auto operators = read_master_config(get_path("run/nodes/" + master + "/config.toml")).master.area.operators;
    EXPECT_EQ(operators.size(), 1);
    return operators.at(0).public_key;
  }
  OperatorConfig read_default_operator() const {
    return make_operator_config(read_operator_key(get_path("run/operator.key")));
  }

  OperatorConfig contractor = make_operator_config({.name = "contractor", .seed = {1}});
};

TEST_F(AreaOperatorsTest, RemovingTheLastOneIsNotUndone) {
  plan_grid();
  set_operators({contractor});
  plan_grid();
  set_operators({});
  const std::string default_key = read_default_operator().public_key;
  EXPECT_THAT(plan_grid({}, 2), testing::HasSubstr(default_key));
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), testing::HasSubstr(R"(list "contractor")"));
  set_operators({read_default_operator()});
  plan_grid();
  EXPECT_EQ(read_only_public_key("area0-primary"), default_key);
}

TEST_F(AreaOperatorsTest, NewAreaDoesNotAcceptTheRemovedDefaultKey) {
  plan_grid();
  set_operators({contractor});
  plan_grid({"--areas", "2", "--min-master-distance-km", "1", "--allow-witness-cuts"});
  EXPECT_EQ(read_only_public_key("area1-primary"), contractor.public_key);
}

TEST_F(AreaOperatorsTest, NewAreaAcceptsTheDefaultKeyThatIsKeptElsewhereAndNoRegeneratedOne) {
  plan_grid();
  const std::string default_key = read_default_operator().public_key;
  std::filesystem::remove(get_path("run/operator.key"));
  plan_grid({"--areas", "2", "--min-master-distance-km", "1", "--allow-witness-cuts"});
  EXPECT_EQ(read_only_public_key("area0-primary"), default_key);
  EXPECT_EQ(read_only_public_key("area1-primary"), default_key);
}

}  // namespace
}  // namespace wabp
